# A camera that waited for a tiler was called `ended`

**Found by.** An independent test of the connectors and cameras (lens-3). No release had it.

**How it showed.** The API said that the camera's ingest did not answer, while its front was recording it.

**Cause.** The front's status had the problem, but in the state `ended`, so it never claimed the camera from the dead tiler.

**Fix.** Such a call is `reconnecting` at its front. For the first 10 s the API still tells of the tiler.

**Test.** `a_camera_that_waits_for_a_tiler_is_reconnecting_and_then_gives_way_to_a_newer_one`.
