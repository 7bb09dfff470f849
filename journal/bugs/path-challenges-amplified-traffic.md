# Path challenges amplified traffic

Reports: relay-5.

**How it showed.** Small packets in a victim's name drew twenty times their size to it.

**Cause.** Each moved the connection, and drew a challenge of 1,200 bytes. quinn's account starts afresh on each path, and allows a whole packet on any credit.

**Fix.** A connection has one account for all that goes to unproven addresses, challenges and responses alike. Each byte from the peer earns two, up
to eight packets, so an honest move is still challenged at once. Limiting the rate of moves was not enough: a slow attacker on many
connections keeps the ratio. With `transport.fast_path=false` quinn does not say when a path is proven, so that is inferred from its
sending beyond its own limit, and a move may lose a few more packets.

**Tests.** `packets_in_a_victims_name_draw_less_than_three_times_their_size_to_it`, `a_quiet_client_that_moves_again_and_again_is_followed`.
