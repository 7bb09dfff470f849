# Export dropped frames after a change of frame rate

Reports: archive-6.

**How it showed.** Up to a quarter of a take's frames were missing from the MP4, and others doubled, with exit 0.

**Cause.** A take could begin half way through a frame of the file. Each of its frames then fell on a tie, which rounding noise decided. At rates such as 120.5, ffmpeg rounded the rate and dropped frames too.

**Fix.** A take begins on a whole frame of the file, places are counted from there, every picture is written at least once, and ffmpeg is told the rate.

**Test.** `no_frame_is_dropped_or_doubled_after_a_take_that_ends_between_two_frames`, in `crates/media/tests/files.rs`.
