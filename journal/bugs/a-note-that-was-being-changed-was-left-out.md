# A note that was being changed was left out of a fetch or a listing

**Found by.** An independent test of the operator's tools (keep-3 and 6).

**How it showed.** `recording fetch` succeeded with two notes of three while one was edited. A listing of 770 notes answered 200 without one.

**Cause.** A change saves a new version, and then erases the old. A listing is not of one moment: it has pages, and disks answer after the catalog. So it could miss the new version and see the old one erased, which passed for a deletion.
A fetch also passed over a version that was erased between its listing and its read.

**Fix.** A note whose last version was erased as replaced is sought in another listing, which must have the successor. Only that note is taken from there, so changes of others start nothing anew. After five such listings the answer is 503.
A fetch reads again, up to three times, until it has each note once, and otherwise fails.

**Test.** `a_listing_that_has_missed_a_change_is_mended_by_the_next_or_is_in_doubt`, `a_note_that_is_changed_while_it_is_read_is_sought_again_and_kept_once`.
