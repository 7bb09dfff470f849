# Nothing missed a take that the archive lost along with the catalog

**Found by.** A second reading of the argument that this had no fix.

**How it showed.** Reads of its call succeeded without it, and `status` was safe.

**Cause.** Disks forget archived takes, so only the catalog and the archive named it.

**Fix.** Every disk keeps [a count of the retired takes](../retired-takes.md#the-tally), with which a rebuilt catalog is compared.

**Test.** `a_retired_take_that_is_lost_with_the_catalog_is_missed_aloud_until_it_is_given_up`, `a_rebuild_misses_no_retired_take_that_the_archive_has_or_has_erased`, and for what is left, `known_issue_a_take_that_is_lost_with_the_catalog_before_it_is_counted_is_not_missed`.
