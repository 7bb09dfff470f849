# A deleted take returned once its tombstone was forgotten

**Found by.** A review of the guides' limits (L25), and an independent test of them (known-42).

**How it showed.** In virtual time, a holder was down during a deletion. Later deletions pushed the tombstone off the other disks, the catalog was lost, and the holder brought the take back. On the real programs, restoring `serve`'s folder undid a deletion.

**Cause.** Disks keep 131,072 tombstones, and forgot the oldest first.

**Fix.** A tombstone that an absent holder has yet to hear of is forgotten last. The cap stays, since each tombstone takes memory, and whoever may delete in one call can make up any number. So a disk from a backup can still bring a take back, if the catalog is lost too.

known-42 has no fix. Without an archive elsewhere, the restored folder is all that `serve` reads. It is the same, bit for bit, whether or not a deletion followed the backup. A program that hid the recording in one case would hide it in the other, and lose saved frames.

**Test.** `a_tombstone_that_an_absent_holder_needs_is_the_last_to_be_forgotten`. What is left is shown by `known_issue_a_backup_brings_back_a_take_whose_tombstone_is_forgotten_and_lost` and `known_issue_putting_back_the_catalog_with_every_disk_undoes_a_deletion`.
