# A wrong clock was billed to viewers

**Found by** an independent test of the API and its events (api-22).

**How it showed.** With one relay's clock 180 s ahead, a stay in a call of 25 s had 204 seconds.

**Cause.** A stay's start and end were dates by different clocks.

**Fix.** All reports are placed on one timeline. See [the design](../usage-by-measured-time.md).

**Test.** `no_wrong_clock_is_billed_whether_it_is_a_relays_or_the_keepers`, in `crates/server/src/events/tests/bills.rs`.
