# `note.deleted` never comes

**Found by.** an independent test of a whole cluster's record (record-9). It is open.

**How it showed.** `note.deleted` never comes.

**What it takes.** The catalog is lost within seconds of the deletion.

**Cause.** The test read the code of a322ce73, and points to `crates/catalog/src/ended.rs:53`, `update.rs:118`.

**Fix.** None has been tried.

**Test.** `known_issue_a_lost_catalog_loses_note_deleted`, which is expected to fail.
