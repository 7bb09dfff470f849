# The tally missed takes that had only been deleted

**Found by.** An independent test of the catalog's fixes (fixes-60).

**How it showed.** In a slow upgrade from 979a6056, the one upgraded relay counted the retired takes and died. One of them was deleted before it returned. Reads then failed, saying that the archive lacked takes, until `catalog rebuild`.

**Cause.** The [tally](../retired-takes.md#the-tally) assumes that the catalog forgets no take. An auditor of 979a6056 removes a tombstone's record once the archive has it, and tombstones were adopted only once in an epoch.

**Fix.** While the tally misses takes, an auditor that has not yet been through the archive goes through it, enters the tombstones that have no record, and counts again.

**Test.** `a_counted_take_is_not_missed_after_an_earlier_release_has_removed_its_tombstones_record`.

**Cost.** Reads still fail until that pass has ended, which takes seconds for a small archive. To make the pass before calling a group short would let reads succeed for that long without a take that is really lost.
