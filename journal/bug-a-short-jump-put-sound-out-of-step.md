# A short jump in one track put the sound out of step

Reports: none; found while pushing odd streams at the fix of ingest-6.

**How it showed.** After the timestamps of one track alone jumped forward by under 4 s, or back by under 1 s, the sound was that far from its picture for the rest of the connection.

**Cause.** `input/push/clock.rs` looked at timestamps alone, in which a jump forward is the same as a loss. It turns a jump back into one forward of the other track.

**Fix.** The order of the stream tells them apart. After a loss a track is as far from the other as before, and after a jump it leads by the length of the gap.
If that lasts for half a second of both tracks, `input/push/skew.rs` has the other track moved as far. A track that was behind and drops its queue is left alone.
The cost: half a second out of step, and a still picture or silence for up to the jump's length. If one track loses packets just as the other falls behind by as much, and stays behind, that is taken for a jump.

**What is left.** A jump of under 0.2 s or two packets is within the usual jitter of the order. If the sender sorts its stream by the timestamps after they have jumped, the order is just that of a loss.

**Test.** `a_short_jump_in_one_track_alone_leaves_sound_with_its_picture`, `a_track_that_jumps_alone_and_then_back_is_in_step_again`, `a_loss_is_not_taken_for_a_jump_whatever_the_order_of_the_stream`
and `known_issue_a_tiny_jump_in_one_track_alone_puts_sound_out_of_step`, in `crates/media/tests/inputs/pushed.rs`.
