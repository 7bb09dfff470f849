# `serve` did not start just after a command on its catalog

**Found by.** An independent test of keeping recordings, which saw it once.

**How it showed.** After `catalog rebuild` on its folder, `serve` failed with "cannot open the catalog: operation would block".

**Cause.** A command starts a process that serves the catalog, and that stays for a second after its last client. It still had the folder's lock.

**Fix.** `serve` waits up to 20 s for that lock.

**Test.** `a_server_waits_for_a_process_that_still_serves_its_catalog`.
