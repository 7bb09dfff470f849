# A take that had outrun a backup never ended

**Found by.** An independent test of operations (operator-14).

**How it showed.** After a restore it had not ended, and `expire` left it in silence.

**Cause.** The archive's later frames opened the sealed take again for every reader.

**Fix.** A take that the catalog has sealed is over unless its camera is back. Its length counts the archive's frames.

**Test.** `a_take_that_has_outrun_the_last_backup_ends_and_expires`.
