# Two homes that were cut off together admitted newcomers to a locked call

Reports: none; found by the check from outside.

**How it showed.** Both homes heard only each other while the guide locked the call. A newcomer who knocked as they returned got a ticket, and stayed.

**Cause.** A home doubted itself only after hearing [nobody](bug-a-returning-home-admitted-past-the-lock.md). And an admission, once given, was never looked at again.

**Fix.** A home whose camera has been silent for 500 ms admits only if it hears every member, since the camera may have gone to one that it does not (`relay/src/router/absence.rs`).
That does not help where the camera is on the homes' side of the cut. So a ticket also says when its bearer came in, and a lock when it was made. Whoever came in over 1.5 s after a lock is put out
wherever that lock is heard (`relay/src/place.rs`). So is an absent ticket that came back after a removal. The margin covers what relays' readings of the call's clock differ by.

**Cost.** Newcomers wait during a camera's outage if a relay is down, or the cluster has more relays than the home is linked with.
If all relays restart and lose a lock, and a ticket then brings it back, those who came in meanwhile are put out.

**What is left.** An admission within that margin stands. No message has passed between it and the lock, so only the clocks order them, and the other choice would put out viewers who came in time
(`known_issue_whoever_gets_in_beyond_a_cut_just_after_the_lock_stays`).

**Tests.** In `relay/tests/cluster/`: `two_homes_that_were_isolated_together_admit_nobody_on_their_return`, `whoever_homes_admitted_beyond_a_cut_after_the_lock_is_out_once_they_hear_of_it`
and `a_spare_that_came_back_beyond_a_cut_after_a_removal_is_out_once_that_is_heard`.
