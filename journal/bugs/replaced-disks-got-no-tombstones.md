# Replaced disks got no tombstones

**Found by.** An independent test of operations (operator-6).

**How it showed.** After the disks had been replaced in order, a restore of etcd undid a deletion.

**Cause.** Only frames were repaired.

**Fix.** A tombstone's record lists the disks that have it. Unless the archive has it, the audit gives it to more when they are too few, and `status` is not safe meanwhile.

**Test.** `a_tombstone_outlasts_the_replacement_of_every_disk_and_a_restore_of_the_catalog`.
