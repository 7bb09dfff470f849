# A close during a cut ended a call twice

**Found by.** An independent test of the core (core-28).

**How it showed.** A call was closed while its homes could not report. After the cut it started and ended a second time, and was billed 9 s short.

**Cause.** The keeper ends a closed call whose camera is lost. It took that for the true end, so the homes' later reports of the same take began a new run.

**Fix.** Such an end is marked as presumed, and moves on with the homes' reports. Their time is told as an addition.

**Test.** `a_call_that_is_closed_while_its_homes_are_cut_off_ends_once_and_is_billed_in_full`.
