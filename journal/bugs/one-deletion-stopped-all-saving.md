# Deleting one recording stopped the saving of every call

**Found by.** An independent test of the recording core (takes-4).

**How it showed.** While a recording of 1,000 takes was deleted on disks that take 10 ms over a sync, another call saved nothing for 6 to 20 s, and its camera changed homes up to 13 times.

**Cause.** Each tombstone went to the disk as soon as the relay learned of it, and cost two syncs of its own on the thread that writes frames. A new disk was given all of a cluster's tombstones in the same way.

**Fix.** Tombstones wait in memory, and each group commit takes eight, with those first for which an operator waits. One that leaves no other segment to remove shares the group's sync of the directory. Logs that the archive empties are paced likewise.
A relay also told the catalog that its disk had a tombstone before it had, so a crash left one copy too few for good. It now says so after the sync. A disk takes at most 200 tombstones a second. [The design](../limits-of-housekeeping-and-memory.md) has the options.

**Test.** `a_deletion_of_ten_times_the_takes_puts_no_more_syncs_ahead_of_a_live_frame`, `a_new_disk_that_is_given_ten_times_the_tombstones_has_no_more_syncs_ahead_of_a_live_frame`, `a_tombstone_that_was_waiting_for_the_disk_at_a_crash_is_given_to_it_again`. The pace of emptied logs has no test.

**Still open.** By the code, frames still wait while all the segments of one long take are unlinked, and while the manifests of up to 1,024 resting takes are synced on eight threads. Neither has been measured.
