# The backlog of a dead decoder is not recorded while its call lasts

**Found by.** An independent test of the connectors and cameras (lens-7). It is open.

**How it showed.** Viewers had jumped ahead, and the decoder of the backlog was killed. For 80 s every export failed at that hole, and `problem` was null. After the call's end the export had every picture.

**Cause.** The rest of the backlog is left to the spool, but the live take still has that log, so nobody adopts it until the connection ends.

**Fix.** None has been tried. Closing the connection would do, but would cut off a camera that is well. A new decoder on the same log would not.

**Test.** None in `make test`.
