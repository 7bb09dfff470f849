# A very large call collapsed in its rush, and never came back

**Found by.** Two runs of 100,000 viewers on many machines.

**How it showed.** Before any fault the camera changed its homes 51 times, and viewers froze until the end.

**Cause.** A home that fell behind was sent more requests, and its successors were stopped by every relay's dial.

**Fix.** [Requests have a window, and a burst of dials is deferred.](../a-collapse-that-cannot-last.md) That was shown only in the simulator.

**Test.** `a_call_whose_rush_swamps_its_homes_does_not_collapse`, `a_home_is_asked_only_as_fast_as_it_reads` and `a_burst_of_dials_waits_although_no_link_has_opened_yet`.
