# Part of an input was left out in silence

An independent test of the camera's side found it (camera-13, reports-7). `publish` exited with 0.

**Cause.** ffmpeg logs a broken input or a new track, and exits with 0.

**Fix.** Those lines fail the input. That did not work for changed PIDs (reports-4).

**Test.** `a_file_that_is_cut_short_fails`
