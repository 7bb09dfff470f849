# A snapshot lifted a doubt before it was caught out

Reports: none; found by a tester of [the fix for lost homes beyond a cut](a-removed-home-took-a-takes-end-with-it.md), on real processes.

**How it showed.** A camera saved 18 s to two homes beyond a cut, and died. One came back with a new disk, and the other then booted from a snapshot.
etcd caught that out, and yet `fetch` exited with 0, with 216 of 756 saved frames.

**Cause.** The snapshot named its old disk to the old homes a moment before it was caught out. They took that for a disk that had outlived the other, and so would have told them of more.
Its new number was then only a first loss. The same happened without etcd, when the old homes themselves caught it out.

**Fix.** After a boot a disk is *on trial*, and says so, until it has read etcd's stamps, if it has an etcd, and has heard peers for 5 s. Hearing it meanwhile lifts no doubt.
Nor does hearing one that has yet to own the stamp which the home keeps of it. Holding the number back instead would have hidden a new disk for as long as etcd is away.

**Cost.** The optional `is_on_trial` in a `testimony`. A disk that is lost while on trial counts as lost together with the one before it, so an abandoned take then needs `--partial`.
That is within 5 s of a boot, or for as long as etcd's stamps cannot be read after one. A snapshot that only a third relay could catch out, and that one is out of reach for those 5 s, still passes: see the README's known issue of snapshots.

**Tests.** `a_snapshot_that_is_yet_to_be_caught_out_does_not_pass_for_the_disk_that_outlived_another`, `nor_does_a_snapshot_that_the_old_homes_themselves_catch_out`,
and for what must still be read `a_disk_that_etcd_has_found_no_fault_with_after_a_boot_has_outlived_another`.
