# Long chains stalled a shard

Reports: relay-9.

**How it showed.** After 7 MB of one-byte units, each pull by another relay stopped the ingest's shard for 6 s.

**Cause.** The whole chain of each recent frame of each track was collected anew. Nothing held a chain to its declared length, or limited a camera's count of units.

**Fix.** Each walk stops where it meets an earlier one. A chain of more units than its take allows counts as broken. A pull begins with about
100,000 units at most, and further tracks start at their next keyframes. Beyond 100,000 units of tiles a second, a camera's are recorded but not passed on.

**Tests.** `a_pull_of_endless_chains_takes_bounded_work`, `a_pull_of_the_longest_honest_chains_brings_them_all`,
`a_flood_of_tiny_units_is_cut_to_what_the_largest_take_needs`.
