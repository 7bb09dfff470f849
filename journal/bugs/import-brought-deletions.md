# An import brought another cluster's deletions

- **Found by** an independent test of the operator's tools (tools-7).
- **How it showed.** Another cluster had expired its copy of our take. A relay on its folder then erased ours from three disks.
- **Cause.** Tombstones are logs, and a foreign folder kept all its logs.
- **Fix.** Those of takes that the catalog has are set aside, and all of them during a rebuild. The rest stay, so that a second folder brings back nothing deleted. **Still open:** a tombstone that is copied into one of the cluster's own folders names no cluster, and is obeyed.
- **Test.** `another_clusters_folder_deletes_no_recording_of_ours`, and the known issue beside it.
