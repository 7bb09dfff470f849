# A tombstone that was copied in before the upgrade erased an early take

**Found by.** [An independent check of the records](../four-last-wrong-answers.md#two-leftovers-of-early-releases).

**How it showed.** Two clusters have one take from a release before 0.3, and one deletes it. Its logs are copied into a folder of the other, which is then upgraded, and erases its own frames.

**Cause.** Those logs are named by their numbers alone. Frames beside a tombstone are also what a crash leaves in the middle of a deletion.

**Fix.** Such a take is neither erased nor served. Its files count as unreadable, and the log says which to remove for either outcome. If another relay or the catalog has the tombstone, the deletion was the cluster's own, and goes ahead.

**What is left.** A tombstone in a folder that has none of the take's frames is just what a finished deletion leaves, and is obeyed. To doubt it would hold up every take that those releases deleted while a holder was down.

**Test.** `an_early_releases_take_with_both_frames_and_a_tombstone_is_withheld_until_someone_decides`. `known_issue_an_early_releases_tombstone_that_is_copied_in_before_the_upgrade_is_obeyed` shows what is left.
