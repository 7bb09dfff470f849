# A deletion erased what was filmed later

**Found by.** An independent reading of the known faults (K5).

**How it showed.** A camera filmed on behind a broken uplink while its recording was deleted. When it came back, it erased all that it had, although nobody had seen or named that.

**Cause.** [A stream was deleted whole](../whole-streams.md), and its tombstone had no date, since that seemed to need a comparison of the camera's clock with a relay's.

**Fix.** It needs none. The tombstone has the relays' dates of the deletion and of the take's start, and the camera notes how long after that start each frame was captured, also in its spool. Frames that were held back count as early as they play.
The camera saves what is two seconds later than the deletion or more, as it does the rest of an expired take. No deleted frame is stored again, so the kept part begins where every track has had a keyframe.

**What is left.** Input that is still in a stream's log is erased whole, since a log may be encoded anywhere and at any pace. So is a take of under five seconds, which may be catching up with old input.

**Test.** `what_a_camera_films_out_of_reach_after_a_deletion_is_kept`, and `a_deletion_erases_no_confirmed_frame_that_its_listing_has_not_shown`.
