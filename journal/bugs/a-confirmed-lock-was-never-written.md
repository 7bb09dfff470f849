# A confirmed lock was never written

Found by an independent test (rights-3, rights-14, history-10).

**How it showed.** The owner's lock was confirmed, and a stranger got in: after the idle time if the guide had locked first, and at once if the relay had missed an unlocking.

**Cause.** A router wrote nothing if it thought that the order held already.

**Fix.** A lock, an unlocking and an end are always written. A lock over a lock inherits its seats. An opening would end a run that is under way, so it waits for a read of the catalog that began after the order came.

**Test.** `the_owners_lock_keeps_the_seats_of_a_guides_and_outlasts_it` and `an_order_is_carried_out_by_a_relay_that_has_missed_its_undoing`, in `crates/relay/tests/cluster/orders.rs`.

**Cost.** A repeated order is confirmed anew, so it can be pending. Opening a call that seems open fails if neither the catalog nor its camera is heard.
