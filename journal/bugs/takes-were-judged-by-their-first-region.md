# A take that had moved was judged by its first region

**Found by.** An independent test of the core (core-1 and core-3).

**How it showed.** After a call moved to a smaller region, `status` never said safe again. After a move to a larger one, it said safe of frames in one zone.

**Cause.** The audit wanted the copies and zones of the region in the record, while holders aim at those of their own.

**Fix.** Each frame is judged by the regions of its holders. That replaces the special case for renamed regions.

**Test.** `a_take_that_moved_between_regions_is_judged_by_the_region_of_each_frame`.
