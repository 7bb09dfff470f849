# A move within a zone left a viewer with both relays there

**Found by.** [Tracing freezes at a zone's failure](../lossy-paths.md#freezes-that-were-traced-and-not-mended).

**How it showed.** A viewer that had just been moved to another edge froze for up to 2.4 s when that zone died.

**Cause.** It kept its old edge as its standby, and gave up the one in another zone. It does not know relays' zones.

**Fix.** The edge that asks for the move marks the new one `same_zone`, and the viewer then keeps its standby. A move into the standby's zone still keeps the old edge.

**Test.** `a_viewer_that_is_moved_within_a_zone_keeps_a_standby_in_another`.
