# A camera's ticket outlived the revocation of its token, and its key

Reports: access-6.

**How it showed.** The thief of a `publish` token kept a ticket alive through a revocation and a change of keys, declared a later take, and so threw the real camera out.

**Cause.** Shards and recorders took the ticket alone, for any take, and sealed it anew on sight.

**Fix.** A camera gets a ticket only for the take that it has declared, and a new take needs a good token. A revoked token is refused whatever its ticket, and its open
connections are closed within a second. A connection whose only proof is a key that was removed while it still signed is closed too, a viewer's or a relay's as well.

**Cost.** Revoking a camera's token now ends its take.

**Tests.** In `relay/tests/cluster/tickets.rs`: `revoking_a_cameras_token_...`, `a_cameras_ticket_is_good_for_its_own_take_and_begins_no_other` and `removing_a_leaked_key_at_once_...`.
For the recorder, `a_cameras_ticket_saves_only_its_own_take_and_not_once_its_token_is_revoked` in `recorder/tests/recording/rights.rs`.
