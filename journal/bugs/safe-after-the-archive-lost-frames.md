# `status` said safe after the archive had lost frames

**Found by.** An independent test of the operator's tools (operator-10).

**How it showed.** The archive was put back from an older backup. `verify` failed for all 142 frames of a take, while `status` said safe and no metric moved.

**Cause.** The audit believed that what was once archived stays so. Nothing that found otherwise told the catalog.

**Fix.** A record keeps the frames that the archive did not supply, among its unreadable copies. They are found by an inspection, which lists the take and reads again a frame that has failed. A failed read or retirement begins one, and so does a daily sweep of all records. An archive that does not answer shows nothing. Takes that lack frames are inspected again, so a restored archive clears the count.

**Test.** `a_read_that_the_archive_fails_counts_its_frames_as_lost_until_they_are_back`, `the_loss_of_a_retired_take_is_noticed_within_a_day_although_nobody_reads_it`.

**Cost.** A few requests for each archived take a day. The sweep reads no frames, so only a read finds damage inside an object.
