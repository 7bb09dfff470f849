# The first half second set the frame rate for good

Reports: ingest-14.

**How it showed.** A camera that began at 5 frames/s and went on at 30 was recorded at 5.

**Cause.** The rate was found once.

**Fix.** Pictures are counted by their timestamps. After two seconds that are over 15% faster, [another decoder](late-or-absent-sound.md) begins a new take at that rate, if there are cores for it.
Those two seconds are still thinned, [aloud](a-frame-rate-too-low-dropped-pictures.md). A declared rate is not believed, since it would cost a slow camera the cores of a fast one.

**Test.** `a_slow_first_second_does_not_set_the_frame_rate`, in `crates/media/tests/inputs/pushed.rs`.
