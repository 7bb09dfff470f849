# A copy of an SRT handshake was admitted while the catalog was down or lost

**Found by.** An independent test of the fixes (fixes-33), and a second reading of [what we took to have no fix](../what-access-cannot-know.md).

**How it showed.** A handshake that was overheard during an outage of etcd, or before its loss, was admitted at another ingest.

**Cause.** Only the catalog kept the digests.

**Fix.** An ingest also tells up to eight relays, which keep the digests in memory, and it refuses a handshake that any of them has seen.

The reader proposed that each take carry the digest to its homes. But by then the copy has been admitted and spooled, and in a pool it has replaced the camera's connection at its tiler. The homes also change.

The fault remains for an ingest that reaches no witness or has no catalog, and after the catalog is lost and all those relays have restarted.

**Test.** `a_copied_srt_handshake_is_refused_at_another_ingest_while_the_catalog_is_down`. The rest is `known_issue_an_overheard_handshake_admits_nobody_while_the_catalog_and_the_relays_are_silent`.

**Cost.** Up to eight requests for each encrypted connection, which waits for up to a second if a relay is silent, and up to 6 MB at a relay.
