# A reused ingest joined two clusters

- **Found by** an independent test of the operator's tools (tools-9).
- **How it showed.** An ingest was moved to a new cluster before its first call. That cluster listed the old one's calls, and a later import passed as its own and erased a recording.
- **Cause.** Any folder could give its ids to an unused catalog.
- **Fix.** At another address only a folder of recordings can, or a relay's if the cluster has no disks. An ingest makes up no id either.
- **Test.** `a_node_that_does_not_record_brings_no_cluster_to_another_catalog`.
