# A guide's lock lapses, and strangers get in

**Found by.** an independent test of suspected losses and wrong answers (leads-7).

**How it showed.** A guide's lock lapses, and strangers get in.

**What it takes.** All clocks jump ten minutes while the camera, the guide and etcd are away.

**Cause.** A relay ages what it remembers by the date too, since [its clocks may have stood still](../hosts-and-witnesses.md#clocks-that-stood-still). It then took the lock for lapsed, and did not wait for the catalog.

**Fix.** If a guide's lock lapses by the date alone, the relay does not bring it back, but it no longer goes by its copy of the calls either. Newcomers on shared links then wait for the catalog, or until ten minutes have passed by its steady clock.

It tells the other relays so with its word on the hosts. A home that never had the call needs that word from most witnesses before it admits anyone, and then waits too.
If every such witness has restarted since the jump or never had the call, nothing is left to tell the jump from ten minutes that have passed.

**Cost.** One relay that has been suspended with a guide's lock can keep newcomers on shared links out of that call for up to ten minutes, while the catalog is out of reach.

**Test.** `with_the_catalog_down_a_jump_of_the_date_lets_no_stranger_past_a_lock_before_its_time`, and `homes_that_never_had_a_call_are_told_that_a_jump_of_the_date_may_hide_its_lock`.
