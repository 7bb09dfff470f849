# Pictures that were stamped late put the next out of step

Reports: none; found while pushing odd streams at the fix for [jitter](odd-streams-lose-pictures.md).

**How it showed.** After 0.3 s of pictures that were stamped in a burst, two or three were dropped, and those that followed were up to 75 ms behind their sound for seconds. One picture that was stamped over 60 ms late did much the same.

**Cause.** The timeline filled the gap with repeats as soon as it had the first late picture. The others then needed the frames of those after them.

**Fix.** After a sudden gap `input/timeline.rs` waits for the next picture, and for as long as pictures have nearly one timestamp. A burst then fills the gap that it came from.
The cost: the picture after a true gap leaves one picture later. That does not add up where gaps follow each other.

**Test.** `one_picture_that_is_stamped_late_leaves_the_next_with_their_sound` and `pictures_that_are_stamped_in_a_burst_are_shown_in_their_own_frames`, in `crates/media/tests/inputs/timing.rs`.
