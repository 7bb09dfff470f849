# A spool took its own cluster for another

**Found by.** An independent test of the operator's tools (tools-22).

**How it showed.** While frames waited in the default spool, every disk was replaced and the catalog rebuilt. `--spool-only` then exited with 4: "meant for another cluster".

**Cause.** A take knew its cluster only by the catalog's epoch and by its disks.

**Fix.** A recorder also tells each camera [the cluster's ids](../cluster-id.md), once on a connection, and the take keeps them among those numbers. The spool's format is unchanged.

**Test.** `a_spool_knows_its_cluster_after_a_rebuild_although_every_disk_is_new`.
