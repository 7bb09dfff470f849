# A lost catalog billed a call twice

**Found by** an independent test of the operator's tools (ops-13).

**How it showed.** etcd was lost just after one relay had copied a `call.ended` to its disk. After the restore the webhook got two of them, with different ids and the same usage.

**Cause.** A copier writes events before the ledger that has made them. The disk gave back all its events along with its earlier ledger, which made the last ones again.

**Fix.** Before a disk is given back, it drops the events that its ledger has not made and that were never published. The relays repeat their last reports, so those facts are told once.
Copying the ledger first is no cure, since a new snapshot would then stand for events that no disk has yet.

The new trial also showed that a second loss during the refill said `may_be_short` although nothing was lost. A relay named its own report of the first loss as the last that the ledger must have. It now names its last report of usage.

**Test.** `each_fact_is_told_once_though_the_catalog_is_lost_between_any_two_requests` and `each_fact_is_told_once_though_the_catalog_is_lost_again_while_it_is_refilled`, in `crates/server/src/events/tests/copying.rs`.
