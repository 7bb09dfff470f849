# A tiler's pause cut off a camera with long groups of pictures

**Found by.** An independent test of the clients and connectors (clients-26).

**How it showed.** A camera of 80 Mbit/s had a keyframe every 20 s. Its tiler paused, and the front cut the camera off.

**Cause.** A front keeps 128 MiB of a stream, and gave up if those had no keyframe.

**Fix.** It counts the loss, and waits up to a minute for the next keyframe. It still gives up at once on MPEG-TS that has shown no second place to begin, since only a new connection brings one.

**Test.** `a_camera_whose_last_keyframe_is_no_longer_kept_moves_at_its_next`. The report's case now ends with the camera connected, and the 88 pictures up to the next keyframe named as lost.
