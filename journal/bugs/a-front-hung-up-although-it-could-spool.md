# A front hung up on a camera although it could spool

**Found by.** A review of the known issues (K9).

**How it showed.** A camera whose tiler was lost was cut off after 10 s without another, so what it filmed from then on was not recorded.

**Cause.** The limit was the same whether or not the stream was being logged.

**Fix.** A recorded stream waits for as long as its spool takes it, and its front's status says so. The limit still holds if a tiler has a newer connection of the camera, since the old one would otherwise never end. The next take is dated by how long the camera has gone on sending. The backlog is lent once a minute, since each loan makes a take.

**Cost.** Such a camera no longer dials again by itself, which might have brought it to a front that reaches a tiler. Its viewers then wait, and its recording is whole.

**Test.** `a_recorded_camera_stays_connected_for_as_long_as_it_has_no_tiler`.
