# A 2:1 picture is refused for its proportions

**Found by.** an independent test of WHIP (whip-10). It is open.

**How it showed.** A 2:1 picture is refused for its proportions.

**What it takes.** Its H.264 is cropped at the left by no multiple of 64.

**Cause.** It has not been placed in the code here.

**Fix.** None has been tried.

**Test.** `known_issue_a_crop_at_the_left_is_ignored`, which is expected to fail.
