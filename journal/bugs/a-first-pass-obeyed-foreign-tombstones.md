# A folder's first start obeyed another cluster's tombstones

**Found by.** An independent test of the fixes (fixes-30).

**How it showed.** Logs were imported while etcd paused, or during an upgrade. Another cluster's tombstone among them erased our own recording.

**Cause.** The first pass over a folder accepted every tombstone, even one that named another cluster.

**Fix.** One that names a cluster holds only if that is ours, and otherwise waits for the catalog's verdict. One of 979a6056 names none, and is still accepted in such a pass.

**Test.** `a_first_pass_doubts_a_tombstone_that_names_another_cluster`.
