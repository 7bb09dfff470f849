# A pool needed the catalog to drain a tiler or to restart a front

**Found by.** An independent test of the clients and connectors (clients-25).

**How it showed.** While etcd was down, a tiler that was told to drain moved no call. A restarted front refused every camera as too busy, beside two idle tilers.

**Cause.** A drain moved on only after a good exchange with the catalog, and peers were kept only in memory.

**Fix.** Each turn gives the ingest its last known peers, whatever the catalog does. A file in the spool keeps them through a restart. Their room may be out of date, which costs a refused offer. A peer that has restarted with a new certificate is reached only once the catalog is back.

**Test.** `without_etcd_a_front_restarts_into_its_pool_and_a_tiler_drains`.
