# Two homes that were cut off together admitted newcomers to a locked call

Reports: none; found by the check from outside.

**How it showed.** Both homes heard only each other while the guide locked the call. A newcomer who knocked as they returned got a ticket, and stayed.

**Cause.** A home doubted itself only after hearing [nobody](a-returning-home-admitted-past-the-lock.md). And an admission, once given, was never looked at again.

**Fix.** A home whose camera has been silent for 500 ms admits only if it hears every member, since the camera may have gone to one that it does not (`relay/src/router/absence.rs`).
That does not help where the camera is on the homes' side of the cut. So a ticket also says when its bearer came in, and a lock when it was made. Whoever came in over 0.25 s after a lock is put out
wherever that lock is heard (`relay/src/place.rs`). So is an absent ticket that came back after a removal. The margin covers what relays' readings of the call's clock differ by.

**Cost.** Newcomers wait during a camera's outage if a relay is down, or the cluster has more relays than the home is linked with.
If all relays restart and lose a lock, and a ticket then brings it back, those who came in meanwhile are put out.

**The margin** was 1.5 s at first, and whoever got in within it stayed: clocks that differed by under a second were never brought together. Now the foremost reading stands, and is repeated every 2 s while there is a guide
(`relay/src/clock.rs`). So they differ by the delay between relays. Ordering by causality alone would need no margin, but would put out everyone who came in between the cut and the lock, rightly and however long before.
An admission within the margin overlaps the lock, which beyond a cut [the guide has not been told is in effect](a-guide-was-not-told-that-a-cut-held-up-its-decision.md).
It costs 200 bytes on each link every 2 s. Where a reading takes over 250 ms to reach the guide's relay, whoever came in that excess before the lock is put out.

**Tests.** In `relay/tests/cluster/`: `two_homes_that_were_isolated_together_admit_nobody_on_their_return`, `whoever_homes_admitted_beyond_a_cut_after_the_lock_is_out_once_they_hear_of_it`,
`whoever_gets_in_beyond_a_cut_just_after_the_lock_is_out_once_that_is_heard`, `a_lock_puts_out_nobody_who_came_just_before_it_though_the_relays_clocks_began_apart`
and `a_spare_that_came_back_beyond_a_cut_after_a_removal_is_out_once_that_is_heard`.
