# A misspelt cluster was rebuilt

- **Found by** an independent test of known suspicions (known-45).
- **How it showed.** `catalog rebuild` succeeded and changed nothing of the real cluster.
- **Cause.** It began an epoch under any name.
- **Fix.** It fails if the catalog has no epoch.
- **Test.** `a_cluster_that_does_not_exist_is_not_rebuilt`.
