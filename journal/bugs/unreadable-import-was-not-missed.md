# An imported log that could not be read was not missed

- **Found by** an independent test of the operator's tools (operator-13).
- **How it showed.** After `sudo cp`, `fetch` succeeded with 53 of 99 frames, and `status` said safe.
- **Cause.** A take without a readable manifest got no record, and nothing else spoke of it.
- **Fix.** The relay looks each such log's name up in the catalog, and its own record names the calls of those that have none. Their reads fail, and `status` is not safe. Failing all reads for any unreadable log was rejected, since one bad disk would then stop the cluster.
- **Test.** `an_imported_log_that_cannot_be_read_fails_the_reads_that_would_leave_it_out`.
- **What the fix cost** (fixes-4, from an independent test of it). With an archive the catalog dropped tombstones that relays keep, so an unreadable one passed for an import and failed listings. The catalog now keeps them, so this is open only for those that 979a6056 dropped. Comparing the unreadable names with the disk's remembered fingerprint has not been tried.
