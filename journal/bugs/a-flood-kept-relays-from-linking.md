# A flood of handshakes kept relays from linking

Reports: none; found while attacking the fix of relay-4.

**How it showed.** While others took a shard's handshakes, a member's link to it was ignored like any stranger's. Running calls need new links whenever a home fails.

**Cause.** The limits knew addresses, but not members.

**Fix.** A handshake from a member's address and shard's port passes the limits, once a Retry has proven that address. Connections to the recorder get no such favour.

**Test.** `a_relay_gets_its_link_while_others_take_every_handshake`.
