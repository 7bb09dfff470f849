# A front's power cut gave two takes one number

**Found by.** An independent check of a whole cluster's record (audit-6).

**How it showed.** A front lost power just after it had lent a backlog. The tiler recorded that, and so did the front after its start, under the same number. `fetch`, `verify` and `export` then refused the recording.

**Cause.** A loan's numbers were noted as used at its first receipt, and that note was synced up to a second later.

**Fix.** They are used up when a tiler accepts the loan, and synced before its first record leaves. Giving the folder a block of numbers of its own would need no sync. But either it or the first loan would then lie 64 ms or more above the stream's start, where the unreported take of a lost tiler may be.

**Cost.** A few syncs before each backlog. The loan leaves without them if the disk fails or takes over 5 s, since its pictures matter more, and the number can then still be given twice.

**Test.** `no_power_cut_after_a_backlogs_first_record_leaves_its_number_to_the_folder`. The trials now check the number of every loan that is accepted, and not only of those that are heard from.
