# A camera was offered only dead homes

Found by an independent test of the live core (live-11).

**How it showed.** A zone of nine relays died and four were left. Two of twelve calls stayed on one home and saved nothing, and the next failure ended a picture.

**Cause.** Every relay named the same best eight members, dead or alive, and only one of them had to be in another zone.

**Fix.** Three of the candidates outlive any one zone, if there are so many. A home also passes over the relays that it misses, and sends the new list, so that the search goes on down the ranking (`router/source.rs`).
The order is still that of the ranking, so a cluster of eight or fewer offers what it did before.

**Test.** `a_camera_finds_two_homes_when_the_zone_of_its_nine_best_relays_dies` and `a_camera_whose_other_candidates_are_all_dead_is_offered_the_next`, in `crates/relay/tests/cluster/stale_lists.rs`.
