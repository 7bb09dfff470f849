# Viewers of long chains stalled a shard

Reports: none; found while attacking the fix of relay-9.

**How it showed.** A camera sent 256 tiles with long chains of one-byte units, and 24 of its viewers kept starting afresh, each within its limits.
A viewer of another call heard nothing from that shard for 600 to 1,000 ms.

**Cause.** A burst's room is counted in bytes, so it had room for tens of thousands of such units. And for each unit, the scheduler walked the rest of its chain again.

**Fix.** It walks a chain once, and a burst takes no more tiles after 4,096 runs. What they cost over time has [a limit of its own](long-chains-kept-a-core-busy.md).

**Test.** `long_chains_of_tiny_units_are_sent_a_bounded_number_at_a_time` shows the limit. The single walk changes nothing that is sent, and has no test of its own.
