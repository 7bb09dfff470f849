# A deletion erased what was filmed later

**Found by.** An independent reading of the known faults (K5).

**How it showed.** A camera filmed on behind a broken uplink while its recording was deleted. When it came back, it erased all that it had, although nobody had seen or named that.

**Cause.** [A stream was deleted whole](../whole-streams.md), and its tombstone had no date, since that seemed to need a comparison of the camera's clock with a relay's.

**Fix.** It needs none. The tombstone has the relays' dates of the deletion and of the take's start, and the camera notes how long after that start each frame was captured, also in its spool. Frames that were held back count as early as they play.
The camera saves what is two seconds later than the deletion or more, as it does the rest of an expired take. No deleted frame is stored again, so the kept part begins where every track has had a keyframe.

**What is left.** Input that is still in a stream's log is erased whole, since a log may be encoded anywhere and at any pace. So is a take of under five seconds, which may be catching up with old input.
The log knows when its segments arrived, so it could be cut there. That needs the deletion's age in the pool's verdicts, and was not built.

**An attempt that failed.** A short take that has ended has no more to catch up with, so it was dated too, with its frames counted as early as they play. That kept a later take of 3 s.
But `a_power_cut_takes_no_more_than_two_seconds_of_pictures_without_naming_them` then found deleted pictures back: there a tiler makes a short take of old pictures from the log, and its start says nothing of their age.
It was taken back (`known_issue_a_take_of_under_five_seconds_that_began_after_a_deletion_is_erased`). A cure has to carry each picture's arrival from the front to the uploader.

The opposite fault has no cure. A camera that connects anew, and plays at their own pace pictures that it has held back since before the deletion, sends the same bytes at the same times as one that films them then.
They are kept (`known_issue_input_that_was_held_back_since_before_a_deletion_is_kept`).

**Test.** `what_a_camera_films_out_of_reach_after_a_deletion_is_kept`, and `a_deletion_erases_no_confirmed_frame_that_its_listing_has_not_shown`.
