# A cluster's own folders were set aside after a move

- **Found by** a review of [the cluster's id](../cluster-id.md).
- **How it showed.** It was never released. If new relays used a new catalog first, the old relays' calls and revocations were set aside, and those that were still stopped were not awaited.
- **Cause.** A folder that had known another address counted as an import.
- **Fix.** A relay that keeps its id stops unless the catalog is older than its folder's cluster, and so cannot be its successor. `panorelay catalog join` then says that both are one cluster, and a new id that they are not.
- **Test.** `an_old_relay_whose_new_catalog_is_in_use_stops_until_it_is_said_to_belong_there`.
