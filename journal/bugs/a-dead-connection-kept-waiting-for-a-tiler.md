# A dead connection kept waiting for a tiler that was back

**Found by.** An independent test of the ingests' fixes (tear-4). The fix for [a stalled camera](a-returning-tiler-cut-off-a-stalled-camera.md) caused it.

**How it showed.** A camera's link died in silence while its stream had no tiler, and it dialled again once one was back. The recording was `whole`, and was exported without 12 s that the front had. The front's status stayed `reconnecting`.

**Cause.** A silent stream is offered to no tiler, so nothing ended its wait, in which its backlog is lent only once a minute.

**Fix.** Five seconds of silence end that wait, and all that has arrived becomes a backlog.

**Test.** `a_camera_that_falls_silent_no_longer_waits_for_a_tiler`.
