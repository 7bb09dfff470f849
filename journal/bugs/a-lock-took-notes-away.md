# A lock took notes away from those who were in

**Found by** an independent test of notes and messages (notes-15).

**How it showed.** After a lock, each viewer who had come by a shared link got 403 for every request about notes.

**Cause.** The seats that a lock names are under a key of their own, which the API did not read.

**Fix.** It reads that key. Until the lock has named its seats it answers 503, which the player retries.

**Test.** `a_lock_leaves_the_notes_to_those_whom_it_names`, in `crates/cli/tests/cluster/api/notes/seats.rs`.
