# A slow clock cost pictures without a count

Reports: none; found while pushing odd streams at the ingest. It came with [the spreading of shared timestamps](bug-pictures-that-shared-timestamps-were-dropped.md).

**How it showed.** A camera of 30 frames/s began to give three pictures one timestamp every 66 ms. It was taken to have 45 frames/s, which were halved, and `dropped` stayed 0.

**Cause.** Thinning a fast camera is meant, and so is not counted. Timestamps alone cannot tell a slow clock from a faster camera with a coarse one.

**Fix.** While pictures share every timestamp, and are over a fifth closer than when each had its own, those that the decoder thins out count as dropped. Which pictures are shown has not changed.

**Cost.** A camera that truly becomes faster as its clock turns coarse, and is thinned, is said to drop pictures, which fails a drain.

**What is left.** The pictures are still lost, and the sound runs apart (`known_issue_a_clock_that_turns_slow_has_its_pictures_thinned_out`).
They are not counted if the clock is slow from the connection's start, is under a fifth slower, or leaves some pictures a timestamp of their own
(`known_issue_a_clock_that_is_slow_from_the_start_has_its_pictures_thinned_out_without_a_count`). Nor are the few more that go if the camera's rate is no multiple of the take's.
The sound's clock, or the times of arrival over many seconds, could tell such a clock from a fast camera. Neither has been tried.

**Test.** `pictures_that_are_thinned_out_after_a_clock_turns_slow_are_counted` and `a_fast_camera_whose_clock_turns_coarse_is_thinned_without_a_count`, in `crates/media/tests/inputs/changed_clock.rs`.
