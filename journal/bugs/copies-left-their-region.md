# Recordings were copied out of their region

**Found by.** An independent test of the core (core-2).

**How it showed.** Ten minutes after the other relays of a region had stopped, the last one copied its recordings to another region.

**Cause.** The member list forgets a relay after 60 leases, so the survivor took itself for the only relay of its region.

**Fix.** It does so only once the catalog expects no other there, which takes `remove-relay`.

**Test.** `copies_leave_their_region_only_once_its_other_relays_are_given_up`.

**Cost.** The only relay of a region makes no copies elsewhere until it has reached the catalog once.
