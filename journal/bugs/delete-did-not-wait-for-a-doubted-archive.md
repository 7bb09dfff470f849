# `delete` did not wait for an archive that relays do not rely on

Reports: none; found while attacking the fix of archive-1.

With a folder that relays only copy to, `delete` said "Deleted" while the folder still had every frame, even if it was down. It waited for `archived.erased` in a manifest, which relays never set for such a
folder, so it had been made not to wait at all.

A relay's `status` to an operator now has `owes_archive` until it has erased its own folder. The command waits up to 20 s for each relay, and then fails and says that the archive did not answer.
Nothing changes between relays.

Test: `a_deletion_waits_for_an_archive_that_relays_do_not_rely_on`.
