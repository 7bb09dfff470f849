# Reads of running takes fail after a zone is lost during an outage of the catalog

**Found by.** An independent test of the catalog's fixes (fixes-62).

**How it showed.** Two of four relays died along with etcd, which returned after 12 s. Saving went on, but `list` and the reads of one running take in three failed for as long as those relays were down.

**Cause.** It is a cost of [the doubt about unended takes](unended-takes-were-read-short.md). After a break of over 10 s, a survivor cannot tell whether the catalog was down, or went on without it and was put back.

**Fix.** [Witnesses by term](../witnesses-by-term.md), once one zone could no longer confirm frames alone. Before that, three were considered, and none was built, since each lets some read be short and succeed, which is worse.

| Option | Against |
|---|---|
| Trust a take whose writer is up | An old copy names the writer that the camera has since left |
| Trust a take that has grown since the break | The record counts only frames whose holders it knows, so it would not miss those that were confirmed in between |
| Doubt nothing for two relays of one zone | They confirm frames alone while the other zone looks dead |

**Test.** `a_zone_that_dies_in_a_long_outage_of_the_store_fails_no_read`.
