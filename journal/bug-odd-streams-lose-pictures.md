# Three odd streams lose pictures without a word

Reports: none; found while pushing odd streams at the ingest. All three are open, and in the README's known issues.

**Pictures whose timestamps jitter.** With ±30 ms at 30 frames/s, 6 to 18 of 180 pictures were dropped, depending on the pattern. `input/timeline.rs` gives each frame the picture
of its own time, with 8 ms to spare, so of two pictures that fall in one frame only one is shown. A fix must smooth the timestamps, and still tell jitter from a loss.

**One stray timestamp at the start.** A packet of sound at 0.1 s that was stamped 2 or 3.5 s ahead cost 3 of 180 pictures, evenly spread. The frame rate was found to be 29.42, not 30:
the stray leaves a gap in the pictures that are studied. `frame_rate` in `input/push/mod.rs` believes ffprobe to within 10%, and later only a rate 15% higher starts a new decoder.

**10-bit 8K with 16 reference pictures,** which no level of H.264 allows, lost 5 of 20 pictures. The cause has not been confirmed; the decoder's limit of memory is the suspect.

**Tests.** `known_issue_pictures_whose_timestamps_jitter_are_dropped` and `known_issue_a_stray_timestamp_at_the_start_lowers_the_frame_rate`, in `crates/media/tests/inputs/pushed.rs`,
are expected to fail. The third has none, since it would take gigabytes of memory.
