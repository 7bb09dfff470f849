# A deletion erased a running recording

**Found by.** An independent test of the recording core (takes-1, takes-3 and takes-8).

**How it showed.** From 350 ms away, `recording delete` erased all of a recording whose camera was saving, and exited with 0. A camera that started while a deletion ran lost about 180 confirmed frames that nobody had named.
With two `--take`, the first take was erased before the command said that nothing is deleted.

**Cause.** The reader asked holders for a camera once, gave them 500 ms, and took silence for none. The catalog checked nothing, and the tombstone spread to whatever had joined the recording by then. Each `--take` was a request of its own.

**Fix.** [The catalog decides](../deletions-are-decided-in-the-catalog.md). It refuses a tombstone that would cover a take with a writer, or one that the listing has not shown. The reader looks at all named takes in one listing, and waits for every holder of an open take.
A tombstone no longer gets a place after it is written, so that of an unplaced take cannot spread to a recording that nobody has looked at.

**Test.** `a_deletion_erases_no_confirmed_frame_that_its_listing_has_not_shown`, `the_catalog_refuses_to_delete_a_take_that_has_a_writer_whatever_its_deleter_has_seen`, `nothing_is_deleted_unless_all_named_takes_can_be` and `a_silent_holder_keeps_an_open_take_from_being_deleted_until_relays_have_ended_it`.
