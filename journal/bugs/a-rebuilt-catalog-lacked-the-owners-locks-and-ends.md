# A rebuilt catalog lacked the owner's locks and ends

Found by an independent test (rights-16, history-5, operator-15).

**How it showed.** After the loss of the catalog, idle calls that were locked or ended became open.

**Cause.** Only the catalog kept them for good, and only a router with clients wrote them back.

**Fix.** The call's record keeps them too, and each node gives them to a new catalog. See [the decision](../lasting-orders.md).

**Test.** `the_owners_lock_outlasts_the_loss_of_etcd`, in `crates/cli/tests/cluster/api/rights.rs`.
