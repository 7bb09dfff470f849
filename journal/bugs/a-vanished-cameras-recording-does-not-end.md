# A recording does not end for six minutes, and is not `whole` for sixteen

**Found by.** an independent test of suspected losses and wrong answers (leads-2). It is open.

**How it showed.** A recording does not end for six minutes, and is not `whole` for sixteen.

**What it takes.** An RTMP camera vanishes without closing its connection.

**Cause.** The test read the code of a322ce73, and points to `crates/publisher/src/spool/folder.rs:111`, `crates/reader/src/visit.rs:256`.

**Fix.** None has been tried.

**Test.** `known_issue_a_vanished_cameras_recording_does_not_end`, which is expected to fail.
