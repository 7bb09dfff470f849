# An import replaced the cluster's calls and members

- **Found by** an independent test of the operator's tools (operator-1, api-11, operator-19).
- **How it showed.** Our call took another cluster's `keep_s` and lost its recordings and revocations. Cameras saved to the folder's old cluster.
- **Cause.** A folder was believed whichever cluster wrote it.
- **Fix.** A folder without [the cluster's id](../cluster-id.md) has all but its recordings set aside.
- **Test.** `api::imports::another_clusters_folder_brings_its_recordings_and_neither_its_calls_nor_its_members`.
