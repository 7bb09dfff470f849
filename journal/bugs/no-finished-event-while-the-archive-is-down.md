# `recording.finished` does not come

**Found by.** an independent test of what a back end relies on (bills-4). It is open.

**How it showed.** `recording.finished` does not come.

**What it takes.** The archive is down.

**Cause.** The test read the code of a322ce73, and points to `crates/server/src/site.rs:183`.

**Fix.** None has been tried.

**Test.** `known_issue_no_finished_event_while_the_archive_is_down`, which is expected to fail.
