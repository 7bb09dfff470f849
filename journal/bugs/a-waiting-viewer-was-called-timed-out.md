# A waiting viewer was called timed out

**Found by** an independent test of known bugs and suspicions (known-44).

**How it showed.** A viewer that stayed connected while the camera was lost had `timed_out`.

**Cause.** Relays stopped reporting it after 90 s without a camera, and the call ended after 120.

**Fix.** Both use one time, and such a viewer counts as having seen the call end.

**Test.** `a_viewer_who_outwaits_a_lost_camera_has_left_with_the_call`, in `crates/relay/tests/cluster/meters.rs`.
