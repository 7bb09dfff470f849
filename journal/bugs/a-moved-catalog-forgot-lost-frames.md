# A moved catalog forgot lost frames

**Found by.** An independent test of the operator's tools (admin-2).

**How it showed.** Both holders of a take were lost, and reads failed as promised. After the catalog was moved or lost, `fetch` succeeded without that take and `status` was clean, although nobody had accepted the loss.

**Cause.** Only the take's record knew of it. Disks remembered a loss only if a rebuild had found it.

**Fix.** The audit notes a sum of the lost takes' keys for each of 256 groups of calls, and every disk keeps that. A relay that joins a new epoch compares it with the store's last audit. Groups that differ fail their reads until `accept-loss`, through any further loss of the catalog.

**Test.** `lost_frames_fail_reads_of_their_call_through_losses_of_the_catalog_until_that_is_accepted`, `a_rebuild_that_keeps_the_record_of_lost_frames_has_nothing_to_accept`, `lost_frames_that_have_been_deleted_are_not_missed`.

**Still open.** A loss is remembered only once the audit has counted it, which is when `status` names it.
