# Strangers' messages froze a shard

Reports: relay-3.

**How it showed.** 2,000 WebSockets, each with four frames of nested JSON, froze a shard's viewers for 3 s.

**Cause.** The shard parsed every frame, even of tunnels that it had refused, and ran all waiting commands in one turn. Parsing costs
by the value, and 16 KiB hold 8,000 of them. QUIC offered the same to a stranger, and 1 MiB at a time to a camera.

**Fix.** Nothing is read from a closed tunnel, nor a datagram from a stranger's. On both transports a stranger's or a viewer's message is
refused unparsed if it could have over 320 values, and a camera's if it is over 64 KiB. Commands get 20 ms of a turn, or as long as reading took.

**Tests.** `what_is_dear_to_parse_is_not_read_from_a_strangers_tunnel`, `a_stranger_cannot_start_with_a_message_that_is_dear_to_parse`,
`a_camera_cannot_send_more_than_a_catalog_needs`, `a_flood_of_slow_commands_is_spread_over_many_ticks`.
