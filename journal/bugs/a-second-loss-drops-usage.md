# Usage is dropped if relays restart between two losses of the catalog

**Found by.** an independent test of the changes to events (ledger-3).

**Usage is lost, with `may_be_short`. Several faults. No regression.** docs/guide/events.md: after a loss "calls that are under way are billed in full", and "a relay that is stopped in order loses nothing". No disk was lost.

The catalog is lost, and its rebuild waits for a relay. The three relays are restarted in order, and it is lost again. A call of 60 s was billed 19 s.

It repeated 2 times of 2, and once of one on a322ce73. Without the restarts the bill is whole.

**Cause, by reading.** A relay's report leaves its disk once the catalog has it, though no keeper folds and no disk copies while a rebuild waits. Only the last 64 stay, in memory (`crates/server/src/events/outbox.rs:25`, `:194`).

`record/run 9138` seems to have met it: calls that were live throughout have no bill for 170 s. Two calls that began just before the last loss were billed 4.3 and 6.6 s of 13 with no `may_be_short` on their `call.ended`, since `Ledger::note_loss` marks only runs that are open already. That I did not repeat on new2.

**Fix.** The holders of the ledger's copies say which reports their disks have. A relay keeps each report until two of them do. It writes it to its own disk if that takes over 10 s, or if it is stopped first.
A repeat also names the process that came before it. The ledger forgets the oldest processes first, so it knows that it has had nothing of one that follows a known one, and bills it. Before, it dropped the repeats of every process that it had not heard of.

A process that has not seen the catalog since its start repeats none of the reports that its folder calls sent, and says that they are lost. The first version repeated them. An independent test (moves-3) then put all folders back from a backup and lost the catalog, and a call was billed in full a second time.
That gave up one case again: a relay that starts after the second loss, or within about two seconds before it, loses those reports, with `may_be_short`. That now holds only for a relay that was killed, or whose folder was copied: one that stops in order [seals its folder](a-move-of-the-catalog-lost-usage.md).
As in release 0.5, a backup can still tell the end of a call again, for the part that the backup's ledger had and with `may_be_short`.

For the short bills that did not say so, a run that begins within 7.5 s after lost reports now has `may_be_short`, since its start may have been among them.

**Test.** `no_usage_is_lost_though_relays_restart_between_two_losses_of_the_catalog` and `a_bill_is_whole_or_says_that_it_may_be_short_if_its_call_began_just_before_a_loss`, with 40 seeds each, and `reports_that_were_sent_are_repeated_from_a_copy_of_the_folder_only_once_the_catalog_had_them`.
