# A visit's page blamed a viewer's link for the camera's stalls

**Found by** an independent test of what a back end relies on (bills-9).

**How it showed.** A camera stood still three times for 2 s, and the only finding was `viewer_link`.

**Cause.** A minute had the problem `lost` only once the camera was told as lost, after about 4 s. Viewers freeze after 0.5 s.

**Fix.** When frames come again after all homes have reported silence, the minute gets `lost`. Marking every report of silence, as the test proposed, would blame the camera for each change of homes. A shorter stall shows only as lag, so a lag of 500 ms clears the viewers too.

**Test.** `a_cameras_short_stall_is_blamed_on_the_camera_and_a_change_of_homes_is_not` and `nobody_is_blamed_for_a_freeze_while_the_cameras_pictures_were_late`, in `crates/control/src/visit/tests.rs`.
