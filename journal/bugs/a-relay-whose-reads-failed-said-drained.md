# A relay whose reads failed said "drained"

Reports: found by a tester who tried to break [the fix of drains](drained-relays-took-their-recordings-with-them.md).

**How it showed.** With `--copies 2`, one holder's reads failed for a while and the other was lost. `status` was clean, and the first exited with 0 on SIGTERM, so its disk could go. Staying relays had 0 of 115 frames, which were intact on that disk.

**Cause.** A frame whose read fails is not claimed until it reads again. The status and the handover looked only at claimed frames.

**Fix.** Such frames count as lacking a copy, and as stranded, unless a staying relay or the archive has them. So do the saved frames of a take whose log could not be read at the start. With such a log, a drain exits with 1.

**Cost.** A relay with a log that it cannot read exits with 1 and stays listed as lost even if others have that take, since it cannot know what the log holds.

**Tests.** `frames_whose_reads_fail_lack_a_copy_and_are_stranded_until_they_are_handed_over`, `a_relay_that_cannot_read_a_log_may_have_more_than_it_has_handed_over`.
