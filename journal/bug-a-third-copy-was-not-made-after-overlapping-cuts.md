# A third copy was not made after overlapping cuts

Reports: none; found by [the outside check](outside-check.md#the-seventeenth-round). **Open; no fix has been tried.**

**How it showed.** Among six relays, a take of 269 frames changed homes during cuts that overlapped. 30 s after the last fault its last 79 frames were still on two disks. Nothing was lost, and `verify --two-copies` passed.

**Cause.** Not found.

**Test.** None: it showed in one run of a random mix of faults.
