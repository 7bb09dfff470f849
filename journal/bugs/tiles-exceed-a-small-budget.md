# Tiles exceed a budget by up to a half

**Found by.** an independent test of access (doors-10). It is open.

**How it showed.** Tiles exceed a budget by up to a half.

**What it takes.** The budget is near the base, and the camera is fixed.

**Cause.** The test read the code of a322ce73, and points to `crates/relay/src/session/serving.rs:68`.

**Fix.** None has been tried.

**Test.** `known_issue_tiles_exceed_a_small_budget`, which is expected to fail.
