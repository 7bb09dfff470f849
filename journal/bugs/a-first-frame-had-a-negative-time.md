# An ingest's first call could be thrown out by every relay

Reports: none; found while testing a drain.

**How it showed.** Now and then, the first call of a new ingest changed its homes many times a second, and saved nothing. Relays dropped it for a "malformed integer".

**Cause.** A process's clock starts when it is first read. A live frame's capture time is when it was due, which for the very first could be earlier,
and the wire has no negative times. The camera then sent that frame to each new home. `publish` of a live input had the same risk.

**Fix.** A capture time is never below 0.

**Test.** `a_frame_that_was_due_before_the_clock_started_has_no_negative_time`, in `crates/media/tests/inputs/pushed.rs`.
