# Many addresses took every handshake

Reports: none; found while attacking the fix of relay-4.

**How it showed.** About 32 addresses that each began 44 handshakes a second, or left 64 unfinished, kept newcomers, cameras and standbys waiting.

**Cause.** There were two classes of source, and 32 addresses could fill the better one.

**Fix.** While there are too many, sources go first by how few proven handshakes they have had in about the last 10 s, so there is no class to fill. Those of an address that has shown a token or a ticket to
any shard or the recorder of this relay count for a 32nd. And the fewer unfinished handshakes are left, the fewer one source may hold.

A flood from over ten thousand addresses looks like a tour's rush. A newcomer then has the same chance as each of them, and acquaintances still go first.

**Cost.** 400 KB for each shard, and 512 KB for the relay.

**Tests.** `many_flooding_addresses_leave_handshakes_for_newcomers`, `a_tours_rush_gets_through_a_flood_that_stays_under_any_limit_for_one_address`, `an_office_that_has_shown_a_token_fails_over_through_a_flood`,
`a_camera_that_has_shown_a_token_gets_through_a_flood_from_any_number_of_addresses`, `many_sources_that_never_finish_leave_room_for_a_newcomer`.
