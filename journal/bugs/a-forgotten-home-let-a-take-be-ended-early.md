# A forgotten home let a take be ended early

Reports: found by a developer while [making drains hand their takes over](drained-relays-took-their-recordings-with-them.md).

**How it showed.** A camera changed homes beyond a cut, saved 8 s there and died. Both new homes drained in turn. The first handed all to the second and left in order, and the second stayed listed as lost.
Once the first was forgotten, a read ended the take at the cut and called it whole.

So it did if both were lost, and only one had been deleted.

**Cause.** The old homes end an abandoned take unless two relays that its camera may have turned to are out of reach, and one that is no longer listed is not counted.
A reader doubts such an end only if two members are left that could have saved the rest. It did not count the removed one either.

**Fix.** One silent member is enough for that doubt if a home has not heard it since another was removed or lost its disk (`may_have_gone_on`, by the `unheard_disks` that homes gave already).

**Tried.** Having the homes keep the take open meanwhile cured it too. But a take whose home waits for a second lost disk was then never archived to its end, which failed `a_doubt_that_comes_after_a_take_was_archived_outlasts_its_homes`.

**Cost.** While that member is silent and nobody answers for it, takes of those homes that relays have ended need `--partial`, older ones too. They did already in a cluster where any other relay answers.

**Tests.** `a_take_fails_aloud_if_both_homes_beyond_a_cut_drain_in_turn`, which was a known issue, `a_take_fails_aloud_while_only_one_of_two_lost_homes_beyond_a_cut_has_been_deleted`
and `every_frame_is_found_once_the_second_of_those_homes_is_back`.
