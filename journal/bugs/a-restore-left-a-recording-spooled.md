# A restore of etcd left a whole recording unended

**Found by.** An independent test of operations (operator-8).

**How it showed.** After the restore the recording had not ended, and later it was not whole.

**Cause.** The snapshot named it as spooled, and an ingest listed such entries only at its start.

**Fix.** An ingest lists them again in each epoch.

**Test.** `an_ingest_removes_an_entry_of_its_spool_that_a_restore_has_brought_back`.
