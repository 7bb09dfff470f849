# A fast camera's bursts were thinned to one picture

Reports: none; found by a tester who tried to break the fixes for [shared timestamps](pictures-that-shared-timestamps-were-dropped.md).

**How it showed.** A camera of 60 frames/s stamped its pictures as they left, in bursts every 200 ms. Its take of 30 frames/s had five pictures a second, and nothing was counted. With a clock of 40 ms ticks it had 25.

**Cause.** ffmpeg thinned pictures by their timestamps alone, and so kept one of each burst. Nor did the timeline let the pictures of a thinned stream fill the gap before them.

**Fix.** A picture is also kept if it is the second since the last that was, or whichever the two rates ask for. Those with one timestamp fill the gap before it, as at any other rate.

**Cost.** After a gap, the next picture of a thinned live input waits for the one after it, to see whether a burst has begun.

**Test.** `a_fast_camera_whose_pictures_are_stamped_in_bursts_has_one_in_each_frame`, in `crates/media/tests/inputs/changed_clock.rs`.
