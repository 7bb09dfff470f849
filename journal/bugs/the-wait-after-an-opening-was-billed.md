# The wait for a camera after an opening was billed

**Found by** an independent test of a whole cluster's record (audit-4).

**How it showed.** Viewers who dialled just as a call was opened again waited 25 s for a camera that stayed 4 s, and were billed 30 s.

**Cause.** A shard that gains a viewer is handed the router's last frames, and the meter took those for a live call, although feeds knew them to be old. One such reading began a stay.

**Fix.** The meter goes by the same test as the feeds.

**Test.** `the_old_frames_of_a_camera_that_has_gone_begin_no_stay`, in `crates/relay/tests/cluster/meters.rs`.
