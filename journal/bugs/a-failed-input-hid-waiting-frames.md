# A failed input hid waiting frames

An independent test of the camera's side found it (camera-12). `publish` exited with 1, not 4.

**Cause.** Two errors became one text.

**Fix.** The ending's error keeps its type.

**Test.** `a_failed_input_does_not_hide_that_frames_wait`
