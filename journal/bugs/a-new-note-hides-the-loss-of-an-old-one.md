# A new note hides the loss of an old one

**Found by.** an independent test of the operator's tools (admin-7). It is open.

**Wrong answer. One loss in the archive, and then a move or a loss of the catalog. P445, P446 and P318.**

The archive loses a retired note, and `fetch` fails for it. Another note is added to that recording, and the catalog is moved before that one is retired and counted, which takes up to an hour and a half.
`GET /notes` then gave 200 with only the second note, `fetch` exited with 0, and `status` was clean. With `--import`, the archive loses a whole take, and the import of an older take into that call hides it in the same way.
Only the first start has `--set`, so that the first note is retired and forgotten at once.

It repeated in 3 runs of 3, one of them with `--import`. The control, without the second note, failed both reads as promised.

**Cause.** The tally counts every record whose number is at most its group's `last` as one that it had counted before (`catalog/src/tally.rs:199`). That assumes that new takes have higher numbers. Notes, their versions and imports have old ones.

**An untried fix.** Count only the records that the tally can have included, as by the date of their final manifests, or keep a sum of their keys' hashes.

**Test.** `known_issue_a_new_note_hides_the_loss_of_an_old_one`, which is expected to fail.
