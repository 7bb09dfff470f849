# Restarts filled the disks

Reports: found by a tester who tried to break [the fix of drains](drained-relays-took-their-recordings-with-them.md), which had caused it.

**How it showed.** Four relays with `--copies 2` and disks 60% full were restarted in turn, as the guide says. A take then had 3.5 copies, and 3.8 after a second round. The disks were full, and a camera saved 0 of 188 frames.

**Cause.** A draining relay brought every frame up to the full number of replicas on staying relays. It cannot tell a restart from a removal, and nothing drops a spare.

**Fix.** It hands over until staying relays have all replicas but one, which in a sound cluster they have already. The last is left to repair. Nor does it copy while a holder has yet to answer or to time out.
Dropping spares was not tried: two relays that each count on the other could lose a frame.

**Cost.** From a removed relay's exit until repair has caught up, frames have one replica less, as in the last release. With `--copies 2` that is one, and `status` shows it. A holder that has just died holds up the handover for 1.5 s.
Repair still makes spares around a relay that stays away, as it always has.

**Tests.** `rolling_restarts_leave_no_spare_replicas`, `a_drain_makes_no_replica_while_a_holder_has_yet_to_answer`.
Two tests of the first fix asked for every replica at the exit, which is this bug. They now ask for all but one then, and for all ten seconds later.
