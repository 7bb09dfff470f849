# Long chains kept a core busy

Reports: none; found while attacking the fix of relay-9.

**How it showed.** Each pull and each burst of one-byte units had a limit, but they could be repeated. Thirty pulls in 60 ms walked three million units, and forty viewers that kept starting afresh took half a core.

**Cause.** Every limit over time was on bytes or messages.

**Fix.** The cache counts steps along chains, and a run that is sent counts as 100, and a tile that is planned for as 60. A viewer has 1% of a core, or 0.2% while the shard is short of CPU, and its call 10% more on each shard
([`work.rs`](../../crates/relay/src/work.rs)). Beyond both it is sent the base alone, and gains nothing by connecting anew. A router starts tiles on trunks for 200,000 steps a second, after a million, and
hands its cache to shards from the same allowance. Further tiles start later; the base never waits. While other calls are short of the core, a call sends 300,000 units a second on all its trunks, and further edges get its base alone.

With real processes, and before planning was counted, 24 such viewers still took 20 to 50% of a core that nobody else needs, and another call's longest silence was about 200 ms. With 150 it was 315 ms.

**Cost.** After a failover of a take with 256 tiles and the longest chains, only about eight edges get tiles at once, and then one or two a second.

**Tests.** `viewers_that_keep_starting_afresh_leave_a_busy_core_to_other_calls`, `pulls_that_keep_starting_afresh_take_a_bounded_share_of_the_core_and_are_served_in_the_end`,
`a_shard_is_given_the_cached_tiles_only_once_the_call_can_afford_that`, `planning_counts_as_work_even_if_no_tile_is_sent`,
`tiny_units_go_to_fewer_relays_only_while_other_calls_are_short_of_the_core`.
