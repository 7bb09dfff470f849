# An import stops for good at a take that has a gap

**Found by.** an independent test of the operator's procedures (ops-14). It is open.

**How it showed.** An import stops for good at a take that has a gap.

**What it takes.** A fault left a gap in that take.

**Cause.** The test read the code of a322ce73, and points to `publisher/src/import.rs:82`, `cli/src/recording/import.rs:87`.

**Fix.** None has been tried.

**Test.** `known_issue_an_import_stops_at_a_gap`, which is expected to fail.
