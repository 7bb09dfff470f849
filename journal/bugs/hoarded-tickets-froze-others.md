# Tickets that were collected and then used at once froze another call

Reports: relay-11.

**How it showed.** One link's bearer collected 500 tickets, and started 2,162 feeds on two relays of 50 Mbit/s. The viewers of another call froze for up to a second.

**Cause.** Admission keeps room for 1.5 s, but a ticket is good for ten minutes, twice on every shard, and nothing counted feeds as they started.

**Fix.** A shard starts a feed only while the relay's bases stay within `takeover_share` of its egress (`relay/src/headroom.rs`), which admitted viewers do not reach with one relay lost.
If several shards overshoot together, they stop the feeds of the last 500 ms. Such a viewer is not refused, since it would lose its ticket: it is answered as a standby is, and tries on.
A call that takes less than a tenth of a shard's share is never held back. A short first ticket would not have helped, since one idle connection turns it into a long one.

**Cost.** When more relays are lost than admission allows for, the last viewers to fail over get no picture, where all used to freeze.
The bearer of a shared link can still fill a relay's bases, [but not keep its standbys out](hoarded-tickets-took-the-room-for-a-failover.md).

**Test.** `tickets_that_were_collected_one_by_one_start_no_more_feeds_than_a_relay_can_carry`, in `relay/tests/cluster/tickets.rs`.
