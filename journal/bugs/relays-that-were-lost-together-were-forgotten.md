# Relays that were lost together were forgotten

Reports: found by a tester of the core and by a tester of the operator's tools, on real processes.

With etcd, four histories left a relay with a wrong member list.

- All relays lost power for longer than a lease. One with a new disk was back first, or new ones were added. `list` said "No recordings." and exited 0, and a `fetch` gave 59 of 147 saved frames.
- Two of three were lost, and one of them got a new disk within five minutes. It never heard of the other, and from then on answered for it, without the take that only those two had.
- Two lost relays were forgotten ten minutes after the rest had moved to another etcd, or had restarted while etcd lost its data.
- The other way round, and aloud: a relay from a backup, or one that had only been down, brought a removed relay back as lost.

**Cause.** A member's record ends with its lease, and only a running relay that knew it wrote it back, after 10 s or five minutes. So a missing record could mean that its relay was lost, had left, or had been removed, and each relay guessed from its own last list.
In that list it took a lost relay for one that had drained.

**Fix.** The *roll*, `/CLUSTER/members/roll/ID`, has no lease, and is written in one transaction with each record (`etcd/roll.rs`). It says what a missing record means:

| On the roll | A relay without a record |
|---|---|
| The member itself | Is lost, even to a relay that never knew it |
| `kept`, with a record that has no lease | Was deleted by an operator, so `etcdctl del` of the record is still all that it takes |
| `drained` | Has left in order |

A relay believes the last two only if it has seen no later record, since etcd may be from a snapshot ([at first, only until it restarted](an-old-entry-on-the-roll-was-believed.md)). Relays put the missing members that they know on a roll that lacks them, and a last known list keeps who was lost.
A new disk that hears of a member only once that is lost is behind again. The roll is below the records' prefix, so it needs no new right in etcd, and earlier releases ignore it.

**Cost.** One more key for each relay that has ever joined. If most relays are lost, a newcomer now counts them as working for five minutes, as a survivor always did, and their records can be deleted only after that.
A relay that was killed in its drain counts as lost if another joins, or returns without having seen that drain, in the next ten minutes.

If etcd's data and every last known list are lost at once, nothing is left that knew of the members: that is a new cluster, until one of them returns. Nor does an empty etcd know of a removal, so an old list then still brings the relay back, aloud.

Tests: with a real etcd `relays_that_were_all_lost_at_once_are_missed_by_one_that_joins_later`, `lost_relays_are_put_on_the_roll_of_an_etcd_that_has_lost_its_data` and `a_relay_that_was_down_does_not_undo_the_deletion_of_a_lost_one`;
the last four of `crates/membership/src/etcd/tests.rs`; and `a_new_disk_does_not_answer_for_a_member_that_it_hears_of_only_once_that_is_lost`.
