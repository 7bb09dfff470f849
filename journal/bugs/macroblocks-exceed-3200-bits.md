# Macroblocks have more bits than H.264 allows

**Found by.** an independent test of the encoder against H.264 (review-2). It is open.

**How it showed.** Macroblocks have more bits than H.264 allows.

**What it takes.** A fixed camera films random dark and bright pixels.

**Cause.** The test read the code of a322ce73, and points to `encoder.cpp:86`.

**Fix.** None has been tried.

**Test.** `known_issue_macroblocks_exceed_3200_bits`, which is expected to fail.
