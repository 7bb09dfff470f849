# A listener used up the guides' messages

**Found by** an independent test of notes and messages (notes-5).

**How it showed.** A viewer who could only watch repeated the `DELETE` of a deleted note, and half of the guide's messages were refused as `busy`.

**Cause.** Each repeat was carried out and announced again, whoever sent it.

**Fix.** Only one who may write can repeat a deletion, and its news has one name, so the call is told once.

**Test.** `a_deletion_that_is_repeated_is_told_once`, in `crates/cli/tests/cluster/api/notes/seats.rs`.
