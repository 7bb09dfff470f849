# An unended take was read short after the catalog was put back or lost

**Found by.** Two expected failures, and a second reading of the argument that they had no fix.

**How it showed.** A read lacked the frames that two dead relays had saved after the catalog's copy was made, and succeeded with a warning. So it did after a rebuild on two new disks.

**Cause.** Reads failed only if the catalog showed that it had gone on without the survivor. A survivor that had been paused never looked for that sign, since none of its requests had failed.

**Fix.** The auditor notes in the record of each relay that it marks as down whether it saw its last heartbeat, and any relay that did takes the note back. While two relays have the note, a call's reads fail if it has a take that its camera has not ended, and they are two of its holders or one of only two. The note is stored, so a restart does not clear it. After a rebuild on two new disks, unended takes from before it fail likewise, until an operator runs `catalog rebuild`. A long pause now counts as an absence.

The first rule doubted a take if any one of its holders had the note. `making_a_cluster_smaller_fails_no_abandoned_take` showed that to fail reads with both homes up. Trial 11000000001 showed that the loss of one zone's disks failed reads after a rebuild, although a second zone has every frame. So two disks of one zone count only if their region has no other. What they confirmed while that other was down can still be missed.

A take that began after the copy is [still missed](../what-no-survivor-can-know.md).

**Test.** `a_catalog_that_is_restored_without_a_rebuild_fails_reads_while_all_who_know_are_down`, `a_survivor_that_was_paused_does_not_vouch_for_a_restored_catalog`, `an_unended_take_is_doubted_after_a_rebuild_on_two_new_disks_until_an_operator_accepts_that`, and for what must not fail, `after_a_power_cut_one_relay_reads_an_ended_take_and_two_read_any`.

**Cost.** After a power cut from which two holders do not return, a call with an unended take needs `--partial` until one is back or given up. Two tests in `stopped.rs` have that history. They still ask for every frame, and now give one home up before they ask for a listing without doubt.
