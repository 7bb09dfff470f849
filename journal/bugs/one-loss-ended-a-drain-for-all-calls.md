# One call's loss ended a drain for all calls

**Found by.** a review of the drain.

**How it showed.** After any loss, a drain exited with 1 and left every other call's backlog in the spool, unnamed.

**Cause.** `Work::finish` stopped at the first loss, so as not to wait for dead relays once for each call.

**Fix.** It encodes all backlogs, and then saves all calls side by side, but for those that have already waited in vain.

**Test.** `a_drain_that_has_failed_for_one_call_still_saves_the_others`.

**Cost.** Without relays, a drain can take one `--save-timeout-s` more.
