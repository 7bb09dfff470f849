# An import brought another cluster's deletions

- **Found by** an independent test of the operator's tools (tools-7).
- **How it showed.** Another cluster had expired its copy of our take. A relay on its folder then erased ours from three disks.
- **Cause.** Tombstones are logs, and a foreign folder kept all its logs.
- **Fix.** Those of takes that the catalog has are set aside, and all of them during a rebuild. The rest stay, so that a second folder brings back nothing deleted. **Still open:** a tombstone that is copied into one of the cluster's own folders names no cluster, and is obeyed.
- **Test.** `another_clusters_folder_deletes_no_recording_of_ours`, and the known issue beside it.
- **What the fix cost** (fixes-3, from an independent test of it). If a folder that missed a deletion is imported first, its take has a record, so the later folders' tombstones are set aside and it stays. That looks the same as an import, a deletion at the source and a second import, in which it must stay. Keeping it is the lesser harm.
