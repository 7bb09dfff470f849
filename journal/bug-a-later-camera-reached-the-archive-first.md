# A later camera reached the archive first

Reports: none; found while reviewing the fix of archive-4.

**How it showed.** Another camera saved a few frames under a take's number to relays that never knew the take, and ended at once. They uploaded them before
the witnesses had answered. The archive accepts no second claim, so the true take could never be archived, and a read of the archive alone gave the forger's.

**Cause.** An upload waited for nothing but the absence of a known rival.

**Fix.** It waits until each of the take's witnesses has answered or timed out. A forger that is cut off from all of them, and not from the archive, can still get there first.

**Cost.** A take's first upload may wait 1.5 s.

**Test.** `another_camera_does_not_get_into_the_archive_first_while_the_witnesses_are_slow`.
