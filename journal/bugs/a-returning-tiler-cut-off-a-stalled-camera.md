# A tiler that returned during a stall had the camera cut off

**Found by.** An independent test of the connectors and cameras (lens-2).

**How it showed.** A camera's link stalled after its tiler had gone. The next tiler waited twice for 15 s, and the front hung up. All that the camera had held back was lost.

**Cause.** A camera counted as sending for good once a piece had come since the loss. A tiler that got no picture blamed the stream, and two such failures are final.

**Fix.** A camera that has been silent for 5 s counts as sending only when it does so again. A tiler that gives up on such a camera is no evidence against its stream.

**Test.** `a_tiler_is_lent_no_stream_whose_camera_has_stalled_since_it_lost_the_last`. The second rule has no test of its own.
