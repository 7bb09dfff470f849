# A new home waited twice for the briefing of a dead relay

Reports: none; found while running new trials after the fix of access-4, which caused it.

**How it showed.** In trial 5151000069 the picture came back 870 ms after the camera did, in 9 of 16 harmless variations. Both homes had the base, and fed nobody.

**Cause.** No relay in reach knew the guides' decisions, so each home waited 500 ms for every silent relay that it sought. But a relay seeks fewer as it becomes a home, and more again
as it finds those silent. So it hung up on a relay that it had long been waiting for, dialled it again, and began that wait anew.

**Fix.** Until it has been briefed, a relay goes on seeking every member that it has begun to (`router/upkeep.rs`). Each still gets its whole 500 ms. The trial passes in all 16 variations.

**Cost.** A link or two stay open for that long. The one wait remains, when no living relay has heard of the call.

**Tests.** `a_new_home_waits_only_once_for_the_briefings_of_relays_that_are_dead` in `crates/relay/tests/cluster/decisions.rs`: 530 to 630 ms, where it took 820. The trial is pinned too.
