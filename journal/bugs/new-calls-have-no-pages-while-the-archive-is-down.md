# New calls have no visits and no list of their own events

**Found by.** an independent test of what a back end relies on (bills-10).

**How it showed.** New calls have no visits and no list of their own events.

**What it takes.** The archive is down.

**Cause.** A reader of one call always listed that call's objects in the archive.

**Fix.** If the archive fails, the reader goes on without it when the catalog knows each call's latest object and names none that the reader needs. It still asks the archive first, so a bucket that hangs delays the page.

**Test.** `a_call_of_which_the_archive_has_nothing_is_read_while_that_is_down`.
