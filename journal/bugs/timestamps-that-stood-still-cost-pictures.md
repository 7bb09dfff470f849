# Timestamps that stood still cost pictures and sound

Reports: none; found while pushing odd streams at the ingest.

**How it showed.** When the pictures' timestamps stood still for 8 s, 142 of 540 were dropped, and the sound was seconds out of step from then on. When the sound's stood still too, most of it was lost.

**Cause.** Only timestamps told the time.

**Fix.** Once they are half a second behind what a track's packets have so far taken, time is counted by the packets (`input/push/stall.rs`). Pictures that were held up, and only fill the gap before them, are not behind.
The cost: sound is bent for that half second. Pictures that go on sharing their timestamps have [an entry of their own](pictures-that-shared-timestamps-were-dropped.md).

**Test.** `timestamps_that_stand_still_for_seconds_cost_no_picture_and_leave_sound_in_step`, in `crates/media/tests/inputs/timing.rs`.
