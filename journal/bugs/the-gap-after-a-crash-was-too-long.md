# The gap after a crash was as long as the call

An independent test of the camera's side found it (camera-11). The export named 17 s for 2.3.

**Cause.** A backlog's take number was taken for its start.

**Fix.** Within one stream, times are counted on by the frames' marks.

**Test.** `the_gap_after_a_recovered_backlog_is_counted_from_its_end`
