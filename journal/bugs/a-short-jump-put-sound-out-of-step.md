# A short jump in one track put the sound out of step

Reports: none; found while pushing odd streams at the fix of ingest-6.

**How it showed.** After the timestamps of one track alone jumped forward by under 4 s, or back by under 1 s, the sound was that far from its picture for the rest of the connection.

**Cause.** `input/push/clock.rs` looked at timestamps alone, in which a jump forward is the same as a loss. It turns a jump back into one forward of the other track.

**Fix.** The order of the stream tells them apart. After a loss a track is as far from the other as before, and after a jump it leads by the length of the gap.
If that lasts for half a second of both tracks, `input/push/skew.rs` has the other track moved as far. A track that was behind and drops its queue is left alone.
The cost: half a second out of step, and a still picture or silence for up to the jump's length. If one track loses packets just as the other falls behind by as much, and stays behind, that is taken for a jump.

**Tiny jumps.** One of under 0.2 s is within the jitter of a single packet's place in the order, but not of a second's mean. `input/push/nudge.rs` looks for one odd step of 30 ms or more, either way, between two seconds of even ones,
after which the tracks stand that much further apart than they ever have. An encoder that falls behind and drops its queue, or a clock that is put right, only returns to where it has been, and so adds no error each time.

**What is left, and why it cannot be mended.** Take a camera that sends each packet a fixed time after its timestamp, as a multiplexer of constant delay does. In one history its microphone gives nothing for seven packets, and it must be left alone.
In the other its sound's clock jumps by seven packets, and the sound must be moved by 149 ms. Both streams have the same timestamps, in the same order, arriving at the same times. AAC's packets have no numbers, and MPEG-TS counts only what was sent.
Only what the sound means differs. Whatever mends the second breaks the first, and losses are far more common. A sender that waits for its slower track would stall in the first history and not in the second, but nothing says which kind a sender is.
The same holds where the order varies by as much as the jump, or the track was that far behind from the start: it may have lost packets as it caught up.

**Arrival times were tried.** After a jump a track should arrive earlier, for its timestamps, than before. But a sender that sorts holds those packets back until the pictures have caught up. ffmpeg sent a clip in real time,
with its sound's timestamps moved by 149 ms, and with seven packets of sound left out. The table gives the change in the median of arrival less timestamp, and the longest pause in the pictures (51 ms with neither).

| | Sound | Pictures | Pause |
|---|---|---|---|
| The jump | -1 ms | -22 ms | 51 ms |
| The loss | 0 ms | 0 ms | 193 ms |
| The loss, from a sender that waits only 30 ms for its slower track | 0 ms | -2 ms | 71 ms |

Nothing shifts by the 149 ms. What differs in the first and last rows is one packet of sound, which is less than a network's jitter, and is this sender's way of waiting.

**Test.** `a_short_jump_in_one_track_alone_leaves_sound_with_its_picture`, `a_track_that_jumps_alone_and_then_back_is_in_step_again`, `a_loss_is_not_taken_for_a_jump_whatever_the_order_of_the_stream`
and `a_tiny_jump_in_one_track_alone_leaves_sound_with_its_picture`, in `crates/media/tests/inputs/pushed.rs`. `a_jump_of_a_tenth_of_a_second_in_either_track_and_direction_is_made_good`,
`a_tiny_loss_is_not_taken_for_a_jump` and `known_issue_a_jump_in_one_track_of_a_sorted_stream_puts_sound_out_of_step`, in `timing.rs` beside it.
