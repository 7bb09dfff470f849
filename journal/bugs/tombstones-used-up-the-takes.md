# Tombstones used up the takes

Reports: recording-5.

**How it showed.** After 524,288 takes, deleted ones included, every camera was refused although the disks were empty. 3,000 calls at a time get there in four days.

**Cause.** Every relay keeps every tombstone, nothing removed one, and they counted towards the limit.

**Fix.** They do not count. Beyond 131,072, a relay forgets some: first those beyond one call's eighth, then those that other relays
see to, then the oldest of those that every holder and the archive have confirmed. It goes by number and not by age, so that no clock is trusted, and
a small cluster forgets nothing.

**Cost.** Once its tombstones are forgotten, a take can return with a disk from a backup.

**Tests.** `a_cluster_that_has_deleted_more_takes_than_it_may_keep_still_records_and_forgets_the_oldest`,
`a_tombstone_that_one_relay_has_forgotten_still_erases_a_take_that_returns_there`.
