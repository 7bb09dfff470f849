# A region's last relay kept the only copy

**Found by.** An independent test of the core (core-15).

**How it showed.** One of a region's two relays was lost and given up. Nothing was copied, and the loss of the other 46 s later took all frames.

**Cause.** Copies leave a region only if no other member is in it. The member list keeps a relay that has left etcd for minutes, whatever the catalog says.

**Fix.** A member that is listed as gone is no neighbour. The catalog must still have given it up, so an outage alone sends nothing abroad.

**Test.** `a_regions_last_relay_copies_abroad_once_the_other_is_given_up_although_it_is_still_listed`.
