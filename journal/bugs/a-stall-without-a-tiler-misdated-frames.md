# A stall without a tiler misdated what the camera held back

**Found by.** An independent test of the ingests' fixes (tear-3). The fix for [a stalled camera](a-returning-tiler-cut-off-a-stalled-camera.md) caused it.

**How it showed.** A pool's only tiler was away from 5 to 14 s, and the camera's link stalled from 7 to 60 s. A note on second 12 had the time of second 62. A camera that was not recorded was cut off at the stall's end.

**Cause.** The stall counted as time in which no tiler had been found. So the search was overdue at its first failure, which was that of a list from before the stall. The next take was dated by that wait, although it began where the stall did.

**Fix.** The take is dated by how far the stream's own times have moved on since the loss. Subtracting the stall from the wait would be wrong once the camera has caught up. The 10 s of a search begin anew after a stall.

**Tests.** `what_was_held_back_without_a_tiler_is_dated_at_the_start_of_its_stall` and `a_stall_without_a_tiler_does_not_count_as_a_wait_for_one`.
