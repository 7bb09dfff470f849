# A removed viewer kept watching, and a removed guide was obeyed

Reports: access-4.

**How it showed.** By showing its ticket at each shard in turn, a removed viewer got 599 of 603 frames. A removed guide removed the other guide.

**Cause.** A shard with no viewer of the call took its own empty room for the truth, until the home's periodic account came.

**Fix.** The decisions are the first thing on every link and the first thing that a shard is told, and new ones are flooded at once (`relay/src/router/briefing.rs`).
With the last comes the call's clock. Until it has that, a shard welcomes a ticket but feeds, renews and passes on nothing, and holds a guide's requests. It then checks each ticket.

**Cost.** One more message each way on a new link, and no round trip.

**Tests.** `no_shard_feeds_renews_or_obeys_a_removed_guide_that_has_kept_its_ticket` and `a_relay_that_had_not_heard_of_the_call_obeys_its_guide_once_it_has`, in `relay/tests/cluster/decisions.rs`.
