# The wait for a call that was opened again was blamed on its viewers

**Found by** an independent test of the pages (screens-17).

**How it showed.** The page said that most viewers had trouble.

**Cause.** A wait for the camera counts as a freeze if the picture returns within two minutes, and nothing in the new run's first minute said that the camera had been away.

**Fix.** Freezes in the first minute of a later run are nobody's fault. They are still counted.

**Test.** `the_wait_for_a_call_that_is_opened_again_is_nobodys_fault`, in `crates/control/src/visit/tests.rs`.
