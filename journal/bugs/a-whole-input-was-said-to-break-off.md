# A whole input was said to break off

An independent test of recent fixes found it (fixes-6).

**Cause.** [ffmpeg's log was believed](part-of-an-input-was-left-out-in-silence.md), though it has an error at the proper end of HTTP without a length, and of MJPEG in parts.

**Fix.** Those two may end with any error.

**Test.** `a_whole_input_that_states_no_length_does_not_fail`
