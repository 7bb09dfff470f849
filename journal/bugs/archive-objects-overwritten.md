# An upload replaced frames that were in the archive

Reports: archive-4.

A camera reused the number of a take that only the archive knew, and its frames were put over 246 of the old ones. This entry is about the store's part in that.

Objects were written without a condition, on the assumption that one name always has the same frames.

Now an upload first compares its frames with every object that overlaps them, and its manifest's owner with the stored ones. If either differs it writes nothing, and the relay keeps its frames and reports the
archive as failing. Objects are created on the condition that the name is free, where the store can do that. The frames of a damaged object are stored beside it. It costs a listing for each upload.

Test: `no_frame_is_replaced_whatever_the_bounds_and_no_other_camera_adds_any`, in `crates/storage/src/recording/archive/tests.rs`.
