# Background work could die unnoticed

- **Found by** a reading of the code (D14e).
- **How it showed.** No input is known to cause it. A panic would have ended revocations, billing, retention or the HTTP server for good, in a process that went on.
- **Cause.** The tasks' handles were dropped.
- **Fix.** They are started by `vital`, which ends the process at a panic. Failing `/ready` instead would have left viewers at a relay that no longer hears of revocations.
- **Test.** `a_panic_in_a_task_or_a_thread_ends_the_process`.
