# An upgrade started and billed a call again

**Found by.** an independent check of upgrades from 979a6056, in some of its runs.

**How it showed.** A call with three short takes got a second `call.started` after the upgrade. In another run, a visit after the upgrade never had its `recording.finished`.

**Cause.** The new ledger folded the reports after the old one's snapshot by its own rules, and held back as many events of each type as the log already had. But the rules differ: the old ledger made one call of takes that came within 2 s, and the new one makes three. So the counts did not match. A surplus was told, with its bill. A shortfall swallowed a later, true event, which by the stored ledger is what became of that `recording.finished`. The reporter, which was also suspected, had no part in it.

**Fix.** Those reports are folded by the old rules, which are kept for that alone, until the log's last event is explained. Only the result is converted. The counting is gone.

**Test.** `takes_that_the_first_format_billed_as_one_call_are_not_billed_again` and `reports_that_a_keeper_of_the_first_format_had_not_told_are_billed`.

**Cost.** About 280 lines of the old ledger stay in the source.
