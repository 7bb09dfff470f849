# A removed relay recorded where no read looked

Reports: none; left open by the fix of recording-1.

A relay that was off the member list saved a take with one that was on it, beyond a cut. A read on the other side did without that one member, as it may, and missed the take in silence.

There are three ways to get there.

- **It was taken off the list while it ran.** A relay that sees a member go now forgets whom it had caught up with, and asks every member to tell it all again. Until one has, reads fail while that one is silent, also after a restart.
- **It left in order, was forgotten, and was started again out of etcd's reach.** Before a relay tells etcd that it is draining, it writes so in its last known list. Started with such a list, it refuses frames until it is in etcd again.
  So that a whole cluster can still be stopped and started without etcd, it also takes frames while every relay on that list says, at each heartbeat, that it has not seen it leave or has left too. Then nobody can have forgotten it.
- **It was taken off the list by hand, and was started again with its old list.** It cannot know, but its partner can. A home whose partner is not on its list counts no frame of a new take until another member has synced the manifest. Running takes go on.

Keeping every relay that ever drained on the list was the other way. But each would use up the one failure that a read can do without, until an operator deleted it.

**Cost:** if etcd goes down between a relay's orderly stop and its next start, that relay records nothing until etcd is back, and says so. The others had it down as gone and gave it no calls anyway. A cluster that was stopped in order, and starts with neither etcd nor one of its relays,
does not record until either returns. While one relay is down, the removal of another fails `list` and reads of whole calls until the first is back or removed too. Each removal has every relay dial every other once.
[That is narrower after an orderly leave](a-loss-after-a-drain-failed-reads-for-good.md). A new take with a newcomer that its partner has not heard of saves nothing while that partner reaches no other member
(`known_issue_nothing_is_saved_beyond_a_cut_with_a_partner_that_does_not_list_a_relay_yet`). With another in reach it saves (`a_relay_that_has_rejoined_saves_with_a_partner_that_does_not_list_it_yet`).
`hello` has the new optional field `rejoining`, which is answered by the new note `counted`.

**What is left.** Two relays that were both taken off the list by hand can run again with their old lists, and record with each other beyond a cut. To those two, that is in every bit a history in which nobody removed them, and they crashed
while etcd and the rest were out of reach: then they must record. To the members and the reader it is one in which the two never ran again: then the read must succeed
(`known_issue_two_relays_that_were_removed_by_hand_and_record_beyond_a_later_cut_are_not_missed`).

Tests: `a_take_of_a_relay_that_is_removed_while_it_runs_beyond_a_cut_is_missed_aloud`, those of `crates/recorder/tests/recording/leaving.rs`, and with a real etcd `a_relay_that_left_in_order_takes_no_frames_until_it_is_in_etcd_again`.
