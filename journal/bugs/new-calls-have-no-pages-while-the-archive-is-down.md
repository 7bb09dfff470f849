# New calls have no visits and no list of their own events

**Found by.** an independent test of what a back end relies on (bills-10). It is open.

**How it showed.** New calls have no visits and no list of their own events.

**What it takes.** The archive is down.

**Cause.** The test read the code of a322ce73, and points to `crates/server/src/events/reader.rs:223`.

**Fix.** None has been tried.

**Test.** `known_issue_new_calls_have_no_pages_while_the_archive_is_down`, which is expected to fail.
