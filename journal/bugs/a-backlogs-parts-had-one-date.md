# All parts of a backlog were dated at the loss of its tiler

**Found by.** An independent test of the connectors and cameras (lens-1).

**How it showed.** A camera filmed for 110 s, and its tiler died at 5 s. The takes from 6, 8 and 68 s all began at 5 s, and a note on second 109 had the time of second 46.

**Cause.** Each part continues the same live take, and was dated at that take's end.

**Fix.** A part is dated later by as much as its time in the stream is, unless that would be in the future. Takes that have their dates keep them.

**What is left.** A backlog is never dated before the end of the take that it continues, which is late if that take's tiler had paused.

**Test.** `each_part_of_a_backlog_is_dated_by_its_time_in_the_stream`.
