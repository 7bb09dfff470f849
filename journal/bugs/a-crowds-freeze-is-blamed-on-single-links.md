# A visit's page blames 50 single links for a freeze of everyone

**Found by.** an independent test of what a back end relies on (bills-11). It is open.

**How it showed.** A visit's page blames 50 single links for a freeze of everyone.

**What it takes.** The call has hundreds of viewers.

**Cause.** The test read the code of a322ce73, and points to `crates/control/src/events/open_minute.rs:63`, `crates/control/src/visit/findings.rs:69`.

**Fix.** None has been tried.

**Test.** `known_issue_a_crowds_freeze_is_blamed_on_single_links`, which is expected to fail.
