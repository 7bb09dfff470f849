# Voices were left out on a jittery link that had room for them

Reports: none; found while varying the links of promises-5, whose fix caused it.

**How it showed.** Two people talk to viewers on links of their own, of 3 to 12 Mbit/s, under a base of 1 Mbit/s. With 30 ms of jitter 2% of the voices' packets were missed, and 12% if the link also lost 3%.

**Cause.** Voices got what the feed's share of the link left beyond twice the base, from moment to moment. Under such jitter the estimate of the capacity swings between a quarter and twice the truth.

**Fix.** Signals of up to a quarter of the base's bitrate go on for 5 s after the link last seemed to have room for them (`crates/relay/src/feed/spare.rs`). Now none and 0.1% are missed, as on commit caaae12.

**Cost.** On a link that really falls to twice the base, voices take an eighth of it for those 5 s.

**Test.** `voices_are_heard_on_a_jittery_link_that_has_room_for_them`, in `crates/lab/tests/freezes.rs`.
