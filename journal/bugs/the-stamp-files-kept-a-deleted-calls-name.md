# The stamp files kept a deleted call's name

Reports: none; found by a developer while reviewing [the fix for snapshots](a-snapshot-passed-for-the-relays-own-disk.md), which caused it.

After a peer has lost its disk, `stamps-0` and `stamps-1` name the open takes that are waiting to hear other relays. The files were written over and never shortened. So the end of a long line stayed behind every shorter one,
and with it the name of a call that had been deleted, for good. No frame was in it.

They also grew enough to fail the test that a deletion leaves under 1,000 bytes on each disk, and that test had been made to leave them out of its count. It counts every file again.

Now a file is cut to its line, and once that is synced the other is cut to one byte, which keeps its block for a full disk. A name goes with the next stamp, within a minute.

**Cost:** two more system calls for each stamp, and its sync includes the file's size. If the disk damages the one line, the relay has no older one, and is taken for a backup by the first peer that shows it a stamp.

Tests: `nothing_is_left_of_a_take_that_they_no_longer_name`, `a_write_that_fails_leaves_the_last_that_was_synced`.
