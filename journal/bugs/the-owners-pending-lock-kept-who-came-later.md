# The owner's pending lock kept whoever came in after it

**Found by.** An independent test of who is let in (doors-9).

**How it showed.** The owner locked a call at a relay that was cut off. Eve came in beyond the partition two seconds later. When that ended the lock was confirmed, and she went on watching without a knock.

**Cause.** A guide's relay keeps a census, and names the seats that were held when it was cut off. The owner's relay has none, so it named those that were held when the partition ended.

**Fix.** A home's ledger records since when each seat has been held. The relay that has locked says how long ago that was, and the home leaves out the seats that came more than a census's interval later.
The lock's own date was tried first. A relay that had no part in the call dates it by its wall clock, and one that was two seconds behind put out a viewer who had been in.

**What is left.** A relay that has become a home since the lock, or has since been sent a backlog of seats, cannot tell who came when, and reports all. So do the homes if they name the seats themselves, as when the catalog has brought them the lock during the partition.

**Test.** `whoever_comes_while_the_owners_lock_is_beyond_a_cut_is_out_once_that_is_heard` in `relay/tests/cluster/locks.rs`.
