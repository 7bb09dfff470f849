# `publish` panicked when its terminal closed

- **Found by** an independent test of cameras (camera-15).
- **How it showed.** It exited with 101, and left 570 frames in the spool.
- **Cause.** `println!` panics if it cannot write. The logger reported its own failures in the same way.
- **Fix.** `publish`, `serve` and the logger leave out a line that cannot be written. Commands whose output is their result still fail.
- **Test.** `a_publish_that_is_stopped_without_a_terminal_saves_all_and_succeeds`.
