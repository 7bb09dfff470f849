# The camera's connection was blamed for a missing standby

**Found by** an independent test of a whole cluster's record (record-6).

**How it showed.** A call asked for a standby in a pool with one tiler, and had a `camera.problem` of the kind `connection`.

**Cause.** A front joined three different notices in one text, and its tiler took them all for the connection's.

**Fix.** Each notice is sent with what it is about. A missing standby and a spool that fails are in the call's `problem`, and make no event.

**Test.** `only_what_has_happened_to_the_cameras_connection_is_blamed_on_that`, in `crates/ingest/src/status.rs`.
