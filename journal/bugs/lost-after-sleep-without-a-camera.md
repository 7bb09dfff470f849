# After a long sleep, a page said that its connection was lost when only the camera was

Reports: none; found while trying the fixes of player-2 and player-7 together.

**How it showed.** The status stayed `lost` until a camera started, though relays were answering.

**Cause.** With a lapsed ticket the viewer waits as a newcomer, whose reports are not answered. So its relay counted as failed, and its `waiting` as no evidence.

**Fix.** While no relay serves the viewer, such a `waiting` is passed on, as any newcomer's is.

**Test.** In `crates/relay/tests/cluster/`: `a_viewer_that_wakes_with_a_lapsed_ticket_is_told_that_there_is_no_camera`.
