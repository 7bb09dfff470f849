# One call's snapshots stalled a shard

Reports: none; found while attacking the fix of relay-9.

**How it showed.** A camera sent 256 tiles with chains of 500 units, and 24 of its viewers asked for snapshots, each within its limit on messages.
A viewer of another call heard nothing from that shard for 2.5 s.

**Cause.** Each request walked and copied up to 400,000 units at once, which took 25 ms. The only limit was on a connection's messages.

**Fix.** A call's requests on a shard take turns, one for each connection, and are charged for the units that they look at: a million a second, after 200,000.
None is refused. Broken chains are no longer copied. When hundreds of viewers of one shard ask at once, the last may wait a few seconds, and gets a later frame.

**Test.** `a_flood_of_dear_snapshots_takes_bounded_work_and_each_viewer_has_its_turn`.
