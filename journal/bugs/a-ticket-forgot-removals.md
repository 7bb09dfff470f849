# A ticket forgot removals

Found by an independent test of the known issues (known-24).

**How it showed.** With only the camera's ticket left, the first of 200 removed viewers watched again.

**Cause.** A ticket has room for 180 rulings.

**Fix.** A ticket that cannot list all removals lists 80 rulings, and has a Bloom filter of the other removals. Relays use that only while they lack those. Having everyone knock instead would have put out all honest viewers.

**Test.** `a_cameras_ticket_keeps_more_removals_than_it_can_list`, in `crates/relay/tests/cluster/orders.rs`.

**Cost.** After such a loss, by calculation, the filter also takes one other seat in 200 for removed if it has 1,000, and one in seven if it has 4,000.
