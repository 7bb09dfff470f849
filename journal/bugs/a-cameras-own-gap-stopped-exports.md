# A camera's own gap stopped every export of a live call

**Found by.** An independent test of the fixes to spools (spools-3).

**How it showed.** A camera left out a second while its tiler drained. All that it had sent was saved, yet the recording was not `whole` and `export` failed until the call ended.

**Cause.** [An earlier fix](whole-was-said-while-a-front-had-a-backlog.md) had readers wait for any hole while a spool had more. A live stream's log is always in a spool, and readers cannot tell pictures that were never sent from unsaved ones.

**Fix.** The log knows. Its entry in the catalog now names the newest take before which it has nothing left, and readers wait for no hole before that take. A hole inside the live take itself is still waited for until the next take, even if its frames were given up for good.

**Test.** `a_live_recording_waits_only_for_holes_that_a_spool_may_fill` has the readers' rule. The front's part is shown only by the script that found the bug. `a_live_call_is_whole_and_exported_although_its_camera_left_a_gap_at_a_change_of_tiler` passes without the fix too: in the variants that were examined, the gap was undone as a fault of the clock, or left no hole between the takes.
