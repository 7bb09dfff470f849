# A replaced link got in at a relay whose partition had just ended

**Found by.** An independent test of who is let in (doors-1).

**How it showed.** A link was replaced while one relay was cut off. A stranger who opened the old link there was admitted when the partition ended, by a home that had known of the replacement for seconds, and stayed.

**Cause.** Only the relay that was dialled looked at the token. Its links to the homes came back sooner than its copy of the calls caught up. The edge then let the replaced link pass, since its seat was held.

**Fix.** A request for a seat carries the token, and the home refuses one that it knows to be revoked or replaced. In a rush, relays admit newcomers by themselves from blocks. So a relay gets blocks only if it knows of as many withdrawn tokens as the first home.
A digest would have been shorter, but the key file withdraws tokens by their text and a revoked name is in the claims. Refusing all requests from a relay that is behind would have shut out the new link too, for as long as that relay lacks the catalog.

**Cost.** The token's bytes in each `assign`, and one more check of its signature at the home. In a rush, a relay that is behind passes each newcomer to a home.

**Tests.** Those on a relay that has yet to hear of a replaced link, in `relay/tests/cluster/locks.rs` and `rushes.rs`.
