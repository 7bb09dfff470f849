# A new note hid the loss of an old one

**Found by.** An independent test of the operator's tools (admin-7).

**How it showed.** The archive lost a retired note or take. Another note was added, or an older take imported, and the catalog was moved. Reads then succeeded without the lost one.

**Cause.** The tally took every record up to its group's highest number for one that it had counted. Notes and imports are new, and have old numbers.

**Fix.** The tally also keeps when the last of each group's takes was heard, and after a rebuild a record that was heard later does not count. A tombstone goes by when its take began. A disk's earlier tally is carried over, and gets its dates at the next count.
That alone left `fetch` succeeding. It asks for the notes by their take's number, and a reader dropped the catalog's doubt once all that it found under a number was whole. It no longer does so in a notebook.

**Test.** `a_new_take_with_an_old_number_does_not_make_up_for_one_that_the_archive_has_lost`, `a_whole_note_does_not_end_the_doubt_about_the_other_notes_on_its_take`, `the_tally_of_an_earlier_release_is_kept`.

An uncounted take that is older by both number and date [still made up for a lost one](an-older-take-hid-a-loss-in-the-archive.md).
