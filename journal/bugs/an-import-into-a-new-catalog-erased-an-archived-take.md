# An import into a new catalog erased an archived take

**Found by.** An independent test of the operator's tools (tools-27).

**How it showed.** A cluster moved to an empty etcd, and imported logs at the same stop. A foreign tombstone among them erased a take from its bucket.

**Cause.** A tombstone held if its take had no record, and archived takes get theirs only after the rebuild.

**Fix.** It waits until they have.

**Test.** `a_tombstone_waits_until_a_new_catalog_knows_what_the_archive_has`.
