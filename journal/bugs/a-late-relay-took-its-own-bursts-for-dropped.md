# A late relay took its own bursts for dropped, and sent more

**Found by.** `viewers_do_not_freeze_before_a_slow_relay_is_left`, whose seed 260 froze a viewer for 527 ms after a change to cameras had shifted it.

**How it showed.** A relay that ran for 8 ms in every 100 sent one viewer 200 ms of tiles in each turn. The buffer overflowed, and the base was lost with them.

**Cause.** One random loss had made the buffer seem 33 ms deep. The sender's model of the queue leaves out what such a buffer must have dropped. But a late relay sizes its bursts for its gap, here 90 ms, so the model kept forgetting most of each,
and each of the reports that it read at once called for another.

**Fix.** The model leaves nothing out unless the buffer is deeper than the gap between bursts. A relay that is on time is unchanged.

**Test.** `a_burst_that_is_sized_for_a_gap_fills_the_window_although_the_buffer_seems_shallower`, in `crates/cc/src/sender/mod.rs`.
