# A killed publish lost what it had read of a pipe

An independent test of known suspicions found it (known-18). 327 of 543 pictures were gone.

**Cause.** ffmpeg read the pipe far ahead, and it had no log.

**Fix.** A pipe of FLV or MPEG-TS is logged as a live stream is. It keeps a file's pace and gaps, since it may be one. Pipes of other containers, and devices, still have no log.

**Test.** `a_publish_of_a_pipe_that_is_killed_has_what_it_had_read_recorded_by_the_next`
