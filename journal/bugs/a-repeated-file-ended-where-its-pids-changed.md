# A repeated file ended where its PIDs changed

**Found by.** the test of the fix for plain files.

**How it showed.** With `--repeat` or `--ffmpeg-options`, `publish` played half of the file and exited with 0.

**Cause.** ffmpeg opens such a file itself, and takes a new PID for a new track.

**Fix.** It is told to merge the versions of the program map. It still holds the one picture before the change back until the file's end, for which there is an expected failure.

**Test.** `a_file_whose_pids_change_is_played_to_its_end_if_ffmpeg_is_given_options`.
