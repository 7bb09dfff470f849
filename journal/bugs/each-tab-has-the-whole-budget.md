# Each tab of one viewer had the whole budget

**Found by.** An independent test of a whole cluster's record (record-5).

**How it showed.** A viewer with a budget of 1 Mbit/s and three tabs was sent 2.7.

**Cause.** Each connection's feed had the budget to itself.

**Fix.** Shards report how many of a seat's feeds have a budget. Once several have had it for two seconds, the first home tells each how many they are. A failover's two feeds overlap for less than that. Replays of one named viewer share its budget within a shard.

**What is left.** Replays have no home, so those on different shards do not know of each other. Nor do windows on two sides of a partition.

**Test.** `a_viewers_windows_share_its_budget_and_the_last_has_all_of_it` in `relay/tests/cluster/budgets.rs`.
