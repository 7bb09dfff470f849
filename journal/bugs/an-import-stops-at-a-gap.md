# An import stops for good at a take that has a gap

**Found by.** an independent test of the operator's procedures (ops-14).

**How it showed.** An import stops for good at a take that has a gap.

**What it takes.** A fault left a gap in that take.

**Cause.** Every frame of the file was spooled as one that must be saved, also one whose chain was not in the file. For the rest of an expired take there was a second cause, which the report had put down to `fetch`. The import let a run of one level begin at the file's first frame, so recorders waited for that frame to carry its chains.

**Fix.** The import follows the chains as a read does, and owes only the frames that can be decoded. It names the others, and needs `--partial` if they had been saved. After a gap, a run of one level begins as early as the file allows.

Two leads of the test of the operator's tools were mended with it. Takes are imported in the order of their ranks, since a file from `fetch --take B --take A` became two misdated recordings. And an upload whose take has expired ends there, where it had saved its rest as a new recording that was `whole`.

**Test.** `an_import_leaves_out_the_frames_that_a_gap_has_spoiled_and_goes_on`, `the_rest_of_a_take_that_had_expired_is_imported_whole`, `takes_that_were_fetched_in_another_order_are_imported_as_they_were_filmed` and `an_import_whose_first_part_has_expired_leaves_no_remainder`.
