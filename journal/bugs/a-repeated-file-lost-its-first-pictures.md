# A repeated file of MPEG-TS lost its first pictures in each later pass

**Found by.** An independent test of the clients (clients-35).

**How it showed.** `publish clip.ts --loop` lacked all pictures before the second keyframe, from the second pass on. With one keyframe the picture stood for good.

**Cause.** ffmpeg repeats a file by seeking to its first timestamp. In MPEG-TS with B-frames that lands after the first keyframe.

**Fix.** The file's bytes are read again, and take the way of a pushed stream, which undoes the jump of the timestamps and notes it. A file that is also given `--ffmpeg-options` is still repeated by ffmpeg.

**Test.** `each_pass_of_a_repeated_mpegts_file_with_b_frames_is_whole_and_in_step`.
