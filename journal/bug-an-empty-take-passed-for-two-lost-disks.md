# An empty take passed for two lost disks

Reports: none; found while attacking [the fix for refilled homes](bug-refilled-homes-vouched-for-a-takes-end.md).

**How it showed.** Power failed when a witness had synced a new take's manifest and neither home had. The empty take then failed every read of its call.

**Cause.** A home told others of a take before it had synced it, so "only a witness knows it" could also mean that nothing was wrong.

**Fix.** Until a take has a holder, a home passes on only a manifest that it has synced. It dials the others meanwhile.

**Cost.** Witnesses hear of a take one sync later, which its first frames wait for anyway. Such a take that an earlier release left must still be removed with `recording delete --take`.

**What is left.** If only one home ever had the take, and loses its disk, a witness is left with what it would have had both homes saved frames beyond a cut and then lost theirs. That read must fail, so this one does:
`known_issue_an_empty_take_fails_reads_if_the_only_home_that_had_it_loses_its_disk`. Telling witnesses only once both homes have the take would narrow that, and is not tried.

**Test.** `a_power_cut_before_the_homes_have_synced_a_new_take_fails_no_read`.
