# Deleted pictures returned after a pause

**Found by.** An independent test of the fixes to deletions and ends (erase-2). No release had it.

**How it showed.** A recording was deleted while its `publish` or its ingest was paused, and after its camera had been switched off. When the process went on, its last pictures became a new recording.

**Cause.** [What is filmed after a deletion is kept](a-deletion-erased-what-was-filmed-later.md), and a frame was dated by when it was encoded. Only later frames of the same take that had caught up corrected that. A take that began with old input, or an input that ended, had none.

**Fix.** A frame is dated by its time in its stream, counted from the frame that has come soonest. Each take of a stream has that count from the one before.
Trusting frames once they come at their pace was not built, since a backlog can be encoded at just that pace.

**What is left.** A new connection, or another process, begins a new count, so input that is old from its first frame on still passes for new. A camera whose timestamps leave out a stall has its frames dated too early, and loses that much of what it films after a deletion.

**Test.** `a_frame_is_dated_by_its_time_in_its_stream_however_late_it_is_captured`, and `a_take_that_begins_with_input_that_was_held_back_dates_it_by_its_stream`.
