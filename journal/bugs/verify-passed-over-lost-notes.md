# `verify` passed over lost notes

**Found by** an independent test of the operator's tools (ops-11).

**How it showed.** The archive lost a note's object. `verify` said that all was intact, and `fetch` failed.

**Cause.** `verify` read only the call's own takes.

**Fix.** It reads the notes by the function that `fetch` uses.

**Test.** `verify_fails_if_the_archive_has_lost_a_note`, in `crates/cli/tests/cluster/api/notes/restores.rs`.
