# A home that came back from isolation admitted newcomers to a locked call

Reports: none; found by the check from outside.

**How it showed.** A home was cut off from everything while the guide locked the call. For about 0.2 s after the cut it gave tickets to newcomers with the shared link, and those passed the lock everywhere.
A second home that was deaf while the take ended likewise admitted a newcomer seconds later, showed it stale frames, and left it waiting.

**Cause.** A home took its camera's silent connection for a camera, and the decisions that it had once heard for all.

**Fix.** A home that has heard no camera and no relay for 500 ms admits nobody until it hears its camera again, and then either a fresh load from the other home, which follows that one's decisions,
or nothing of it for 2 s (`relay/src/router/absence.rs`). Meanwhile it passes requests to the other home. Those who are in the call change relay as before.

**Cost.** No packet. On the last living relay of a cluster, newcomers wait while its camera is silent, and for 2 s after.

**Tests.** In `relay/tests/cluster/absences.rs`: `a_relay_that_was_isolated_while_the_call_was_locked_admits_nobody_on_its_return`,
`a_home_that_was_isolated_while_the_take_ended_shows_newcomers_no_stale_frames`, and for the cost `the_last_relay_of_two_admits_at_once_and_within_three_seconds_after_an_absence`.
