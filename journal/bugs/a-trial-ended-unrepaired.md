# Two trials ended with a catalog that was not clean

**Found by.** Random trials (seeds 11270109931 and 11270109954).

**How it showed.** In each, one of three relays drained for good, a camera restarted and the catalog had a fault. All frames were read back, but the catalog's status was not clean at the end. Both pass on 979a6056 and fail on 9562a908.

**Cause.** It has not been traced, and no fix has been tried.

**Test.** `known_issue_the_catalog_is_now_and_then_not_clean_after_a_drain_and_its_own_fault`.
