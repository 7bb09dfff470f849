# A short repeated file of MPEG-TS gets out of step

**Found by.** An independent test of the fixes of inputs (fixes-82).

**How it showed.** The sound of a clip of 1 s was up to 320 ms early in later passes. Clips of 2 and 3 s held.

**Cause.** It has not been traced.

**Fix.** None. [Reading the file again](a-repeated-file-lost-its-first-pictures.md) stays, since without it pictures are lost.
