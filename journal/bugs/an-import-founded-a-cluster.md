# An imported folder founded a cluster

**Found by.** an independent test of the operator's tools, as a lead.

**How it showed.** A new cluster whose first relay was on an imported folder took over the other's calls, and waited for its relays.

**Cause.** Any folder was believed by an empty catalog, since its cluster may have moved there.

**Fix.** A folder that has both a new relay's id and a new catalog's address may be either, so the relay stops and says how to do each. A folder of 979a6056 does not name its catalog, so a new relay's id is enough. One from before the catalog has no epoch that `catalog join` could name, and is still believed.

**Test.** `an_imported_folder_founds_no_cluster`, and the two tests beside it.

**Cost.** A move that also gives the first relay a new id needs `catalog join`.

**Replaced.** [Only a command fills an empty catalog](../founding-a-cluster.md), so that fix and its tests are gone. The test is now `a_folder_without_an_id_is_admitted_only_while_a_restore_names_its_relay`.
