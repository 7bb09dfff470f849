# A tiler's drain cut off a silent camera

**Found by.** An independent test of the connectors and the pool (feed-3).

**How it showed.** An RTMP camera had been silent for 80 s when its tiler was drained. Its front cut it off, and the 15 s that it had held back were lost.

**Cause.** The tiler stopped waiting for it and said that the call had ended, which is final.

**Fix.** It says that it is draining, as for any other call.

**Test.** `a_silent_camera_outlasts_its_tilers_drain`.
