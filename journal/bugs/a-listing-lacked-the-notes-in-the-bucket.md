# A listing lacked the notes in the bucket

**Found by** an independent test of notes and messages (notes-2 and notes-13), and one of the operator's tools (ops-2).

**How it showed.** After `serve` had lost its disk, `GET /notes` answered 200 without its notes while the bucket was being read. After a restore from a copy it did so for good, and deleting the recording left them in the bucket.

**Cause.** Notes were listed from the catalog alone, and recordings from the archive too. A catalog that goes back with all its disks cannot tell that it has.

**Fix.** Notes are listed from the same sources as recordings, until the process has seen that the catalog lacks nothing of the call. [The options](../where-notes-are-listed-from.md) are weighed apart.

**Cost.** Each relay lists a call in the archive once after a start or a rebuild. If the archive is down then, that call's notes can only be added.

**Test.** `a_listing_has_every_note_through_lost_and_restored_catalogs_imports_and_deletions`, in `crates/cli/tests/cluster/api/notes/restores.rs`.
