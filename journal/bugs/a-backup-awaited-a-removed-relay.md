# A restored catalog waited for a relay that had been given up

**Found by.** a review of the guide's procedures, and an independent test of the operator's tools (tools-19).

**How it showed.** After a restore of etcd, all reads failed until `catalog remove-relay` was run again. So they did after any rebuild in which a relay started from a saved member list.

**Cause.** Only the store knew of the removal.

**Fix.** Each relay remembers removals on its disk, and repeats one when a rebuild waits for nobody else. It does not if any reporter has seen that relay return, since it may then have new frames.

**Test.** `a_backup_from_before_a_relay_was_given_up_does_not_wait_for_it` and `a_backup_waits_for_a_relay_that_was_given_up_if_any_other_has_seen_it_return`.
