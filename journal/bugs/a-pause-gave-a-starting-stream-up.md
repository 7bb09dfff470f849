# A short pause made an ingest give a starting stream up

**Found by.** an independent test of the recording core (core-21).

**How it showed.** After SIGSTOP and SIGCONT the camera was cut off with "Interrupted system call", and nothing was recorded.

**Cause.** A read with a timeout fails with EINTR after a stop, and `fill_buf` does not try again as `read_exact` does.

**Fix.** The reader of the decoder tries again.

**Test.** `a_read_that_a_pause_interrupts_is_tried_again`.
