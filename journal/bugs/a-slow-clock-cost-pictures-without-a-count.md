# A slow clock cost pictures without a count

Reports: none; found by a tester who pushed odd streams at the ingest. It came with [the spreading of shared timestamps](pictures-that-shared-timestamps-were-dropped.md).

**How it showed.** A camera of 30 frames/s began to give three pictures one timestamp every 66 ms. It was taken to have 45 frames/s, which were halved, and `dropped` stayed 0. Its sound ran apart by a third of a second each second.
A first fix only counted the 161 of 360 pictures that went, and only if the clock had been right before.

**Cause.** Thinning a fast camera is meant, and so is not counted. Timestamps alone cannot tell a slow clock from a faster camera with a coarse one.

**Fix.** The pictures' timestamps are compared with those of the sound among them, or else with when they arrived (`input/push/tempo.rs`). If they are shared, and lose a second at over a tenth, pictures are timed by their count, at their true rate.
A clock that turns slow is counted so at once, and believed again if it proves right within 2 s. That camera now has all 360 pictures and all 24 beeps in step. If it is slow from its start, 44 pictures go before that is known, and are counted.
What is thinned out for a clock that is in doubt counts as dropped, back to when it was last found right. Sound that lasts longer than its timestamps say puts a clock of both tracks in doubt.
A gap in a slow clock's pictures is stretched as its ticks are. Taken as it stood, a loss of 0.4 s left sound 0.2 s out of step (`a_slow_clock_that_loses_pictures_leaves_sound_in_step`).
A step that is as long as all the time that was made up is no gap: the clock has been put right (`a_slow_clock_that_is_put_right_leaves_sound_in_step`).

Pictures that queue at their sender fall behind their sound too. A first version took them for a slow clock's, and left 51 of 60 beeps out of step. So a clock is believed while it keeps a rate that was found right, for up to 30 s of lag, and if it has a usual rate from its start.

**Cost.** A camera that truly becomes faster as its clock turns coarse plays slower for 2 s. A camera that is thinned is wrongly said to drop pictures, which fails a drain, if its pictures fall 4 s behind from its start (1 s if they share timestamps) or 30 s later on,
or if its clock is coarse, it has no sound and it is sent faster than it was made. One with a coarse clock and an unusual rate, whose pictures fall a second behind from its start, is taken to be slow.

**What is left, and why.** Until it has lost its second, a slow clock sends what a faster camera on a thin uplink does. One that gives each picture its own timestamp does so for as long as that uplink could stay thin.
We tried timing such pictures by their count too, once they were 4 s behind their sound. A slow clock then lost 149 of 900 pictures instead of 449, and was in step after 11 s. But a good camera whose pictures queued for 5 s,
which loses nothing now, had 42 of 60 beeps out of step and stayed so. Thin uplinks are far more common, so we undid it (`known_issue_a_slow_clock_that_gives_each_picture_its_own_timestamp_has_them_thinned_out`).
If the sound has the slow clock too it confirms the pictures, and only the decoder finds out, which is too late for all but the count. A clock that is under a tenth slow is believed, and nothing is counted.

**Test.** `crates/media/tests/inputs/changed_clock.rs`, above all `a_clock_that_turns_slow_costs_no_picture_and_leaves_sound_in_step`, `a_clock_that_is_slow_from_the_start_is_found_by_its_sound_or_its_arrivals`,
`pictures_that_are_thinned_out_for_a_slow_clock_are_counted` and `pictures_that_queue_behind_their_sound_are_not_taken_for_those_of_a_slow_clock`.
