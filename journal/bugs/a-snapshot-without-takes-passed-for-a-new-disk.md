# A snapshot without takes passed for a new disk

Reports: none; found by a developer while reviewing [the fix for snapshots](a-snapshot-passed-for-the-relays-own-disk.md).

A camera moved to two other relays beyond a cut, saved 8 s there, and died. Both were then rolled back to snapshots from before they had any take. A read ended the take at the cut in silence, over 150 saved frames short, though etcd had the later stamps of both.

A disk that was behind and had no takes counted as new, and no earlier stamp is held against a new disk. But it kept its old number, so the old homes did not see that two disks had been lost either.

Now a disk is new only if it has no stamps. The snapshots are caught out and get new numbers, and the read fails aloud.

**Cost:** none.

Test: `snapshots_of_disks_that_had_no_takes_yet_count_as_lost_disks_too`.
