# A backlog filled the disks, and saving stopped for good

**Found by.** An independent test of the recording core (core-11).

**How it showed.** With an archive and disks for 30 s, a camera came back from an outage of 40 s on a tight uplink. Saving stopped at 1,863 of 5,258 frames.

**Cause.** No frame was dropped beyond the oldest unsaved one. Live frames are saved first, so they filled the disks, which then refused the backlog.

**Fix.** Archived frames ahead of a backlog are dropped too, unless the chain of an unsaved frame may lead through them. Homes do not send those to each other again. That alone did not pass the script, since each of four gaps kept two chains on the disks. So a full disk with a backlog uploads at once, and drops those chains and the unsaved frames too, each of which kept a whole log on the disk. The camera still has them.

**Test.** `frames_that_are_archived_ahead_of_a_backlog_leave_the_disks`.
