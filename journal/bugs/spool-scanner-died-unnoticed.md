# An ingest's scan of its spool died unnoticed

- **Found by** an independent test of known suspicions (known-39).
- **How it showed.** No thread could be started for a few seconds. Two takes then stayed in the spool, while `/ready` passed.
- **Cause.** Starting a scoped thread panics if it fails, and nothing watched the scanner.
- **Fix.** The scanner then does the work itself, and a panic [ends the process](background-work-died-unnoticed.md).
- **Test.** `the_scan_goes_on_when_no_thread_can_be_started`.
