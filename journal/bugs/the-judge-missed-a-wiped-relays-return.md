# The judge missed a wiped relay's return

**Found by.** Random trials (seed 5270109569).

**How it showed.** 513 frames were judged to have been called saved too early, and 512 on 979a6056.

**Cause.** The trial wiped a relay for good, and then again for 7.5 s, after which it started. The judge took all that it synced from then on to be on the disk of the first wipe.

**Fix.** A wipe without an end lasts until the end of a later one. The relays had done nothing wrong.

**Test.** `a_relay_that_returns_from_its_second_wipe_has_a_new_disk`.
