# Sound that changed its format fell seconds behind

Reports: ingest-23.

**How it showed.** After a change from 48 to 44.1 kHz at 6 s, the sound was 6 s late.

**Cause.** ffmpeg built its filters anew, and padded the sound from the timestamp 0 again.

**Fix.** The [timeline](drift-put-sound-seconds-late.md) places sound by its timestamps. Another codec gets [another decoder](late-or-absent-sound.md).

**Test.** `sound_stays_with_its_picture_when_its_format_or_codec_changes`, in `crates/media/tests/inputs/pushed.rs`.
