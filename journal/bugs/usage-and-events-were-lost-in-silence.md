# Usage and events were lost in silence

**Found by** an independent test of known bugs and suspicions (known-9).

**How it showed.** A call was never billed if its relays restarted while etcd was down. After the loss of etcd there were no events, and `may_be_short` was false.

**Cause.** Reports waited only in memory, and `may_be_short` knew only of trimming.

**Fix.** A report that the catalog has not taken within 250 ms goes to the relay's disk. A relay that finds its reports gone from the catalog has pages say `may_be_short`. The events of a lost catalog are still not rebuilt.

**Test.** `reports_outlast_their_process_and_count_once_however_often_it_restarts` and `a_relay_notices_that_the_catalog_has_lost_its_reports_even_after_a_restart`, in `crates/server/src/events/tests/storing.rs`.
