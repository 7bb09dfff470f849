# Failed syncs of a stream's log were not named

An independent test of known suspicions found it (known-43).

**Cause.** Every error was ignored, for the sake of files that have been removed.

**Fix.** Any other is the log's problem, until takes have kept the stream beyond it.

**Test.** `a_sync_that_fails_is_named`
