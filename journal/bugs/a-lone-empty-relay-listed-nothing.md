# A lone relay with an empty disk listed nothing, and succeeded

**Found by.** An expected failure, and a second reading of the argument that it had no fix.

**How it showed.** With the catalog lost and only a wiped relay running, `recording list` warned and exited with 0, and the API's `may_be_short` was false.

**Cause.** That state cannot be told from a new cluster, which was given the benefit of the doubt.

**Fix.** An empty listing fails while exactly one disk has reported and it was empty. One disk can have saved nothing, so no read is lost. `serve` and any cluster with two disks list as before, as does one that keeps no recordings. A majority of empty disks still passes for a new cluster.

**Test.** `a_lone_relay_with_an_empty_disk_and_an_empty_etcd_fails_its_listing`, `known_issue_a_majority_of_empty_disks_passes_for_a_new_cluster`.

**Cost.** A new cluster's `list` and `expire` fail, and `recording.finished` waits, until its second recording relay has started.

**Replaced.** [Only a command fills an empty catalog](../founding-a-cluster.md), so that fix and its tests are gone. The test is now `a_majority_of_empty_disks_does_not_pass_for_a_new_cluster`.
