# A late note swallowed `recording.finished`

**Found by** an independent check of whole clusters (record-1).

**How it showed.** Two of twelve calls that got a note in their last six seconds never had a `recording.finished`.

**Cause.** A call and its notebook are looked at apart, and told of under one name. If both were looked at in one tick, the notes' row replaced the recording's, and the marks of both were removed.

**Fix.** The keeper appends each row to those of its call.

**Test.** `a_recording_and_a_note_that_are_looked_at_together_are_both_told`, in `crates/server/src/events/tests/finishing.rs`.
