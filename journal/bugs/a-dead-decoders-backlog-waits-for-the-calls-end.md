# The backlog of a dead decoder was not recorded while its call lasted

**Found by.** An independent test of the connectors and cameras (lens-7).

**How it showed.** Viewers had jumped ahead, and the decoder of the backlog was killed. For 80 s every export failed at that hole, and `problem` was null. After the call's end the export had every picture.

**Cause.** The rest of the backlog was left to the spool, but the live take still had that log, so nobody adopted it until the connection ended.

**Fix.** The ingest starts another decoder on the same log, from the picture after the last that was played, and the backlog goes on in its take. Closing the connection would have done too, but would have cut off a camera that was well.

A decoder that has lacked memory or has given no picture is not replaced, since the next would fail too. That backlog still waits for the end of the connection.

**Test.** `a_backlog_whose_decoder_dies_is_recorded_while_its_camera_goes_on` and `a_backlog_has_the_same_frames_whether_or_not_its_decoder_is_replaced`.
