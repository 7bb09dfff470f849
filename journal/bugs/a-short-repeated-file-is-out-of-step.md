# A short repeated file of MPEG-TS gets out of step

**Found by.** An independent test of the fixes of inputs (fixes-82).

**How it showed.** The sound of a clip of 1 s was up to 320 ms early in later passes. Clips of 2 and 3 s held.

**Cause,** by reading. Each pass began its timestamps again. The clock looks 1.2 s ahead to judge a step back, and so saw the next pass's too.

**Fix.** [The file is still read again](a-repeated-file-lost-its-first-pictures.md), and each pass gets timestamps that go on from the last.

**Test.** `so_is_each_pass_of_a_short_one`.
