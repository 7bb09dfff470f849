# A copy of etcd passed for the same one

- **Found by** an independent test of the operator's tools (tools-8).
- **How it showed.** Two relays of three were pointed at a restored snapshot, and `fetch` succeeded with 58 of 177 frames.
- **Cause.** Any etcd with the cluster's name and ids counted as another address of the first.
- **Fix.** The relay writes a random key to one, and looks for it in the other.
- **Test.** `a_relay_is_refused_another_catalog_while_its_cluster_uses_the_first`.
