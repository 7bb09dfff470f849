# A new ingest took a replaced key while the catalog was down

**Found by.** Reading what an ingest does that has no copy of the calls.

**How it showed.** With an empty spool and no catalog in reach, an ingest let a replaced key of `panorelay token` go live, and called the API's present key wrong.

**Cause.** It took a call without a record for one that has none. It could have asked the relays, but their list is in the catalog.

**Fix.** Until it has reached the catalog, it takes that list from the relays that it publishes to. Until it has a copy from either, it leaves its cameras' streams in the spool.

**Test.** `a_new_ingest_that_cannot_reach_the_catalog_takes_only_the_calls_present_key`, in `crates/cli/tests/cluster/api/rights.rs`.

**Cost.** A new ingest shows nothing live while it reaches neither the catalog nor the HTTP port of a relay that has a copy.
