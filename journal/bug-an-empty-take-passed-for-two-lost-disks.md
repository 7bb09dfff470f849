# An empty take passed for two lost disks

Reports: none; found while attacking [the fix for refilled homes](bug-refilled-homes-vouched-for-a-takes-end.md).

**How it showed.** Power failed when a witness had synced a new take's manifest and neither home had. The empty take then failed every read of its call.

**Cause.** A home told others of a take before it had synced it, so "only a witness knows it" could also mean that nothing was wrong.

**Fix.** Until a take has a holder, a home passes on only a manifest that it has synced. It dials the others meanwhile.

**Cost.** Witnesses hear of a take one sync later, which its first frames wait for anyway. Such a take that an earlier release left must still be removed with `recording delete --take`.

**A second way.** If only one home ever had the take, and lost its disk, a witness was left with what it would have had both homes saved frames beyond a cut and then lost theirs. That read must fail, so this one did.

The other home can tell the two apart, if it knows that its own disk never had the take. A relay with a new or restored disk is *behind* until every member has told it all, and a witness now reminds the homes of an open take
without saved frames before it says that. So a home that hears of such a take while it is behind has it second-hand, as before. One that first hears of it when it is not behind has lost nothing of it, and has it first-hand.
It then vouches for the take's end like any home, and ends it after two minutes. Takes that a relay from before owners has had are left out, since such a relay reminds nobody.

That costs one manifest to each home when a witness starts or dials it anew, until the take has ended. The read still fails while the other home is down, or if that is behind too: with a new disk,
or one that [may be a snapshot](bug-a-snapshot-passed-for-the-relays-own-disk.md) because its host has booted. Nobody can then tell the take from one whose frames both homes have lost.

**Not taken.** Telling witnesses only once both homes have the take would hide it altogether while the homes cannot reach each other.

**Tests.** `a_power_cut_before_the_homes_have_synced_a_new_take_fails_no_read`, `an_empty_take_fails_no_read_if_the_only_home_that_had_it_loses_its_disk`, and for what must stay loud
`a_take_that_is_empty_to_its_witnesses_fails_reads_if_both_homes_have_lost_their_disks`, `a_snapshot_from_before_a_take_does_not_pass_for_a_disk_that_never_had_it` and `a_home_with_a_new_disk_is_reminded_of_an_empty_take_before_it_has_caught_up`.
