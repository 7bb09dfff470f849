# Two trials ended with a catalog that was not clean

**Found by.** Random trials (seeds 11270109931 and 11270109954).

**How it showed.** In each, one of three relays drained for good, a camera restarted and the catalog had a fault. All frames were read back, but the catalog's status was not clean at the end. Both pass on 979a6056 and fail on 9562a908.

**Cause.** The simulated operator gave up relays that were down, but not one that had drained for good, although `status` asked for that.

**Test.** `the_catalog_is_clean_after_a_drain_and_its_own_fault_once_the_relay_is_given_up`.
