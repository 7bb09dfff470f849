# A deletion succeeded with its tombstone on one disk

**Found by.** An independent test of the recording core (saved-19).

**How it showed.** The take came back after that disk was lost with the catalog.

**Cause.** The disks that were needed were counted from the member list, which forgets a relay that has long been down.

**Fix.** The take's listed holders count too.

**Test.** `a_deletion_needs_two_disks_although_a_holder_is_no_longer_a_member`.
