# Macroblocks had more bits than H.264 allows

**Found by.** An independent test of the encoder against H.264 (review-2).

**How it showed.** Random dark and bright pixels gave macroblocks of 3,887 bits on average, where 3,200 are allowed.

**Cause.** The encoder counted no macroblock's bits, and its quantiser may fall to 1.

**Fix.** It counts those of each, and codes the frame again more coarsely if any has too many. A floor under the quantiser would have had to suit the worst noise, and so have cost every still tile its finest steps.

**Cost.** A subtraction for each macroblock, and further codings of such a frame.

**Test.** `no_macroblock_has_more_than_3200_bits`.
