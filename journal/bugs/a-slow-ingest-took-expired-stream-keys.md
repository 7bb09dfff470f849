# An ingest with a slow clock took expired stream keys

**Found by.** An independent test of the fixes (fixes-71).

**How it showed.** An ingest's clock was an hour behind. A camera went live and was recorded with the key of a call that had expired half an hour before.

**Cause.** The ingest knew the time of most of the cluster's clocks, but judged only tokens by it.

**Fix.** Stream keys are judged by that time too, and the keys with which a stream passes between ingests are dated by it. An ingest still goes by its own clock for its first seconds, and while it reaches too few relays.

**Test.** `an_ingest_whose_clock_is_behind_judges_and_renews_keys_by_the_majority`, in `crates/ingest/src/key.rs`.
