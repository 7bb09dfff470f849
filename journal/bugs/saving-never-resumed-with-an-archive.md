# With an archive, saving never resumed after two minutes away

**Found by.** An independent test of the recording core (saved-1, saved-15).

**How it showed.** A camera came back after the relays had ended its take. It sent 150 MB for a spool of 9 MB, and saved nothing.

**Cause.** Relays archived and dropped each frame of an ended take within a second. Only a saved frame reopens a take, and that needs a whole chain on both homes at once.

**Fix.** A take is not over for a relay while its camera is there and has not ended it. The relay then keeps every frame that the camera says it needs.

**Test.** `a_camera_on_a_thin_uplink_reopens_a_take_that_was_ended_and_archived_for_it`.
