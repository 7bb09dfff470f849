# A loss after a drain failed reads for good

Reports: none; caused by [the fix for removed relays](bug-a-removed-relay-recorded-where-no-read-looked.md).

A relay that has drained is forgotten after ten minutes. If another was lost in those minutes, `list` and reads of whole calls failed from then on, until that one returned or was deleted.
With five real relays and etcd, a loss 10 s after the drain was enough. Before that fix those reads succeeded. Rolling restarts were not affected.

A removal counted only once every member had been heard since, and the lost one could not be. But it is enough to have heard it since the drained relay last took a frame.

So a relay now stops taking frames at the end of its drain, and then says `has_left` in its record in etcd. Every other asks all members to tell it all at once, and goes on believing them meanwhile. When the relay is forgotten, only those that have not been heard since
are doubted. A relay that starts, or has missed changes in etcd, believes no `has_left` that etcd no longer has, since that relay may have been back.

**Cost:** each orderly stop has every relay dial every other once.

Reads still fail, aloud, if a relay is down when another is taken off a *static* list, or was down before the other had drained, or if a relay that answers has restarted between the drain and the removal. Nothing then shows that the two have not recorded with each other beyond a cut.
Take the lost one off the list too. And while the drained relay is still listed it counts as one that is down, as it always has.
The three cases are `known_issue_reads_fail_if_a_static_list_is_cut_short_while_a_relay_is_down`, `known_issue_reads_fail_if_a_relay_was_down_before_another_drained`,
and `known_issue_reads_fail_if_one_relay_restarts_and_another_is_lost_before_a_drained_one_is_forgotten`.

Tests: `a_relay_that_is_lost_after_another_has_left_in_order_fails_no_read_once_that_is_forgotten`, `what_a_draining_relay_saved_beyond_a_cut_is_missed_aloud_once_it_is_forgotten`,
`that_a_member_has_left_is_believed_only_while_no_change_has_been_missed`, and with a real etcd `a_relay_that_has_drained_says_in_etcd_that_it_records_no_more`.
