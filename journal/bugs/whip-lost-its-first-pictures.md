# WHIP lost its first group of pictures to a late packet

**Found by.** an independent test of WHIP (whip-6).

**How it showed.** The first packet was overtaken by 20 ms. The recording lacked its first two seconds, and `dropped` was 0.

**Cause.** str0m begins a track at the first packet that it gets, and drops earlier ones. The session took the rest for a keyframe, although it had no parameter sets, and put off its request for another.

**Fix.** The first packets wait for 100 ms, and are put in order by their numbers, which SRTP leaves in the clear. A first keyframe without parameter sets is none, so another is asked for at once. Every picture before the first keyframe is counted. That delays a stream's first picture by 100 ms.

**Test.** `a_first_packet_that_is_overtaken_costs_nothing`, `a_first_keyframe_without_its_first_packet_is_counted_and_another_is_asked_for_at_once`.
