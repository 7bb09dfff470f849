# An upgrade with a move of the catalog lost `note.deleted`

**Found by.** An independent check of a whole cluster's record (census-6).

**How it showed.** A note was deleted in the last seconds of release 0.5, and the new release started on a moved catalog. The event never came, and nothing said so.

**Cause.** A rebuild marks the deletions of the last week again, since a repeat of those is recognised. It went by the tombstone's date, and those of 0.5 have none.

**Fix.** A tombstone without a date goes by when its note was written, which is earlier.

**What is left.** The event is still lost for a note that was over a week old. Marking every undated tombstone would tell old deletions again at each rebuild, once their events have expired.

**Test.** `an_undated_deletion_of_a_recent_note_is_marked_again`, and `known_issue_an_undated_deletion_of_an_old_note_is_not_marked_again`, which fails as the first did without the fix.
