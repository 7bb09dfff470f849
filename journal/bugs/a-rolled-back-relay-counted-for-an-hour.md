# A relay that was rolled back was said to count for an hour

**Found by.** A reading of the documents (K10).

**How it showed.** The guide and the known issues said that `status` counts lost copies until the hourly scan.

**Cause.** They were out of date. Since 6caf3a0f a relay scans as soon as it finds a write of its own that it does not remember, and `status` is not clean meanwhile. A second reader confirmed that from the code.

**Fix.** The documents say so. It was thought that `list` could still count a lost copy until that scan had ended. But it counts only what holders answer, which `a_listing_never_counts_a_copy_that_went_with_a_rollback` shows.

**Test.** `a_machine_that_is_rolled_back_with_its_memory_stops_counting_as_a_copy`.
