# A call is billed a tenth of its time

**Found by.** an independent test of what a back end relies on (bills-6). It is open.

**How it showed.** A call is billed a tenth of its time.

**What it takes.** Its camera sends under one picture a second.

**Cause.** The test read the code of a322ce73, and points to `crates/server/src/events/reporter.rs:218`, `crates/control/src/events/account.rs:123`.

**Fix.** None has been tried.

**Test.** `known_issue_a_slow_camera_is_not_billed`, which is expected to fail.
