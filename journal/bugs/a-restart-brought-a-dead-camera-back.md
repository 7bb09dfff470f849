# A restart brought a dead camera back

**Found by** an independent test of the API and its events (api-20).

**How it showed.** A home's restart sent `camera.returned` for a camera that had been killed.

**Cause.** Any frame that was new to the relay counted as live, even one from another relay's cache.

**Fix.** Frames count only at a home that hears the camera itself.

**Test.** `a_home_does_not_hear_a_dead_camera_though_it_has_its_frames`, in `crates/relay/tests/cluster/meters.rs`.
