# ffmpeg 8.0 cannot connect by WHIP, and the call's `problem` names no cause

**Found by.** an independent test of WHIP (whip-2). It is open.

**How it showed.** ffmpeg 8.0 cannot connect by WHIP, and the call's `problem` names no cause.

**What it takes.** Its checks of ICE have no priority.

**Cause.** The test read the code of a322ce73, and points to `whip/switchboard.rs:43`.

**Fix.** None has been tried.

**Test.** None in `make test`.
