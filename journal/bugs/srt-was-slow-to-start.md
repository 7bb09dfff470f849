# SRT took 2 s to give a picture, and 10 s from between keyframes

Reports: ingest-13.

**How it showed.** The guide and the browser's check had been eased to 2.5 and 3.5 s for it.

**Cause.** ffprobe and ffmpeg each studied the stream as it arrived, for far longer than they were told to.

**Fix.** The ingest finds the first keyframe itself, and gives ffprobe the half second after it. ffmpeg looks neither for a frame rate nor for more programs. The guide's 1 s and the check's 2 s are back.

**Test.** `mpeg_ts_gives_a_picture_within_a_second_of_stream_after_its_first_keyframe`, in `crates/media/tests/inputs/pushed.rs`.
