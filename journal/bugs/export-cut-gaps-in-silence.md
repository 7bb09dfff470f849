# Export cut a gap to 10 s, and said that it had not

Reports: archive-23.

**How it showed.** By reading: after a gap of 30 s every moment was 20 s earlier in the MP4 than the guide and the warning said.

**Cause.** A limit that spared the encoding of a long still picture.

**Fix.** Gaps keep their length, for up to an hour in all. Some limit is needed, as a camera chooses its frames' numbers. Beyond it a gap is cut to 10 s, and the command says where and by how much.
The cost: a gap takes time to encode.

**Test.** `a_frame_after_a_long_gap_keeps_its_place_and_only_a_gap_of_over_an_hour_is_cut`, in `crates/media/tests/files.rs`.
