# A drain ignored its spool

An independent test of the camera's side found it (camera-5). It exited with 0 while frames waited.

**Cause.** It knew only of running calls.

**Fix.** It ends by saving the spool, and fails if that does.

**Test.** `a_drain_saves_what_the_spool_has_of_calls_that_are_not_running`
