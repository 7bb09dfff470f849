# Deleting a note erased another

**Found by** an independent test of notes and messages (notes-1).

**How it showed.** `serve` lost its disk and started on its bucket, and a note was added before the bucket had been read. Deleting that note erased an old one of the same take, from the bucket too.

**Cause.** A note's tombstone covered a visit of the notebook, and a visit's id is the first that the catalog lacks. The catalog lacked the old note, so both got one id.

**Fix.** In a notebook a tombstone covers a stream, which is the note's id. That also protects the notes which share an id already.

**Test.** `a_notes_tombstone_covers_its_versions_and_no_note_that_shares_its_visit`, and `deleting_a_note_spares_one_that_the_catalog_lacked_when_it_was_added` in `crates/cli/tests/cluster/api/notes/restores.rs`.
