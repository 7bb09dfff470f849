# A loss after a drain failed reads for good

Reports: none; caused by [the fix for removed relays](a-removed-relay-recorded-where-no-read-looked.md).

A relay that has drained is forgotten after ten minutes. If another was lost in those minutes, `list` and reads of whole calls failed from then on, until that one returned or was deleted.
With five real relays and etcd, a loss 10 s after the drain was enough. Before that fix those reads succeeded. Rolling restarts were not affected.

A removal counted only once every member had been heard since, and the lost one could not be. But it is enough to have heard it since the drained relay last took a frame.

So a relay now stops taking frames at the end of its drain, and then says `has_left` in its record in etcd. Every other asks all members to tell it all at once, and goes on believing them meanwhile. When the relay is forgotten, only those that have not been heard since
are doubted. A relay that starts, or has missed changes in etcd, believes no `has_left` that etcd no longer has, since that relay may have been back.

That record stays in etcd for the ten minutes, under a lease of its own, unless the relay rejoins. So one that saw it leave and then crashes believes it again, and hears the others anew.
One that did not see it leave does not, nor one that has left in order itself: either may have let it [record without etcd](a-removed-relay-recorded-where-no-read-looked.md).

**Cost:** each orderly stop has every relay dial every other once, and leaves a record in etcd for ten minutes. Relays of earlier releases list it as gone for that much longer.

Reads still fail, aloud, if a relay is down when another is taken off a *static* list, or was down before the other had drained, or if between the drain and the removal a relay that answers was restarted in order, or crashed after the loss. Nothing then shows that the two have not recorded with each other beyond a cut.
Take the lost one off the list too. And while the drained relay is still listed it counts as one that is down, as it always has.
The three cases are `known_issue_reads_fail_if_a_static_list_is_cut_short_while_a_relay_is_down`, `known_issue_reads_fail_if_a_relay_was_down_before_another_drained`,
and `known_issue_reads_fail_if_one_relay_restarts_and_another_is_lost_before_a_drained_one_is_forgotten`.

No rule for the members or the reader can mend the first two. In each there is a second history, in which the lost relay was only cut off, with a camera and the removed one, and saved a take with that.
The rest have heard just the same in both, and in the second the read must fail. Two such rules were tried:

| Rule | The known issues | But a take is missed in silence in |
|---|---|---|
| A removal changes nothing | All three pass | `what_a_draining_relay_saved_beyond_a_cut_is_missed_aloud_once_it_is_forgotten` |
| After `has_left`, having heard a member at any time is enough | All three still fail | `having_heard_a_member_before_a_drain_does_not_answer_for_what_it_saved_with_the_drained_relay` |

Only the leaving relay knows better, if it drains. It could say that two other members have all that it ever had. That was not tried: a mistake in it would turn a read that fails aloud into a wrong one.
Nor was keeping on disk who was heard after a drain, for the third case.

Tests: `a_relay_that_is_lost_after_another_has_left_in_order_fails_no_read_once_that_is_forgotten`, `what_a_draining_relay_saved_beyond_a_cut_is_missed_aloud_once_it_is_forgotten`,
`that_a_member_has_left_is_believed_only_while_no_change_has_been_missed`, `a_relay_that_is_about_to_say_that_it_has_left_takes_no_frames`, `a_relay_that_has_left_too_does_not_believe_that_another_has_recorded_nothing_since`,
and with a real etcd `a_relay_that_has_drained_says_in_etcd_that_it_records_no_more` and `a_relay_that_restarts_learns_from_etcd_that_one_which_had_left_has_not_been_back`.
