# An end dropped a stream that awaited its first tiler

**Found by.** An independent test of the pool's fixes (fixes-80).

**How it showed.** A tiler hung as the camera dialled, and the call was ended. The 5 s that the front had accepted were lost, and the recording was `whole`.

**Cause.** Since 1d258e6d a front obeys an end, but it recorded only streams that a tiler had had.

**Fix.** At an end it records any stream that it has accepted.

**Test.** It has none in the project's suites.
