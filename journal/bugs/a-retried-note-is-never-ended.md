# A finished recording can never be read from the archive alone

**Found by.** an independent test of a whole cluster's record (record-8). It is open.

**How it showed.** A finished recording can never be read from the archive alone.

**What it takes.** A relay was killed under a note, which was then sent again.

**Cause.** The test read the code of a322ce73, and points to `crates/server/src/api/notes/writing.rs:133`, `crates/cli/src/recording/notes.rs:42`.

**Fix.** None has been tried.

**Test.** `known_issue_a_retried_note_is_never_ended`, which is expected to fail.
