# A relay that had left could record again unseen

Reports: none; found by a developer while reviewing [the fix for losses after a drain](a-loss-after-a-drain-failed-reads-for-good.md). No run showed them.

The others take `has_left` to mean that a relay has saved nothing since. If it has, and its partner is down when it is forgotten, a read misses their take in silence. There were three ways.

- **It could not write its last known list,** or a power cut undid the renaming of that. Only that list bars it from recording at its next start. Now it says `has_left` only if the list was written, and syncs the folder too.
- **It came back and left again** between two of another relay's ticks, or while that missed changes in etcd. The recorder saw no change, and went on counting whom it had heard after the first leave. Now it is told at once when `has_left` ends.
- **A member's old word let it record.** Out of etcd's reach it needs `counted` from every member at each heartbeat. Beyond 32 idle peers some are parked, and any that had *ever* said so then counted. Now only a word that held when the peer was parked does.

**Cost:** one more sync when the member list changes.

Tests: `a_relay_that_cannot_note_that_it_has_drained_does_not_say_that_it_records_no_more` with a real etcd, `a_relay_hears_that_another_may_have_been_back_though_that_has_left_again_by_the_next_tick`,
`a_member_that_has_stopped_counting_a_relay_bars_it_also_while_their_connection_is_parked`. None cuts the power under the renaming.
