# An idle connection to a recorder outlived its token and its key

Reports: access-9.

**How it showed.** With a token that was expired, revoked and of a removed key, an old connection read and deleted a later recording.

**Cause.** A connection remembered the right that it had once proved, for ever.

**Fix.** `list` and `delete` check the token each time. A read outlasts the token's expiry only for takes that existed when it was last seen to be good. Twice a second the
recorder closes connections whose token is revoked or has no key, and so does a router with its links. A relay shows a new token on its links when another key begins to sign.

**Cost.** When an old key is removed, recorders dial each other again, and cameras their recorders.

**Tests.** `recorder/tests/recording/rights.rs`, and `replacing_a_key_interrupts_nobody_...` in `relay/tests/cluster/tickets.rs`.
