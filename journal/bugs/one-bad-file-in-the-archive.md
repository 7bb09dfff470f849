# One bad file in the archive put intact frames and takes out of reach

Reports: none; found while trying to break the fix of archive-17.

An object that could not be read, as with a bad sector, passed for an outage: the next 2 s of reads failed at once, which can be all the rest of the take. A manifest that could not be read failed the listing of every take.
A flipped bit in one frame hid all the later frames of its object.

Now a reader whose request fails looks whether the archive still answers, and if so gives up only that object. A take with an unreadable manifest is named as damaged. A damaged frame whose head is intact is stepped over.
It costs one listing for each object that fails.

Tests: `an_object_that_cannot_be_read_puts_no_other_out_of_reach` and `a_manifest_that_cannot_be_read_spoils_only_its_own_take` in `crates/storage/src/recording/archive/bad_disk.rs`,
and `a_flipped_bit_in_one_frame_costs_no_other_of_its_object` in `tests.rs` beside it.
