# A take that was deleted during a read was called lost

**Found by.** An independent test of reads.

**How it showed.** The read said that saved frames were lost.

**Cause.** Its second look at the take ignored the tombstone.

**Fix.** The read still fails, and says that the take was deleted.

**Test.** `a_take_that_is_deleted_during_a_read_is_not_called_lost`.
