# A visit's page left out late usage

**Found by** an independent check of whole clusters (record-2).

**How it showed.** A relay was cut off from etcd for 125 s. Its nine viewers were billed rightly, but the page had six of them, each with 0 s, and no `may_be_short`.

**Cause.** The page ignored `usage.added`. That event came after the visit's last, and did not say which visit it was of.

**Fix.** Each `usage.added` is of one visit, and has `used_ms`. A participant of whom no event has told has `joined_ms`. The list and the page fold those in, and the page says `may_be_short` while something has ended `unheard` and no addition has come.
The list of visits leaves out the additions that an earlier release has stored in the catalog, since its index does not mark them.

**Test.** `each_visits_page_agrees_with_its_bill_however_late_a_relay_reports` and `a_page_says_that_it_may_be_short_while_a_relay_has_yet_to_report`, in `crates/server/src/events/tests/bills.rs`.
