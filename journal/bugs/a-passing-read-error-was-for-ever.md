# A passing read error was for ever

Reports: recording-11.

One `fetch` while the disks returned errors made a whole take *lost* until a restart. Any error was taken for a bad checksum, and nothing claimed a frame again.

The disk now tells the two apart. A frame whose read failed is not claimed, so that a bad sector is still replaced, but it is tried again: one frame a second while reads fail, and at
the disk's speed once they succeed. Meanwhile readers call it *out of reach*. The daily check pauses for a second after an error.

Tests: `a_read_that_fails_is_not_taken_for_damage`, `frames_that_cannot_be_read_for_a_while_are_out_of_reach_and_then_come_back`.
