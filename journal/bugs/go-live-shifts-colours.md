# *Go live* shifts colours

**Found by.** an independent test of WHIP (whip-8). It is open.

**How it showed.** *Go live* shifts colours.

**What it takes.** Chromium's camera does not state its colour space.

**Cause.** It has not been placed in the code here.

**Fix.** None has been tried.

**Test.** `known_issue_go_live_shifts_colours`, which is expected to fail.
