# A source's slow clock erased an imported recording

**Found by.** A review of the rule for foreign tombstones.

**How it showed.** A take was imported, and its source then deleted it by a clock that was behind. The next import erased it here.

**Cause.** The tombstone's date was before the import, which passed for proof that the take came from a disk that had missed the deletion.

**Fix.** Such a take is [withheld](../foreign-tombstones.md), and only the operator erases it.

**Test.** `a_clock_that_is_behind_erases_no_imported_take`.
