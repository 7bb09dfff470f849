# A call's own limit fired the alert that the cluster is full

**Found by.** An independent test of an integration by the guides (site-4).

**How it showed.** One viewer beyond `max_viewers` fired the critical alert `ViewersRefused` on an idle cluster.

**Cause.** The counter had only the reason that viewers are told. A home gave the same answer for a call's limit as for a lack of room.

**Fix.** A home answers `at_limit`. That, a viewer's window too many, and a recording or call that cannot be found at the moment are counted under the reason `busy`. Viewers are told the same as before, and the alert's rule is unchanged.

**Test.** `relay/tests/cluster/own_limits.rs`.
