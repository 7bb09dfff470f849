# Far viewers on wide links had a thin link's delay

Reports: none; found when the `age` guard failed in scenarios that it had passed before [the delay covered large frames](a-new-relay-resent-a-large-frame.md).

**Cause.** That delay has 50 ms for the packets that are queued ahead of a keyframe. On 3 Mbit/s those take 11 ms, and the rest made far viewers exceed the usual 260 ms.

**Fix.** The margin is the time of three packets, and at most 50 ms. With links of 3 to 25 Mbit/s and RTTs of up to 150 ms, `age` at p99 fell from 305 to 277 ms, and fails on none of six seeds, not five.
On phones it fell from 322 to 292 ms, and fails on one, not six. It still fails under a fixed camera on three times the base, and on crowded links, where the delay is what prevents freezes.

**Cost.** Up to half a point of turns in time there, and 1.4 points under a fixed camera on 3 to 4 Mbit/s, whose stall rose from 234 to 252 ms a minute. None of those runs has a gap of 300 ms.
A margin that shrank with the largest frame instead doubled the long gaps on links of 0.5 Mbit/s.

**Test.** `a_far_link_whose_packets_are_quick_needs_no_more_than_the_usual_delay` in `crates/client/src/playout/tests.rs`.
