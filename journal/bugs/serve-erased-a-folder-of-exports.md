# `serve` erased a folder that was not its own

**Found by.** An independent test after public reports (reports-2).

**How it showed.** Each start erased all of `DATA/exports`.

**Cause.** The server took the whole folder for its own.

**Fix.** It removes only the folders that are named as its jobs' are.

**Test.** `a_start_removes_only_the_servers_own_exports`.
