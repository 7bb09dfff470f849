# GStreamer cannot connect by WHIP, and the call's `problem` names no cause

**Found by.** an independent test of WHIP (whip-12). It is open.

**How it showed.** GStreamer cannot connect by WHIP, and the call's `problem` names no cause.

**What it takes.** The sender's certificate is of RSA.

**Cause.** It has not been placed in the code here.

**Fix.** None has been tried.

**Test.** None in `make test`.
