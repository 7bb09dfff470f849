# The camera's connection is blamed for a missing standby

**Found by.** an independent test of a whole cluster's record (record-6). It is open.

**How it showed.** The camera's connection is blamed for a missing standby.

**What it takes.** The call asks for one, and the pool has one tiler.

**Cause.** The test read the code of a322ce73, and points to `crates/ingest/src/status.rs:180`, `pool/notices.rs`.

**Fix.** None has been tried.

**Test.** `known_issue_a_missing_standby_is_blamed_on_the_camera`, which is expected to fail.
