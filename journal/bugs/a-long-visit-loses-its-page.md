# A visit has no page

**Found by.** an independent test of what a back end relies on (bills-12). It is open.

**How it showed.** A visit has no page.

**What it takes.** It has gone on for over 30 days.

**Cause.** The test read the code of a322ce73, and points to `crates/control/src/visit/mod.rs:43`.

**Fix.** None has been tried.

**Test.** `known_issue_a_long_visit_loses_its_page`, which is expected to fail.
