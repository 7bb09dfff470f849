# Relays that joined unseen saved takes that no read listed

**Found by.** An independent reading of the known faults (K25).

**How it showed.** All relays stopped, and new ones saved a call. The catalog's files were put back to before that, the old relays ran again, and reads succeeded without the call.

**Cause.** No old disk had seen the newer catalog, so [nothing told that from a power cut](../four-last-wrong-answers.md#relays-that-joined-unseen).

**Fix.** A new disk commits nothing until an older one has remembered the catalog with it. [The options](../cures-for-short-reads.md#relays-that-joined-unseen) say what that costs and leaves.

**Test.** `new_disks_confirm_nothing_until_an_older_one_has_run_beside_them_or_those_are_given_up`, `a_disk_that_dies_as_the_first_frame_of_new_ones_is_confirmed_can_tell_an_older_copy`.

**What the fix missed.** A new disk under an old number did not wait, since it took its predecessor's record for its own past (an independent test of this fix, tear-2). It now goes by whether its folder was empty.
The test is `new_disks_under_old_numbers_wait_for_an_older_one_too`.
