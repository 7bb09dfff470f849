# An export names a jump of the camera's clock by minutes, where there was none

**Found by.** an independent test of WHIP (whip-7). It is open.

**How it showed.** An export names a jump of the camera's clock by minutes, where there was none.

**What it takes.** A WHIP sender's link is cut for some seconds.

**Cause.** The test read the code of a322ce73, and points to `media/src/input/timeline.rs:215`, `media/src/jump.rs:101`.

**Fix.** None has been tried.

**Test.** `known_issue_a_short_cut_is_named_as_a_jump_of_minutes`, which is expected to fail.
