# With every relay dead, the status said `live` and had no problem

Reports: ingest-15.

**How it showed.** An unrecorded call never had a `problem`. The reason for a dead decoder also vanished within seconds.

**Cause.** Only the start was checked for an answer, and any saved frame cleared any problem.

**Fix.** The publisher asks its camera five times a second whether a home answers, and reports half a second without. A call is `starting` until one has.
Problems of relays, of the stream and of saving are kept apart, and each is cleared only by its own remedy.

**Test.** `the_status_says_when_no_relay_has_a_call_and_when_one_has_again`, in `crates/cli/tests/cluster/cameras.rs`.
