# A restored catalog waited for a relay that had been given up

**Found by.** a review of the guide's procedures, and an independent test of the operator's tools (tools-19).

**How it showed.** After a restore of etcd, all reads failed until `catalog remove-relay` was run again. So they did after any rebuild in which a relay started from a saved member list.

**Cause.** Only the store knew of the removal.

**Fix.** It is open: one was tried, and undone. Each relay repeated a removal that it remembered, once a rebuild waited for nobody else and no reporter had seen that relay return. A test of that fix (fixes-31) brought two relays back while all who remembered their removal were down, and had them record. After a restore the others gave them up again, listed nothing and called that safe. A read that fails and names its remedy is the lesser fault.

Repeating the removal of just one relay was weighed too, since one disk hides no frame. It was not built: that relay may have returned and recorded with a new one, which only it knows of.

**Test.** `known_issue_a_backup_from_before_a_relay_was_given_up_waits_for_it` and `a_backup_waits_for_a_relay_that_was_given_up_if_any_other_has_seen_it_return`.
