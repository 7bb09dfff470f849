# A step back put late sound out of step

Reports: none; found by a developer who pushed odd streams at [the fix for slow clocks](a-slow-clock-cost-pictures-without-a-count.md).

**How it showed.** A camera's sound came 3 s after its pictures, and its clock stepped back by 0.6 s. From 3 s before that step until the camera connected again, the sound was 0.6 s out of step.

**Cause.** When one track steps back by under a second, `input/push/clock.rs` moves both, since the other is about to do the same. Late sound was thus moved seconds before its own step, and the gap was taken for a jump.

**Fix.** A track that is known to come over a second behind is left alone. When it takes the same step, it gets the other's offset again.

**Cost.** If such a track loses the packets around its own step, and the gap is longer than the step, the step is not seen, and it stays out of step by that much (`known_issue_late_sound_that_is_lost_just_as_the_clock_steps_back_is_out_of_step`).
That cannot be mended too: the same timestamps come in the same order if the pictures alone step back and a little less sound is lost.

**What is left.** If the pictures alone step back while sound is only 0.4 to 1 s behind, the sound is still moved, and stays out of step (`known_issue_pictures_that_step_back_alone_put_sound_that_is_a_little_behind_out_of_step`).
We tried leaving sound alone from a lag of a quarter of a second on. That put all 36 beeps in step, where 16 were out. But it brought the cost above to ordinary cameras: after a step of the whole clock during a loss of sound,
14 of 34 beeps were out of step, where none are now. A clock that is set moves both tracks far more often than one, so we undid it.

**Test.** `sound_that_comes_seconds_behind_stays_in_step_when_a_clock_steps_back`, in `crates/media/tests/inputs/changed_clock.rs`.
