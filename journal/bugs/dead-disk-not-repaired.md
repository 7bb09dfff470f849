# A dead disk's takes were not copied anew

**Found by.** An independent test of the recording core (saved-8).

**How it showed.** A disk died under its running relay. The other holder died 30 s later, and all 148 frames were gone.

**Cause.** A failed sync only refused new frames. Stored frames were disclaimed one by one, as their reads failed.

**Fix.** Any failed write or read has the relay read a sample of eight stored frames. If none can be read, it stops claiming all, and asks the other holders to repair. It samples each second, and claims them all again once a read succeeds. Reading every frame again first would have kept a large disk out of use for hours after a passing fault.

**Test.** `a_failed_sync_has_the_stored_takes_copied_anew_only_if_the_disk_is_dead`.
