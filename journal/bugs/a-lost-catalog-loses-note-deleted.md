# `note.deleted` never comes

**Found by.** an independent test of a whole cluster's record (record-9).

**How it showed.** `note.deleted` never comes.

**What it takes.** The catalog is lost within seconds of the deletion.

**Cause.** The mark that calls for the event was only in the catalog, and a rebuild entered no tombstone that the archive already had.

**Fix.** A rebuild enters the tombstones of notes from the last seven days even if the archive has them, which marks them. The keeper tells those that have had no event.

**Test.** `a_notes_deletion_is_marked_again_though_the_archive_has_its_tombstone`.
