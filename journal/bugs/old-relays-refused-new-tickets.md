# During an upgrade, old relays refused the tickets of new ones

Reports: none; found while trying to break the fix of access-2.

**How it showed.** A viewer or a camera that had been on an upgraded relay could change to one of the earlier release only as a newcomer: not with an expired token, nor in a locked call.

**Cause.** Tickets gained terms. The earlier release reads two numbers and a seal, and there is no room for more. Two tickets would not do, since the pages that are open during an upgrade keep one.

**Fix.** While a relay hears of an old one, it issues tickets without terms, and it renews every ticket when that begins or ends. An old relay is known by a link without a briefing. The homes link with
every relay that a client may be sent to, and tell the others in their `load`. A mark in the member list would have stayed for ever in a file that nobody rewrites.

**Cost.** Until the last old relay has gone, and for three minutes more, a spare ticket passes a lock, as it does at the old relay anyway. A camera's ticket from then is good for any take for ten minutes.

**Tests.** `relay/tests/cluster/upgrades.rs`. A token's name is now also read once it has expired, which such a ticket needs: `a_token_that_has_expired_still_names_its_viewer`.
