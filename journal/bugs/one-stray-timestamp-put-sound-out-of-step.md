# One stray timestamp put the sound out of step for good

Reports: none; found while pushing odd streams at the fix of ingest-6.

**How it showed.** After one picture or one packet of sound that was stamped 1 to 4 s ahead, the sound was that far from its picture for the rest of the connection.

**Cause.** `input/push/clock.rs` believed the step forward, as it must, since packets may have been lost. It then took the step back for a jump of that track's clock, and moved that track alone.

**Fix.** A track remembers where it was before a long step forward. If it returns there, both tracks are moved, and the gap in both is left out.
Of several such steps in a row it remembers the first: at first it kept the last, and two rising strays put the sound 3 s out.
A short jump that never returns is [another matter](a-short-jump-put-sound-out-of-step.md).

**Test.** `one_stray_timestamp_leaves_sound_with_its_picture` and `stray_timestamps_in_a_row_leave_sound_with_its_picture`, in `crates/media/tests/inputs/pushed.rs`.
