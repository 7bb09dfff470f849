# The lock went while a viewer waited

Found by an independent test (rights-6).

**How it showed.** With the camera away for over ten minutes and a viewer waiting at another relay, a stranger and a removed viewer got in.

**Cause.** Only the ingest and a guide's relay told the catalog that the run goes on.

**Fix.** While no take is live, any relay with a waiting viewer does, if anything has been decided.

**Test.** `one_who_waits_for_an_unfinished_take_keeps_the_lock_at_any_relay`, in `crates/relay/tests/cluster/orders.rs`.

**Cost.** Each such relay writes to the catalog every 20 s.
