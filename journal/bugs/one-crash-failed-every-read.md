# One relay's crash failed every read

**Found by.** An independent test of the operator's tools (operator-20).

**How it showed.** A relay with 100,000 takes was killed just after a take had begun. All reads failed for 16 s.

**Cause.** The fingerprint on its disk was up to a second old, so it took the disk for an import, and listings waited for the whole scan.

**Fix.** The fingerprint has 256 parts. The scan begins with the takes of the parts that differ, and listings wait only for those. The proposed fix went by the dates of files, which an import can preserve.

**Test.** `a_crash_just_after_a_take_began_holds_up_no_read_for_a_whole_scan`.

**Cost.** `catalog-memory` grows by about 1 KB.
