# Late reports billed a call twice

**Found by** an independent test of the API and its events (api-6), and an independent check of a whole cluster (history-2, history-8).

**How it showed.** One relay was cut off from etcd. Its viewers timed out and joined again, and a call of 45 s ended twice, with 45 and 39 live seconds.

**Cause.** The ledger took a relay's silence for its viewers', forgot an end after 15 s, and took a queued report for news.

**Fix.** A stay waits for two minutes for the only relay that knows of it. What is closed is remembered for two hours, and a later report adds only what no event has counted, as `usage.added`. See [the design](../usage-by-measured-time.md).

**Test.** `a_relay_that_is_cut_off_from_the_catalog_is_waited_for`, `a_relay_that_everyone_has_left_revives_nothing_when_it_returns` and `any_cuts_from_the_catalog_give_the_same_totals`, in `crates/server/src/events/tests/bills.rs`.
