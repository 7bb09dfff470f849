# Punctual pictures were skipped after a long wait

Reports: none; suspected by a tester of the clients, and shown by a tester of the cameras' fixes.

**How it showed.** A silent camera that sent a picture every 2 s or more lost a third to a half of them, with `dropped: 0`.

**Cause.** A wait of over 2 s is a stall, and frames were skipped until their intervals had made up for it. No rate is taken to be under one frame a second, so that included the very picture which had come on time.

**Fix.** A gap in the timestamps that was left out makes up for as much of the wait. And a picture is overdue only once the next frame is due too (`Backlog::pass` in `input/mod.rs`).

**Cost.** One picture fewer is skipped after a stall, and at the start, so a call may be a frame later. Gaps are still left out: such a camera's recording has one picture a second.

**Test.** `a_picture_that_comes_on_time_after_seconds_is_not_skipped`, in `crates/media/src/input/mod.rs`.
