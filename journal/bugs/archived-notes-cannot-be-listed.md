# The player and the report never get a call's notes

**Found by.** an independent test of notes and messages (notes-10). It is open.

**How it showed.** The player and the report never get a call's notes.

**What it takes.** Over a hundred are in a far bucket, and the relay has just started.

**Cause.** The test read the code of a322ce73, and points to `crates/reader/src/admin.rs`, `crates/server/src/recordings/notes.rs:42`, `crates/server/src/notes.rs:95`, `web/src/notes/api.ts`, `crates/storage/src/recording/archive/listing.rs:169`.

**Fix.** None has been tried.

**Test.** `known_issue_archived_notes_cannot_be_listed`, which is expected to fail.
