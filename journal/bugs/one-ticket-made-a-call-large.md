# One ticket made a call too large to list anyone

Reports: none; found while trying to break the fix of access-3.

**How it showed.** A viewer watched on two connections at each of 24 shards. The guide was told of an audience of 48, and the list lost everyone who only watched, that viewer included.

**Cause.** The audience counted connections, and a call with over 40 lists only those who speak.

**Fix.** Each account of the room names up to 40 of its watchers, and one that two accounts name counts once. So it takes 41 tickets to make a call large.

**Cost.** Up to 650 bytes more in a `room_state` between relays.

**Test.** `one_ticket_on_many_connections_does_not_make_the_call_too_large_to_list_its_bearer` in `relay/tests/cluster/returns.rs`.
