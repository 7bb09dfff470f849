# A link to a moment opened at another

Found by an independent test of the player (viewer-14).

**How it showed.** A link to frame 31 of the second take opened at frame 66 of the first, once a spool had been saved.

**Cause.** It had seconds from the recording's start, which depend on how much of earlier takes is saved.

**Fix.** It names the `take`, and the seconds into that.

**Tests.** `a moment in a take stays put however much of earlier takes is saved`.
