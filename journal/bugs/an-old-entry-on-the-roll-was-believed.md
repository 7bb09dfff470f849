# An old entry on the roll was believed

Reports: found by a tester who tried to break [the roll](relays-that-were-lost-together-were-forgotten.md), on real processes. The roll had brought about all four.

- Two relays of an earlier release were each down once during a rolling upgrade, and later lost. Two that then started took them for deleted: `fetch` exited 0 with 90 of 179 saved frames.
- The same after etcd was restored from a backup of when the two were stopped in order: 86 of 176.
- A lost relay that was deleted during an upgrade came back with the next restart, so that one more failure failed reads.
- A relay with a full or read-only disk drained and exited 0. One that was added in its place took it for lost, and every read failed.

**Cause.** The roll was taken never to be behind. But an earlier release writes its records without it, and a backup has the past. The revisions that guarded against the second were only in memory.
And `drained` was written only with `has_left`, which needs a disk that takes the last known list.

**Fix.**

- Each line of the last known list has the `revision` of that member's record. `kept` or `drained` counts only if it is no older, and never against a list without revisions. A relay that does not believe it puts the member back on the roll.
- An entry that is older than a record is ignored. Any relay that sees that writes the entry which the record calls for, if neither key has changed meanwhile.
- Only earlier releases may have seen a deletion. At its first start, an upgraded relay whose list lacks a member of the roll writes `unknown` there, if it or another that still runs has been in etcd since that entry.
  That is no removal: a relay that still misses the member puts it back.
- A drain that ends well writes `drained` even without `has_left`.

**Cost.** A number in each line of that file, which earlier releases ignore. A relay that was down during a removal brings the removed one back as lost, aloud, if its list is from an earlier release, or from before etcd was replaced. It did so before the roll too.

**What is left.** If only earlier releases saw an upgraded relay deleted, and they then all stop before one starts upgraded, the deleted one can be back as lost and must be deleted again
(`known_issue_a_deletion_that_no_upgraded_relay_saw_is_undone_if_all_stop_for_the_upgrade`). The third rule was the attempt at that, and mends it for a rolling upgrade.
Without its condition it would mend this too, but a relay that was down while another was added and lost finds the very same, and would then leave out that one's takes in silence.

Tests: in `crates/membership/src/etcd/tests.rs`, `a_removal_from_before_a_relays_return_is_not_believed_after_a_restart_either`, `the_roll_is_mended_after_the_records_of_an_earlier_release` and `a_removal_that_only_an_earlier_release_has_seen_outlasts_the_upgrade`;
with a real etcd, `a_relay_that_cannot_write_its_list_is_on_the_roll_as_drained_all_the_same`.
