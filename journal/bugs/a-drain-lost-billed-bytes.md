# A drain lost billed bytes

**Found by** an independent test of known bugs and suspicions (known-32).

**How it showed.** After 20 orderly restarts of its relay, a viewer was billed 67% of what it had received.

**Cause.** Nothing waited for the reporter before the process ended.

**Fix.** A relay that stops reads every meter a last time, and gives that to the catalog or else to its disk. With the catalog down, a stop takes a second longer.

**Test.** `the_last_reading_has_all_that_was_not_yet_counted`, in `crates/relay/tests/cluster/meters.rs`.
