# Imported recordings never expired

**Found by.** An independent test of the operator's tools (tools-25, tools-30).

**How it showed.** Once an imported take was in the archive, neither `keep_s` nor `expire` erased it. Nor did `serve` on a new disk expire what was in its bucket.

**Cause.** The take named another cluster, and only a copy on a disk excused that.

**Fix.** A scan or a listing that meets such a take has its call surveyed. If the record did not come from the archive, the import is noted in the manifest, which disks and the archive get too. Changing the take's tag would not last, since tags merge by their order.

A cluster that has lost every disk cannot be told from a second one on the same archive. The error now names the `catalog join` command that makes those takes its own.

**Test.** `an_imported_take_expires_once_it_is_archived_even_if_the_catalog_is_lost`, `a_cluster_that_is_joined_with_a_visits_maker_expires_it`.

**Cost.** Each listing of another cluster's call in a shared archive causes one more read of the catalog.
