# A camera that was stopped normally was a visit's finding

**Found by** an independent test of the pages (screens-16).

**How it showed.** A good visit's page said that no pictures came from the camera.

**Cause.** The call waits two minutes for its camera, and those minutes had `lost`. The first of them also held the visit's last seconds.

**Fix.** A minute records when its pause began. One that began at the visit's end is no finding.

**Test.** `a_camera_that_stops_for_good_is_no_fault_but_an_earlier_stall_is`, in `crates/control/src/visit/tests.rs`.
