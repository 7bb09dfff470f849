# A step back among held-up pictures put sound out of step

Reports: none; found by a tester who tried to break the fixes for [slow](a-slow-clock-cost-pictures-without-a-count.md) and [coarse](a-clock-that-turned-coarse-put-sound-out-of-step.md) clocks, which had caused it.

**How it showed.** A restreamer stamps packets by its wall clock, they reach it in uneven bursts, and that clock steps back once, by 80 to 800 ms. Six of eight such streams stayed out of step for good, by up to seconds,
and up to 7 s of stills were put in. Nothing was logged. Sound whose timestamps only jittered back among bursts did it too.

**Cause.** `input/push/spread.rs` keeps count of how much longer pictures have needed than their timestamps gave them. A step back added to that count, which stayed high while the bursts lasted.
The clock then passed for a coarse one, or after a few short bursts for a slow one, whose lost time is made up for good. Sound took the same path, with nothing to compare its clock with.

**Fix.** A clock is slow only if it loses time at several timestamps: the greatest loss of the last four is not counted. Sound's clock is taken to be slow only while that of the pictures is.
A clock has not turned coarse if a burst has already filled the gap before it, or if its pictures seem later than a tick allows.

We gave the clock alone the timestamps of the tester's streams, with more seeds. So many ended over 45 ms out of step:

| Streams | Before those fixes | With them | Now |
|---|---|---|---|
| 576 with uneven bursts and a step | 8 | 317 | 0 |
| 48 with lasting even bursts and a step | 0 | 44 | 1 |
| 352 with one or two random faults | 4 | 68 | 4 |
| 248 with a coarse clock and another fault | 9 | 54 | 13 |
| 108 with a coarse clock | 47 | 10 | 10 |
| 32 with a slow clock | 17 | 0 | 0 |

**Cost.** A clock that turns slow may be found a timestamp later.

**Test.** `a_step_back_among_packets_that_were_held_up_leaves_sound_in_step` and `a_step_back_among_even_bursts_is_not_taken_for_a_clock_that_turns_coarse`, in `crates/media/tests/inputs/changed_clock.rs`.

## What is left

Both came with the fix for coarse clocks. We kept that, since more streams are out of step without it.

**A step that hides the gap before the first of many even bursts** gives the pictures the very timestamps of a clock that turns coarse
(`known_issue_a_step_back_that_hides_the_gap_before_the_first_burst_puts_sound_out_of_step`).

**A clock of sound, or of both tracks, that turns very coarse** first steps back, and then stands still. Each track has that made good on its own, and the two can differ for good:
by 0.1 s for one start in six with ticks of 250 ms, and by up to 0.8 s with ticks of a second (`known_issue_a_clock_of_both_tracks_that_turns_very_coarse_can_put_sound_out_of_step`).
We tried taking any long step after a stop for a clock that has caught up. That mended 3 of the 23 streams in the fourth and fifth rows, and none of those that the fix had made worse.
Not spreading sound at all put 35 more of the 108 out of step. We undid both.

## Also seen

**Sound that was held up is heard at its timestamps,** with or without a step, and does not fill the gap before them as pictures do. With bursts of up to 400 ms it is distorted and that late while they last, and in step within 2 s of their end. So it was before those fixes.
No fix has been tried (`known_issue_sound_that_is_stamped_late_in_bursts_is_heard_late_while_they_last`).
