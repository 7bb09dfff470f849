# A third copy was not made after overlapping cuts

Reports: none; found by [the outside check](../outside-check.md#the-seventeenth-round). Its likely cause was [found and mended later](../recorder-on-the-catalog.md#the-third-copy-that-never-came).

**How it showed.** Among six relays, a take of 269 frames changed homes during cuts that overlapped. 30 s after the last fault its last 79 frames were still on two disks. Nothing was lost, and `verify --two-copies` passed.

**Cause.** Not found. By reading, `recorder/repair.rs` plans no copy if the one relay that it has chosen for it has given no status.

**Test.** None: it showed in one run of six of a random mix of faults on 5fdcc5cd, and in none of five on d495e69c. So a later fix may have caused it.
