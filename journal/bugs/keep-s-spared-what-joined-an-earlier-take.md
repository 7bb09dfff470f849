# `keep_s` spared what had joined an earlier take

**Found by.** Independent tests of the core and of the tools (core-16, tools-18).

**How it showed.** A trial was recorded under a name, and the API then made a call of that name with `keep_s`. Its first take never expired.

**Cause.** The take joined the trial's visit, which is not the new call's to erase.

**Fix.** The making of a call parts two visits, as an end does.

**Test.** `a_take_of_a_new_call_joins_none_that_was_recorded_earlier_under_its_name`.
