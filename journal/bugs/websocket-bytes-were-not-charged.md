# Bytes sent by WebSocket were not charged to the egress

Reports: none; from the end of the report on relays.

**How it showed.** By reading: bursts to viewers on WebSockets were not held to `egress-mbps`.

**Cause.** The bucket was charged only for a shard's UDP socket.

**Fix.** What a shard queues for a tunnel counts as sent, with 60 bytes for each frame's headers.

**Test.** `what_goes_through_a_tunnel_counts_as_sent`.
