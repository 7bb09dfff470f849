# A scan gave records to takes without frames

**Found by** the project's own suite, after the fix for imported logs (operator-2).

**How it showed.** A camera that connected and left before its first frame had an empty take in every listing, once its home had restarted or an hour had passed.

**Cause.** A scan treated every take without a record as an import, and an import gets a record even if the disk has none of its frames.

**Fix.** Only a take that has frames, or whose manifest names some, counts as an import.

**Test.** `takes_that_are_put_on_a_disk_by_hand_are_in_the_first_listing` and `stored_takes_are_compared_once_after_a_restart_and_never_for_an_outage_of_the_catalog`.
