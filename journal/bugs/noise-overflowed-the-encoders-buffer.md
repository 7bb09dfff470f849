# A noisy picture overflowed the H.264 encoder's buffer

Reports: ingest-1.

**How it showed.** A still pattern and then noise, pushed with any stream key, wrote past a heap block and ended the whole ingest or `serve`.

**Cause.** OpenH264 gives a frame as many bytes as the raw picture has, and its CABAC writer never checks for the end. Its own rate control, which we turn off, hides that.

**Fix.** `crates/media/include/openh264_buffers.h` makes the buffer eight times the raw picture, and the crate refuses to compile without it. That bounds the worst case:

- A residual lies within 255, and the finest step is 0.625. The transforms keep energy, so the levels' root mean square is at most 409.
- A level has at most 16 bins with a context: significant, last, and a prefix of 14. The dearest cycle through CABAC's 63 states, with the worst range at every step, costs 1.33 bits a bin.
- Its sign is one bit, and its suffix at most 2 log2(level) + 1, which is concave: a mean of at most 18.4.
- That is 40.7 bits a sample. With 550 for its type and four vectors, a macroblock of 384 bytes takes at most 2,023, or 5.3 times as much.
- Before it adds escapes the encoder asks for 1.5 times that, which is under 8.

Noise really takes about a third of the bound. libaom checks its own buffer, and passes the same test. Two more ways to end a call or the process are closed: a unit over the 4 MiB that relays take is
encoded again as a coarser keyframe, and a panic on the encoders' pool is an error of that call alone. The cost is 10 bytes of memory for each encoded pixel: about 400 MB at 8K, and 100 at 4K.

**Test.** `noise_at_the_finest_quantiser_is_encoded_and_decoded`, in `crates/media/src/codec/mod.rs`, and `noise_after_a_plain_picture_makes_no_unit_that_relays_refuse`, in `encode/track.rs`.
