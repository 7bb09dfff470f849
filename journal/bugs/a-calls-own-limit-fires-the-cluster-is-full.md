# The critical alert `ViewersRefused` fires on an idle cluster

**Found by.** an independent test of an integration by the guides (site-4). It is open.

**How it showed.** The critical alert `ViewersRefused` fires on an idle cluster.

**What it takes.** One call reaches its own `max_viewers`.

**Cause.** The test read the code of a322ce73, and points to `crates/relay/src/viewers.rs:214`, `viewers.rs:103`.

**Fix.** None has been tried.

**Test.** `known_issue_a_calls_own_limit_fires_the_cluster_is_full`, which is expected to fail.
