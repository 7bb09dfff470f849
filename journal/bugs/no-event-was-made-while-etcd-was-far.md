# No event was made while etcd was far

**Found by** an independent check of whole clusters (record-7).

**How it showed.** With a round trip of 200 ms to etcd, a call had no event 100 s after its end, and nothing was logged.

**Cause.** The keeper made ten requests in a row and then slept for a second. Ticks over 2.5 s apart counted as a break, and each break began a wait of six ticks anew.

**Fix.** A tick says for how long the keeper has held its lease without a lapse, and that time is no break. A break that another overtakes still lets time go on, so a catalog that fails every few seconds stops nothing either.
The keeper sleeps only for the rest of its second, and logs a ledger that has stood still for 30 s. A relay appends up to 16 waiting reports in one write, since one at a time takes two round trips each.
[The design](../a-far-catalog.md) has the options.

**Test.** The three in `crates/server/src/events/tests/distance.rs`.
