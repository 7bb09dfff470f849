# A restored relay caught up with an old member list

Reports: none; found while trying to break the notice of backups.

A relay under etcd starts with its last known list, which may come from the same backup as its recordings. Once those members had told it all, it passed for caught up. It then answered for a relay that had joined
after the backup and was down, and a read missed their take in silence.

For as long as it runs, such a relay now falls behind again whenever its list gains a member. That costs one connection to each newcomer.

Test: `a_restored_relay_has_not_caught_up_by_a_member_list_that_is_as_old_as_its_disk`.
