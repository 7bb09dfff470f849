# An older take hid the loss of one in the archive

**Found by.** A reading of the code, and then two tests of the real catalog.

**How it showed.** The archive lost a retired take, and the catalog was lost. Reads succeeded without that take in two cases: an older take of its group had not been retired, or a change had brought its own record back under the audit.

**Cause.** The tally knew its takes only by their highest number and latest date, so the older one passed for the lost one. And each count began afresh from the retired records, so it dropped a take that disks had already forgotten.

**Fix.** The tally names the takes within those bounds that it has not counted, by their hashes. A counted take stays counted while only the archive has it.
Counting the older takes too would need no list, but they can vanish with their disks or be heard again, and reads would then fail for nothing.

**Cost.** Up to 40 kB more in the tally, and usually nothing. Earlier tallies get their list at the next count.

**Test.** `an_older_take_that_is_not_retired_does_not_make_up_for_one_that_the_archive_has_lost`, `a_counted_take_stays_counted_while_a_change_has_it_audited_again`.

**What is left.** The list has at most 8,192 takes, and lacks an old import that was both made and deleted since the last count, which is half an hour ago at most.
