# A recorded visit says `record` false

**Found by.** an independent test of what a back end relies on (bills-7). It is open.

**How it showed.** A recorded visit says `record` false.

**What it takes.** Its first camera did not record.

**Cause.** The test read the code of a322ce73, and points to `crates/control/src/visit/mod.rs:47`.

**Fix.** None has been tried.

**Test.** `known_issue_a_recorded_visit_is_called_unrecorded`, which is expected to fail.
