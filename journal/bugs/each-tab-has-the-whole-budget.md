# Each tab of one viewer has the whole budget

**Found by.** an independent test of a whole cluster's record (record-5). It is open.

**How it showed.** Each tab of one viewer has the whole budget.

**What it takes.** It opens several.

**Cause.** The test read the code of a322ce73, and points to `crates/relay/src/session/serving.rs:67`.

**Fix.** None has been tried.

**Test.** `known_issue_each_tab_has_the_whole_budget`, which is expected to fail.
