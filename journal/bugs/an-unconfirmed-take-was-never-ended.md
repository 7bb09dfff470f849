# A take stayed unended after `publish` had exited with status 3

**Found by.** An independent test of the catalog's outages.

**How it showed.** Every frame was saved once the catalog returned, but the take's end was only presumed.

**Cause.** A camera told its end only once the catalog had confirmed every frame.

**Fix.** A camera that waits only for the catalog tells its homes the end. They accept it if receipts have proven every frame.

**Test.** `a_take_is_ended_although_its_camera_has_left_before_the_catalog_returns`.
