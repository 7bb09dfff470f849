# A killed import left its take in the temporary folder

**Found by.** [An independent check of the records](../check-of-the-records.md).

**How it showed.** After `recording import` was killed, `$TMPDIR` kept a whole take in the clear. A relay that was killed while it saved a note kept that note's photographs there likewise.

**Cause.** Each upload goes through a temporary spool, which only its own process removed.

**Fix.** That spool is private and locked. The next import or note on the machine removes those that nobody has locked. Folders of earlier releases have no lock, and are left alone.

**Test.** `the_folder_of_a_killed_process_is_removed_and_no_other`.
