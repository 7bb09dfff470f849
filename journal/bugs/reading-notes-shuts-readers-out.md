# Every reader of a call's notes and recordings gets 503 for half a minute

**Found by.** an independent test of notes and messages (notes-8). It is open.

**How it showed.** Every reader of a call's notes and recordings gets 503 for half a minute.

**What it takes.** About 300 requests for its notes come within 30 s.

**Cause.** The test read the code of a322ce73, and points to `crates/server/src/recordings.rs:157`, `crates/transport/src/runner.rs:374`, `crates/transport/src/transport/connection.rs:377`, `crates/recorder/src/inbound/clients.rs:16`.

**Fix.** None has been tried.

**Test.** `known_issue_reading_notes_shuts_readers_out`, which is expected to fail.
