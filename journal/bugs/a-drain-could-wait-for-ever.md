# A drain could wait for ever

- **Found by** a reading of the code (D14c).
- **How it showed.** It was not shown on real processes.
- **Cause.** After the hand-over, `ingest` and `serve` waited for every call to end, even one whose thread hangs.
- **Fix.** They exit with 1 once no call has made or saved a frame for a minute more than `--save-timeout-s`. The spool is kept.
- **Test.** `slow_work_is_awaited_and_work_that_hangs_is_not`.
