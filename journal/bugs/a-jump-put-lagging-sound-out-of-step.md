# A jump or a long loss put sound that came far behind out of step

Reports: none; found while pushing odd streams at the fix for sound that comes far behind its picture.

**How it showed.** A camera's sound came 8 s after its pictures, and was in step. After a jump in its timestamps, or a loss of 6 s in either track, it was 6 to 8 s out of step for good, live and recorded, and nothing said so.

**Cause.** After a step of over 1 s, `input/push/clock.rs` keeps a timestamp if it is within 4 s of the other track's newest, and else moves it there. A track that comes later than that is never so near.

**Fix.** Each track remembers how far behind the other it has come, once that has been over 1 s for a second of its packets, and is judged from there. It cost nothing that could be measured.
Sound whose very first packet is over 4 s behind is still taken to have a clock of its own, as that of a microphone which starts late has: the two streams are the same.

**Test.** `sound_that_is_far_behind_stays_in_step_through_a_long_loss_or_a_jump`, in `crates/media/tests/inputs/late_sound.rs`.
