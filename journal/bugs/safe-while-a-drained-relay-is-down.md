# "Safe" while a restarted relay had not come back

**Found by.** An independent test of the operator's tools (operator-9).

**How it showed.** The only relay of a zone got SIGTERM and stayed away. `status` said safe, so a rolling restart went on, and saving stopped.

**Cause.** A drained relay counted as removed, although SIGTERM is also how a relay is restarted.

**Fix.** A drained relay counts towards the copies and zones that are wanted, until `catalog remove-relay` gives it up. `status` names it.

**Test.** `a_relay_that_has_drained_is_missed_until_it_is_given_up`.

**Cost.** Shrinking a cluster below three relays, or to one zone, needs `catalog remove-relay`.
