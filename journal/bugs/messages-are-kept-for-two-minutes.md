# Messages are kept for two minutes, where ten are promised, and the list does not say so

**Found by.** an independent test of notes and messages (notes-6). It is open.

**How it showed.** Messages are kept for two minutes, where ten are promised, and the list does not say so.

**What it takes.** Long messages come at the stated rates.

**Cause.** The test read the code of a322ce73, and points to `crates/relay/src/params/posts.rs`, `board.rs:93`.

**Fix.** None has been tried.

**Test.** `known_issue_messages_are_kept_for_two_minutes`, which is expected to fail.
