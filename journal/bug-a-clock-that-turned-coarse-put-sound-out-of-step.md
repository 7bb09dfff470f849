# A clock that turned coarse put sound out of step

Reports: none; found while pushing odd streams at the ingest. It is open.

**How it showed.** When the clock of a camera's pictures turned coarse in mid-stream, every picture was shown, but sound was off by 45 ms with ticks of 100 ms, and by 200 ms or more with ticks of 400 ms or a second.
With 400 ms it was distorted too: only 14 of 24 beeps were recognised, several at the wrong pitch.
No loss is told. So it was before [shared timestamps were spread](bug-pictures-that-shared-timestamps-were-dropped.md).

**Cause.** Pictures that share a timestamp at the camera's known rate are taken to have been held up, and fill the gap before it. Those of a coarse clock belong after it.

**What is left.** All of it: no fix has been tried. The first burst could tell the two apart, since a gap comes before pictures that were held up, and after those of a coarse clock.

**Test.** `known_issue_a_clock_that_turns_coarse_puts_sound_out_of_step`, in `crates/media/tests/inputs/changed_clock.rs`.
