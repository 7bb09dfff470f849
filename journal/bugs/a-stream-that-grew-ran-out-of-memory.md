# A stream that grew to 8K ran out of memory

Reports: none; found while pushing odd streams at the fix of ingest-5.

**How it showed.** A camera went from 1280 wide to 8K without reconnecting. Its pictures were wrong or missing from then on, and the status showed no problem.

**Cause.** ffmpeg's memory limit went by the first picture's size, and its decoders go on when they cannot allocate a picture.

**Fix.** The part of the limit that every stream gets is 1,792 MiB, not 768, which holds the reference pictures that H.264's and HEVC's levels allow at 8K.
The cost: a hostile small stream may take that much. It could already take more by starting at 8K.

**Test.** `a_stream_that_grows_to_8k_has_the_memory_for_it`, in `crates/media/tests/inputs/pushed.rs`.
