# A keyframe was larger than its level of H.264 allows

**Found by.** An independent test of the encoder against H.264 (review-1).

**How it showed.** A still tile of very fine detail had a keyframe of 398,661 bytes, where its level allows 259,200.

**Cause.** The level was chosen by size, rate and references, and nothing limited a frame's bytes.

**Fix.** The encoder compares each frame with its level's limit, and codes it again more coarsely until it fits. A keyframe has the lower limit of a decoder's first picture. OpenH264, which serves processors without AVX2, is not checked.

**Cost.** Such a frame is coded several times, in steps of up to 5. Larger steps, taken from the excess alone, overshot: one picture of noise fell to 21 dB. A large picture of black and white noise now has 24 dB at best, where it had over 30. Real footage was under the limit by a quarter or more.

**Test.** `no_frame_is_larger_than_its_level_allows`.
