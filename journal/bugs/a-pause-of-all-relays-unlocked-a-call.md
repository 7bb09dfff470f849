# A pause of all relays unlocked a call

Found by an independent test (known-34).

**How it showed.** After a pause of over ten minutes, a stranger and a removed viewer watched.

**Cause.** The sweeper counted the time between two listings whole.

**Fix.** A gap counts for about two intervals at most. The test of the sweeper had relied on skipped time, and now lets the ten minutes pass.

**Test.** `a_pause_of_all_relays_is_no_idle_time`, in `crates/relay/tests/cluster/orders.rs`.
