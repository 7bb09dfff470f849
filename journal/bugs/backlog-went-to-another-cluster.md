# A backlog went to another cluster

- **Found by** an independent test of cameras (camera-8).
- **How it showed.** 903 frames were saved to a cluster that merely had the same addresses.
- **Cause.** A stream's log, unlike a take, did not name its cluster.
- **Fix.** The log keeps the numbers that its process's takes have met, and its backlog's takes inherit them. Logs of 979a6056 have none. A first attempt passed its unit test and failed in use, because `publish` opened the spool once for the log and again for the takes.
- **Test.** `a_crashs_backlog_is_not_saved_to_another_cluster_at_the_same_addresses`.
