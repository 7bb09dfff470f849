# An empty take passed for two lost disks

Reports: none; found while attacking [the fix for refilled homes](refilled-homes-vouched-for-a-takes-end.md).

**How it showed.** Power failed when a witness had synced a new take's manifest and neither home had. The empty take then failed every read of its call.

**Cause.** A home told others of a take before it had synced it, so "only a witness knows it" could also mean that nothing was wrong.

**Fix.** Until a take has a holder, a home passes on only a manifest that it has synced. It dials the others meanwhile.

**Cost.** Witnesses hear of a take one sync later, which its first frames wait for anyway. Such a take that an earlier release left must still be removed with `recording delete --take`.

**What is left.** If only one home ever had the take, and loses its disk, a witness is left with what it would have had both homes saved frames beyond a cut and then lost theirs. That read must fail, so this one does.

**Tried.** The other home may know that its own disk never had the take. So witnesses reminded the homes of each empty take, and one that first heard of it while it was not catching up after a new disk or a boot vouched for its end.
But it knows only that nothing was saved *to it*, and a camera whose second home is down turns to another. With four relays, the witness cut off after it had heard of the first pair, and both disks of the second pair lost,
a read then succeeded with none of 8 s of saved frames. That read used to fail, so this was undone. It had helped only while the other home was up, and had neither a new disk nor a host that had booted.

The two histories differ only in whether a third relay, which the manifest does not name, lost its disk after the take began. Relays keep no record of that. One that they kept would have to be compared by their clocks, and a wrong clock would then hide a loss.

**Not taken.** Telling witnesses only once both homes have the take would hide it altogether while the homes cannot reach each other.

**Tests.** `a_power_cut_before_the_homes_have_synced_a_new_take_fails_no_read`, and `known_issue_an_empty_take_fails_reads_if_the_only_home_that_had_it_loses_its_disk` for what is left. What must stay loud is in
`a_home_that_never_had_a_take_does_not_vouch_for_what_other_homes_have_lost` and `a_take_that_is_empty_to_its_witnesses_fails_reads_if_both_homes_have_lost_their_disks`.
