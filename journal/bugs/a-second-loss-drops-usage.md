# Usage is dropped if relays restart between two losses of the catalog

**Found by.** an independent test of the changes to events (ledger-3). It is open.

**Usage is lost, with `may_be_short`. Several faults. No regression.** docs/guide/events.md: after a loss "calls that are under way are billed in full", and "a relay that is stopped in order loses nothing". No disk was lost.

The catalog is lost, and its rebuild waits for a relay. The three relays are restarted in order, and it is lost again. A call of 60 s was billed 19 s.

It repeated 2 times of 2, and once of one on a322ce73. Without the restarts the bill is whole.

**Cause, by reading.** A relay's report leaves its disk once the catalog has it, though no keeper folds and no disk copies while a rebuild waits. Only the last 64 stay, in memory (`crates/server/src/events/outbox.rs:25`, `:194`).

`record/run 9138` seems to have met it: calls that were live throughout have no bill for 170 s. Two calls that began just before the last loss were billed 4.3 and 6.6 s of 13 with no `may_be_short` on their `call.ended`, since `Ledger::note_loss` marks only runs that are open already. That I did not repeat on new2.

**Test.** `known_issue_a_second_loss_drops_usage`, which is expected to fail.
