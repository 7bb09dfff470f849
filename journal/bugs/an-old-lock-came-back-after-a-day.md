# An old lock came back after a day, despite the catalog

**Found by.** A second reading of [what we took to have no fix](../what-access-cannot-know.md).

**How it showed.** A relay whose clocks had stood still brought the lock of a call that had been over for more than a day, and put a later call's viewers out.

**Cause.** The catalog deleted an idle room after a day, and with it the only word that its decisions were over.

**Fix.** The state of a room stays for good if anything was ever decided there. A longer time would not do, since relays measure it from their own starts, and any limit leaves the fault beyond it. The fault remains without a catalog, or if that has been lost since.

**Test.** `a_relay_whose_clocks_stood_still_brings_no_lock_into_a_later_call_of_that_name` also waits 60 hours. The test that all keys go after a day now expects that one key for a call that was locked, and a new one expects none for a call that was not.

**Cost.** About 150 bytes in the catalog for each call that has had a lock or a ruling.
