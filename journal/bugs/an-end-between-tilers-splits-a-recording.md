# An end between two tilers splits a recording

**Found by.** An independent test of the clients (clients-38).

**How it showed.** One unbroken stream was listed as two recordings.

**Cause.** The next tiler's take does not name the last one's, and nothing joins by its time across an end.

**Fix.** Still open, and none was built. A tiler would have to tell its front each take's number, which the next take would continue. That take would then share a deletion of the last, so [what follows a deletion](../deletions-in-the-stream.md) must be settled with it.

**Test.** `known_issue_an_end_between_two_tilers_splits_the_recording`.
