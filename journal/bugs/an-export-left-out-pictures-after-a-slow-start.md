# An export left out pictures after a slow start

An independent test of the camera's side found it (camera-1). After a drain, 140 saved frames were taken for repeats.

**Cause.** The tiler timed the stream with arrival times, and the front without.

**Fix.** A stream that may move is timed by its bytes alone. In a pool, a silent camera's slow clock is thus no longer corrected.

**Test.** `a_tiler_times_a_stream_as_its_front_does_however_slowly_that_arrives`
