# A guide's lock lapses, and strangers get in

**Found by.** an independent test of suspected losses and wrong answers (leads-7).

**How it showed.** A guide's lock lapses, and strangers get in.

**What it takes.** All clocks jump ten minutes while the camera, the guide and etcd are away.

**Cause.** A relay ages what it remembers by the date too, since [its clocks may have stood still](../hosts-and-witnesses.md#clocks-that-stood-still). It then took the lock for lapsed, and did not wait for the catalog.

**Fix.** If a guide's lock lapses by the date alone, the relay does not bring it back, but it no longer goes by its copy of the calls either. Newcomers on shared links then wait for the catalog, or until ten minutes have passed by its steady clock.

A relay that restarts after the jump, or that never had the call, still cannot tell.

**Test.** `with_the_catalog_down_a_jump_of_the_date_lets_no_stranger_past_a_lock_before_its_time`.
