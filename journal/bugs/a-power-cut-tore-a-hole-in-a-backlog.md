# A power cut tore a hole in a backlog that was safe in the spool

**Found by.** An independent test of regions and power cuts (regions-2).

**How it showed.** Two power cuts while a backlog was being encoded lost 1.5 to 2.1 s from its middle, although the whole stream had been synced before.

**Cause.** The log let go of a frame's input once the frame was written, and the frame was synced only at a checkpoint up to two seconds later.

**Fix.** A backlog's frame, and any frame whose input is over a second behind what its log has, counts as written only once it is synced. A live publisher's frames that wait together share one sync. A backlog that a crash has left costs one for each frame.

**Test.** `a_frame_of_input_that_was_safe_is_written_only_once_it_is_synced`. Which frames of a live publisher are behind has no test of its own.
