# A viewer that waited for the camera never said that it was lost

Reports: none; found by a tester of the clients.

**How it showed.** 45 s after every relay had died, pages still said that the camera had not started, or was reconnecting.

**Cause.** Only a missing picture made the status `lost`, and none is expected then.

**Fix.** Ten seconds without a word from any relay do so too. A relay keeps speaking to a viewer that waits.

**Tests.** `a_viewer_that_waits_for_the_camera_is_lost_while_it_hears_no_relay` and `a_silent_camera_explains_nothing_once_no_relay_is_heard`.
