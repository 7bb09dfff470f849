# A clock that turned coarse put sound out of step

Reports: none; found by a tester who pushed odd streams at the ingest. A developer found the same for sound's clock, and what is left, while reviewing the fix.

**How it showed.** When the clock of a camera's pictures turned coarse in mid-stream, every picture was shown, but sound was off by 45 ms with ticks of 100 ms, and by 200 ms or more with ticks of 400 ms or a second.
With 400 ms it was distorted too: only 14 of 24 beeps were recognised, several at the wrong pitch.
No loss is told. So it was before [shared timestamps were spread](pictures-that-shared-timestamps-were-dropped.md).

**Cause.** Pictures that share a timestamp at the camera's known rate are taken to have been held up, and fill the gap before it. Those of a coarse clock belong after it.

Sound that shared timestamps was not spread at all: with ticks of 200 ms in both tracks, 18 of 35 beeps were out of step or at the wrong pitch.

**Fix.** A gap comes before pictures that were held up, and after those of a coarse clock. `input/push/spread.rs` keeps count of how much longer the pictures have needed than their timestamps gave them, and spreads those
that belong after their timestamp. Packets of sound are spread in the same way.

**Cost.** The first tick is only known to be one when it has ended, so sound is bent for about a tick.

**Test.** `a_clock_that_turns_coarse_leaves_sound_in_step`, `a_clock_that_turns_coarse_leaves_sound_in_step_whichever_way_it_rounds` and `a_coarse_clock_of_sound_or_of_both_tracks_leaves_sound_whole_and_in_step`, in `crates/media/tests/inputs/changed_clock.rs`.

## What is left

**A clock of one track that stops for under half a second,** and goes on from there, leaves sound that far out of step. [Longer stops](timestamps-that-stood-still-cost-pictures.md) are made good.
We tried making them good from 0.1 s on. That put all 36 beeps in step after a stop of 0.4 s, where 31 were out. But each tick of a coarse clock then counted as a stop too, and one that turned slow had its time made up twice:
its sound stayed 0.8 s out of step, where it is now in step. So we undid it (`known_issue_a_clock_of_one_track_that_stops_for_under_half_a_second_puts_sound_out_of_step`).

**Pictures that keep being stamped late, in uneven bursts,** leave sound 50 to 110 ms out of step (`known_issue_pictures_that_are_stamped_late_in_uneven_bursts_put_sound_out_of_step`).
Keeping count of their time, as above, was our attempt. Of eight streams with random bursts of up to 350 ms it put two in step, and left 81 beeps out of step in all, where 121 had been. It changed nothing for 25 frames/s whose timestamps are rounded up to 100 ms.
