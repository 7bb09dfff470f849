# A snapshot of a replay always failed

Found by an independent test of the player (viewer-3).

**How it showed.** The button said that the relay has no picture, or waited for a minute.

**Cause.** A replay's session dropped the request, or left it to the live session, which was not being fed.

**Fix.** The replay's session answers from the frames around its playhead.

**Tests.** `a snapshot of a replay is saved`.
