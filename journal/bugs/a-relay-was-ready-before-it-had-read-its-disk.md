# A relay was "ready" before it had read its disk

Reports: found by a tester of the operator's tools.

**How it showed.** In a rolling upgrade on slow disks, `status` showed a relay as ready whose recorder answered nobody for 140 s. The operator restarted the next, nothing was saved for 145 s, and the camera gave up some 1,700 frames.

**Cause.** `status` called every relay ready that answered and did not drain.

**Fix.** It is `starting` until its recorder has read the disk. A drain waits for that too, and fails without it. `/ready` is as before: the relay does take calls, and a load balancer must not keep them from a cluster that has restarted.

**Cost.** `health` in `GET /status` has a new value, which the `status` command of an earlier release cannot read.

**Test.** `a_relay_that_still_reads_its_disk_says_so_and_has_handed_nothing_over`.

**During the upgrade.** A tester of this fix found that a relay of the last release, which knows nothing of `is_loading`, still reports an upgraded one as `ready`. Released relays cannot be changed, so the guide and the changelog say to ask an upgraded one.
