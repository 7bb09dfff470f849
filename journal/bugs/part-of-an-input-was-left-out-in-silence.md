# Part of an input was left out in silence

Independent tests of the camera's side and of unusual senders found it (camera-13, reports-4, reports-7). An input broke off, changed its PIDs or gained sound, and `publish` exited with 0.

**Cause.** ffmpeg settles its tracks at its start, and exits with 0 after an error in reading.

**Fix.** Those lines of its log fail the input. That recorded no more, and ffmpeg logs nothing of changed PIDs, so files and pipes of FLV or MPEG-TS now go through our own demuxers. With `--repeat` or `--ffmpeg-options`, ffmpeg still opens them.

**Test.** `a_file_that_is_cut_short_fails`, `a_file_whose_pids_change_is_played_whole`, `sound_that_begins_late_in_a_file_is_played`
