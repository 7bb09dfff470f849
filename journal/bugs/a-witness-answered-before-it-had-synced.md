# A witness answered before it had synced

Reports: none; found while reviewing [the lease](a-take-begun-in-a-short-cut-was-missed.md).

**How it showed.** Four relays on one host, one of them cut off from a take's homes. The other witness answered for the take, frames were saved, both homes died, and that witness restarted before its disk had synced the manifest.
The relay that had been cut off said that the homes had stopped after telling all, and a read left the take out in silence.

**Cause.** A witness's answer ended the lease as soon as it had the manifest in memory.

**Fix.** Its `status` says `unsynced` until its disk has a manifest of the take. Neither a home nor the camera counts it as one of three before. It is still an answer for all else, so a hung disk holds up no proof.

**Cost.** Where a home shares its host with another relay: one more status from each relay for each take, and first frames are saved one sync later, or when the lease ends.

**Test.** `a_witness_that_has_not_synced_a_take_does_not_let_it_be_saved_unknown_to_the_rest`.
