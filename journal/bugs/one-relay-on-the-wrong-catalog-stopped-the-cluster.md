# One relay on the wrong catalog stopped the cluster

**Found by.** an independent test of the fix for moves of the catalog (moves-1, moves-2 and moves-4). It was in no release.

**How it showed.** After a move, one relay started first with its old settings. Or a relay without recordings was restarted on a new etcd while the others ran. The others then gave up the real catalog, and nothing was saved or read. And with one machine off, moving relays started 3 s apart.

**Cause.** Each node that moved dated its new store as the latest, and one relay's word made the others give up theirs.

**Fix.** Only `catalog restore` dates a store, and a node gives up its own only for one that most relays use. [The design](../one-catalog-in-force.md#a-wrong-first-version) has more.

**Test.** `a_relay_that_starts_first_on_the_wrong_catalog_does_not_shut_the_others_out`.
