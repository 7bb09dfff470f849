# A backlog in which the rate rose was thinned

An independent test of the camera's side found it (camera-22). 375 of 750 pictures were missing.

**Cause.** It was decoded at the rate of the take before it.

**Fix.** That rate is raised by as much as the camera's has risen.

**Test.** `a_backlog_in_which_the_rate_rises_is_not_thinned`
