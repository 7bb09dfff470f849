# A deleted take stalled a rolling upgrade

**Found by.** An independent test of the operator's tools (tools-31).

**How it showed.** With one relay upgraded from 979a6056, `status` no longer said that recordings are safe, and gave no reason.

**Cause.** The auditor counted a tombstone as short until three disks had reported it. The older relays had it, but never report that.

**Fix.** A relay's record says whether it reports tombstones, and the auditor waits only for those that do.

**Test.** `a_tombstone_does_not_wait_for_a_relay_whose_release_cannot_report_it`.
