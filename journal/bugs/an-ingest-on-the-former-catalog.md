# An ingest on the former catalog admitted replaced keys

**Found by.** an independent test of the operator's procedures (ops-6).

**How it showed.** The catalog was moved from a folder to etcd, but the ingest was started with its old settings. The owner replaced a call's stream key. A camera with the old key went live and was recorded, and nothing was logged.

**Cause.** The former catalog kept the cluster's id, so it admitted the ingest. A node that is level with its catalog does not ask the relays for changes.

**Fix.** Nodes compare their catalog with the relays', and [give up the one that was chosen earlier](../one-catalog-in-force.md). The ingest logs that, and takes the calls from the relays. It refuses to start on that catalog again.

**Test.** `an_ingest_that_is_left_on_the_former_catalog_obeys_a_key_that_is_replaced_in_the_new`.
