# The guide's list lacked people for a moment after a change of relay

Reports: none; item 6 of "What broke" in [outside-check.md](../outside-check.md).

**How it showed.** One relay was cut off from the others while the guide's other relay stood still for 0.9 s. The list shrank from five people to two, and grew again.

**Cause.** A relay forgets what the homes said of the room after 1.5 s, and one that is new to the call may not have heard it. Either lists only its own viewers.

**Fix.** The viewer holds back a shorter list for up to 2 s if its relay is partitioned, or has only just welcomed it. The cost: at such a relay a real departure,
and what changes with it, shows that much later.

**Test.** In `crates/relay/tests/cluster/`: `a_guide_who_passes_through_a_relay_that_is_cut_off_loses_nobody_from_the_list`; and
`the_list_follows_who_leaves_at_the_last_relay_of_a_call_without_a_camera` for the other side.
