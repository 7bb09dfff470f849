# One address held every handshake

Reports: relay-4.

**How it showed.** Handshakes that were never finished kept all newcomers out, until 42 s after the last packet.

**Cause.** A closed connection lasted three probe timeouts, which the peer can stretch to 49 s, and counted as unfinished all that time.
One source could hold all 4,096.

**Fix.** A closed connection is forgotten after 0.5 s. A peer that missed its end gets a stateless reset instead. Once half the handshakes
are taken, a proven address may hold 64. Unproven ones are not held against an address, since anyone can forge them.
Three addresses could also take the whole rate of handshakes, so [sources take turns](many-addresses-took-every-handshake.md).

**Tests.** `a_peer_that_seems_far_away_cannot_make_its_closed_connection_last`, `a_few_sources_that_never_finish_leave_room_for_an_office`,
`a_few_flooding_sources_leave_room_for_others`.
