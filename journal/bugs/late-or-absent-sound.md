# Absent sound gave no picture, and late sound was never heard

Reports: ingest-11.

**How it showed.** A camera that announced sound and sent none was cut off. Sound that began after half a second was ignored.

**Cause.** ffmpeg settles its tracks at its start, and writes nothing until each has given a frame.

**Fix.** ffmpeg is given sound only if some has come. When sound begins, or a codec changes, another decoder takes over from the last keyframe, which is kept for that (`input/push/pump.rs`).
Late sound begins a new take, and up to half a second is shown twice. Announced sound is awaited for 1 s, which a muted camera starts later by.

**Test.** `sound_that_is_announced_may_start_late_or_never`, in `crates/media/tests/inputs/pushed.rs`.
