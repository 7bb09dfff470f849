# The decoder lost pictures in silence

Reports: none; found while pushing odd streams at the ingest.

**How it showed.** 10-bit 8K with 16 reference pictures, which no level of H.264 allows, lost 5 of 20 pictures, and the status showed no problem.

**Cause.** ffmpeg goes on when it has no memory for a picture or cannot decode it, and ends well. The timeline took the gap for one in the camera's stream.

**Fix.** `input/push/tally.rs` notes the time of each picture that goes in, and finds those that later ones have passed, or that are left at the end. They are logged, with the lack of memory or else ffmpeg's own words,
counted as `dropped`, and are the call's `problem`. Not counted are pictures before the first that can be decoded, those that a halved rate leaves out, and the very last, which may have been cut short.
The limit on memory stays. A stream that grew from 512 wide to such 8K went on, and lost 9 of 24, so the first loss for want of memory now closes the connection with that reason.
A camera that connects again gets a decoder for its new size. The cost: what was queued on that connection is not played.

**Test.** `the_status_counts_the_pictures_that_a_decoder_has_no_memory_for`, in `crates/cli/tests/cluster/cameras.rs`, lowers a running decoder's limit.
`pictures_that_do_not_come_out_of_the_decoder_are_counted` and `no_loss_is_told_of_a_stream_that_has_none`, in `crates/media/tests/inputs/timing.rs`.
