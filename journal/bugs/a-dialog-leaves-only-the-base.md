# A viewer of the camera's own stream has only the base until the next keyframe

**Found by.** an independent test of WHIP (whip-11). It is open.

**How it showed.** A viewer of the camera's own stream has only the base until the next keyframe.

**What it takes.** A dialog stops the page for over 60 frames.

**Cause.** The test read the code of a322ce73, and points to `web/src/decode/original.ts:89`.

**Fix.** None has been tried.

**Test.** `known_issue_a_dialog_leaves_only_the_base`, which is expected to fail.
