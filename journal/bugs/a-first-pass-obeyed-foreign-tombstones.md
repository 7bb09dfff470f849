# A folder's first start obeyed another cluster's tombstones

**Found by.** An independent test of the fixes (fixes-30).

**How it showed.** Logs were imported while etcd paused, or during an upgrade. Another cluster's tombstone among them erased our own recording.

**Cause.** The first pass over a folder accepted every tombstone, even one that named another cluster.

**Fix.** One that names a cluster holds only if that is ours, and otherwise waits for the catalog's verdict. One of 979a6056 names none. The cluster's own deletions reach its catalog first, so it is foreign if a catalog that has forgotten nothing still has the take. While the catalog is silent all such tombstones wait, and a start with any waits up to 4 s for it. If the catalog was lost or replaced at that very start, nothing can contradict them, and they hold. Doubting them then would undo the cluster's own deletions wherever a disk had missed one.

**Test.** `a_first_pass_doubts_a_tombstone_that_names_another_cluster`, `an_old_tombstone_that_is_copied_in_during_an_upgrade_deletes_no_recording_of_ours`.

**Replaced.** [An import is an upload](../an-import-is-an-upload.md), so that fix and its tests are gone. The test is now `a_tombstone_that_is_copied_in_erases_nothing_even_at_an_upgrade`.
