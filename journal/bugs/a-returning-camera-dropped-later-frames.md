# A returning camera dropped frames that it had filmed after a deletion

**Found by.** A test that was written for [another bug](frames-were-confirmed-during-a-deletion.md).

**How it showed.** A take of 10 s began well after its stream had been deleted, while the camera reached no relay. Once it did, the take was kept without its first 28 frames.

**Cause.** The camera dropped all frames up to the last that the tombstone called saved. Homes that have yet to hear of a deletion take frames, and their tombstone then names those too.

**Fix.** The camera goes by the frames that were confirmed to it, and by the rest of their run in the tombstone, since the last confirmations may not have arrived.

**Test.** `a_take_that_began_after_a_deletion_is_kept_whole`.
