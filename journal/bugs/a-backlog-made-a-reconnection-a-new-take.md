# A backlog made a reconnection a new take

**Found by.** `a_narrowed_call_keeps_its_width_and_its_cores_when_its_camera_connects_again`, on a loaded machine.

**How it showed.** The call had jumped ahead. Its camera then connected again, and began a new take at another width.

**Cause.** A connection begins a new take if the last has left pictures unplayed. That also counted those of the backlog, which have a take of their own.

**Fix.** Only pictures from the last jump on count.

**Test.** `a_backlog_that_viewers_have_jumped_over_waits_until_it_is_dropped_without_a_log`.
