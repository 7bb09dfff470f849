# Collected tickets displaced viewers who were watching

Reports: none; found while trying to break [the room that standbys hold](hoarded-tickets-took-the-room-for-a-failover.md), which caused it.

**How it showed.** With a shared link and no relay at fault, a stranger froze a viewer who had been watching for many seconds: for 0.9 s one that had changed relay, and for good one that had been admitted beside paused feeds.

**Cause.** Idle standbys can keep a relay from giving claims, so an honest viewer only borrowed its room. Three things then took that away.
A standby displaced borrowers on its own word that its edge had failed, before that was refuted. A true takeover was refuted when the edge came back, however much later.
And a feed that had stopped kept its claim, while admission gave its room to a newcomer.

**Fix.** A crowded relay with borrowers pings the edges of its standbys all the time, and a standby displaces a borrower only once its edge has been silent for 150 ms (`relay/src/claim.rs`).
Only an answer within 2 s refutes a takeover. The claims of stopped feeds count as committed egress.

**Cost.** Such a relay sends each of those edges ten pings a second from each shard. A viewer's room goes to a newcomer half a second later.
A viewer whose edge answers relays but not viewers got no room at a relay that collected tickets had filled, until [edges vouched for their viewers](collected-tickets-took-the-room-for-a-second-failover.md).

**What is left.** A viewer that comes back from an outage of its own to a crowded relay has no claim, and only borrows. It can be displaced by paused feeds, or by standbys whose edge is dead or draining.

**Tests.** In `relay/tests/cluster/hoards.rs`: `collected_tickets_that_take_over_do_not_displace_a_viewer_who_has_moved` and `no_newcomer_is_admitted_to_room_that_paused_feeds_can_take_back`.
