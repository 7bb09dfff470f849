# A backlog waited for a silent camera

**Found by.** An independent test of the connectors and the pool (feed-12).

**How it showed.** A tiler was lost with 10 s unsaved, and its camera had fallen silent without closing its connection. Two minutes later those seconds were still not recorded.

**Cause.** A share ended only once the stream had gone a second beyond it, and a tiler encodes a backlog only when all of it has come.

**Fix.** A backlog is lent once all of it has come, or the camera has been silent for 5 s. In that case it ends before the first picture that may yet have others shown ahead of it. The first fix lacked that, and the trial found a reordered picture that was lost.

**Test.** `a_lost_tilers_backlog_is_recorded_while_its_camera_is_silent`, and `so_it_is_with_full_spools_stalls_at_an_end_and_silent_cameras`.
