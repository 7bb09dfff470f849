# A deleted take returned once its tombstone was forgotten

**Found by.** A review of the guides' limits (L25), and an independent test of them (known-42).

**How it showed.** In virtual time, a holder was down during a deletion. Later deletions pushed the tombstone off the other disks, the catalog was lost, and the holder brought the take back. On the real programs, restoring `serve`'s folder undid a deletion.

**Cause.** Disks keep 131,072 tombstones, and forgot the oldest first.

**Fix.** A tombstone that an absent holder has yet to hear of is forgotten last. The cap stays, since each tombstone takes memory, and whoever may delete in one call can make up any number. So a disk from a backup can still bring a take back, if the catalog is lost too.

known-42 has no fix. Without an archive elsewhere, the restored folder is all that `serve` reads. It is the same, bit for bit, whether or not a deletion followed the backup. A program that hid the recording in one case would hide it in the other, and lose saved frames.

**Later.** A take's tombstone is now [kept until the archive has it and it is counted](../retired-takes.md#the-tally), and known-42 is a condition of the promise.

**Test.** `a_takes_tombstone_outlasts_any_number_of_later_ones`, `a_deletion_is_undone_only_by_putting_back_the_catalog_and_every_disk`.
