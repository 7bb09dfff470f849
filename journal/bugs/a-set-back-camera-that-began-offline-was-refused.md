# A camera whose clock was set back was refused if it began offline

**Found by.** An independent test of [an earlier fix](a-set-back-camera-was-refused.md) (fixes-43).

**How it showed.** `publish --record` reached the relays 14 s after its start, and exited with "a later camera has the call".

**Cause.** A publisher went on above a misdated take only in its first 10 s.

**Fix.** That limit is gone. What matters is that the publisher has never been live, which was checked already.

**Test.** `so_does_one_that_hears_of_the_misdated_take_long_after_its_start`.
