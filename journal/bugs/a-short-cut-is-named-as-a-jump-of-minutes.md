# A cut of 3.4 s was named as a jump of the camera's clock by minutes

**Found by.** An independent test of WHIP (whip-7).

**How it showed.** After a cut of 3.4 s, the export said that the pictures' timestamps jump back by 93 to 156 s.

**Cause.** Sound went on while pictures waited for their repairs. Frames then went back for each picture over much the same times, and the notes of those steps were added up.

**Fix.** A step back is noted only for the times that no earlier one has covered.

**Test.** `pictures_that_come_one_by_one_after_their_sound_are_named_as_one_step_back`.
