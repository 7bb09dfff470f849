# Tickets that came later displaced a viewer who was watching

Reports: none; found while trying to break [the ages of seats](collected-tickets-took-the-room-for-a-second-failover.md), which caused it.

**How it showed.** With no failure at all, a stranger with a shared link moved its feeds to a viewer's edge, and the viewer was stopped: for up to 1.1 s if the cluster had moved it there,
and until the run ended if it had come while the stranger posed as standbys.

**Cause.** Seats that an edge vouches for displace younger ones, and an honest viewer could be made young in three ways.
- One that migrated, or took over at a relay that had asked for no seats, began again at zero. A stranger causes a migration by filling the viewer's edge.
- A feed without a claim had no age at all, and posers can keep every newcomer from a claim.
- Any answer to a ping disowned all the standbys of that edge, though the ping had not asked for their seats.

And by reasoning, a seat could be copied: a feed that paused just to be vouched for kept the seat at once, before the edge could take its word back.

**Fix.** A full relay asks the edge that a viewer has `switched` from. Every feed ranks by its age, and its edge vouches for it after 2 s even without a claim.
A standby is disowned only if its edge still answers 0.8 s into the asking. A seat is kept only a second after the edge's word (`relay/src/claim.rs`, `seat.rs`).
Vouching for every feed at once let posers displace each other without end, which kept a relay at up to 110% of its egress, so that was undone.

**Cost.** A ping and its answer for each move to a full relay. Posers keep a claim for 0.8 s longer. After a burst of posers a relay carried up to 50 bases of 45 a second later, where it had been 48.

**Tests.** In `relay/tests/cluster/seats.rs`: `a_viewer_whom_the_cluster_has_moved_is_not_displaced_by_tickets_that_came_after_it`, `a_newcomer_who_is_kept_from_a_claim_is_not_displaced_by_tickets_that_came_after_it`,
`standbys_are_not_disowned_because_their_edge_has_answered_another_question` and `posers_that_their_edge_has_disowned_displace_nobody_when_it_dies`. The copy has a unit test in `seat.rs`.
