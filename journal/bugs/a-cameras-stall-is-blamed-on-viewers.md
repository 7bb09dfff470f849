# A visit's page blames a viewer's link for the camera's stalls

**Found by.** an independent test of what a back end relies on (bills-9). It is open.

**How it showed.** A visit's page blames a viewer's link for the camera's stalls.

**What it takes.** The camera stands still for 2 s.

**Cause.** The test read the code of a322ce73, and points to `crates/control/src/events/account.rs:397`.

**Fix.** None has been tried.

**Test.** `known_issue_a_cameras_stall_is_blamed_on_viewers`, which is expected to fail.
