# A node that was behind the catalog admitted what was withdrawn

Found by an independent test (known-1, known-5).

**How it showed.** A relay and an ingest without etcd took a revoked token and a replaced key. A relay on a slow link never caught up.

**Cause.** The catalog was the only source of records, and a page of a thousand did not cross that link within the timeout.

**Fix.** A node that is behind asks the relays. Pages of records start at 32, and grow only while they come quickly. See [the decision](../lasting-orders.md).

**Test.** `a_relay_that_cannot_read_the_catalog_takes_the_newest_records_from_the_others`, in `crates/cli/tests/cluster/api/rights.rs`.
