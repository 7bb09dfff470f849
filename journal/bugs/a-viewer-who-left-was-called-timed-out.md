# A viewer who left was called timed out

**Found by** an independent check of whole clusters (record-3).

**How it showed.** Of 18 viewers who turned to their standby and left half a second later, twelve were told as `timed_out`.

**Cause.** Their former relay counts a silent viewer as present for 3 s. Its reading came after the farewell, and undid it.

**Fix.** A farewell is undone only by a relay that has heard the viewer since.

**Test.** `a_relay_that_still_counts_a_silent_viewer_as_present_undoes_no_farewell_at_another`, in `crates/server/src/events/tests.rs`.
