# Sound was over 50 ms ahead at 48 and 50 frames/s

Reports: ingest-16.

**How it showed.** Wherever the frame rate was halved, sound led by 39 to 55 ms.

**Cause.** ffmpeg's `-r` gave each frame the picture of two source frames before.

**Fix.** A `select` filter thins the pictures and leaves their timestamps, by which the [timeline](drift-put-sound-seconds-late.md) places them.

**Test.** `sound_stays_with_its_picture_where_the_frame_rate_is_halved`, in `crates/media/tests/inputs/pushed.rs`.
