# A snapshot passed for the relay's own disk

Reports: none; left open by the fix of recording-10.

A relay whose file system had been rolled back answered for one that was down, and a read missed in silence a take that only those two had known. Two homes that had both been rolled back ended a take where their snapshots did.

A snapshot has every bit that a crash at that moment would have left, and a relay believed its disk unless that showed itself to be a copy.

Now it is the other way round: something outside the disk must show that it is whole. Other relays cannot, since two may record while all the rest are down. Nor can etcd, on which saving must not wait. The host's memory can.
Each sync moves on a time stamp on the disk, and a copy of it in `/dev/shm`, before any frame counts as held. At a start:

| The host remembers | So the disk | And the relay |
|---|---|---|
| The same stamp | has every sync | answers as before |
| A later one, and more that was synced | was rolled back | is treated like one from a backup: it vouches for no end, and for no member that it has not heard |
| Nothing, as after a boot; or only what a failing disk may lose | may have been | answers for no member that it has not heard since. It still vouches for the ends of its takes |

**Cost:** availability, when two faults overlap. If one relay is down and another's host boots, or its container is made anew, `list`, `expire` and reads of whole calls fail until the first is back or off the list.
So it is after a power cut from which one relay does not return. `--take` and `--partial` read every frame meanwhile. A process that restarts on a running host costs nothing, and any one relay may be lost once the others have heard it.
After a boot a relay dials every member once. Each sync takes a few more system calls, and no more writes that it waits for.

A machine can be rolled back with its memory too, and then no relay starts at all. So a relay whose calendar leaps ahead by over 5 s answers for no member until it has heard it anew, which costs the same after a suspension or a corrected clock.

## Witnesses outside the machine

That left a host that boots, or whose memory is rolled back too. With real processes and etcd up, two homes that booted from snapshots gave `fetch` 149 frames, twelve seconds short, and it exited 0.

Others cannot show that a disk is whole, but they can catch it out. A relay gives its disk a rising *stamp*, every 5 s while it writes and every minute while idle, and tells of it once it is synced. Its peers keep the latest on their own disks, and etcd keeps it too.
The disk also lists the *gaps* between its stamps, one for each start and each leap of either clock, so that new stamps do not cover the lost ones. A witness keeps its stamp until the relay has seen it.
A relay that is shown a stamp beyond its last, or in a gap, is treated like one from a backup. A reader compares them too, in case the two have not met. A power cut loses no synced stamp, and so never looks like that.

Each of two homes that are caught in turn could take the other's word for where a take ends. So that word counts only 5 s after they have met, and after the relay itself was caught.

**Cost:** one or two more small syncs in 5 s on each relay, in the thread that syncs frames, and about 100 bytes in a heartbeat when a stamp changes. Nothing waits for etcd. A cluster of any size writes to it at most once in 2.5 s on average, and an idle one not at all;
that is about 5 MB of history a day, which the `etcd.env` that we ship compacts. A relay that has a take second-hand vouches for its end 5 s later. The formats gain `stamps-0` and `stamps-1`, `testimony` in `alive`, and `stamps` and `witnessed` in `standing`.
The simulator's disks keep no stamps, so its trials do not try this.

## What is left

Nothing outside the machine has a later stamp than the snapshot, or nothing that has is within reach yet. That takes a cluster without etcd, or whose etcd was down or rolled back too, and whose other relays were as well; or a snapshot from the last seconds
(5 s to 10 s for a peer's disk, and 2.5 s more for each member for etcd). To close that, a frame could count as saved only once a third party knew of it, and two relays must save alone. In each case there is a second history that leaves every running node, every disk within reach and etcd with the same bits, and in which the read must succeed:

| What happened | What looks the same | Test |
|---|---|---|
| Both homes saved more, were rolled back, and booted | The power failed at the time of the snapshots. Failing would fail every such take for good. The read says that the camera never ended it | `known_issue_a_take_ends_early_if_all_that_knew_of_its_end_is_rolled_back` |
| Both saved more, and went on from snapshots of their memory | The camera died at that time, and both were suspended | `known_issue_a_take_ends_early_if_its_homes_are_rolled_back_with_their_memory` |
| A machine saved a take with a relay that is now down, and went on from its snapshot, clock and all | That relay died at the time of the snapshot | `known_issue_a_machine_that_is_rolled_back_with_its_memory_and_clock_answers_for_a_relay_that_is_down` |
| It saved such a take after its upgrade, and went back to a snapshot from before: in a new container, or the earlier release recorded on it again | This is its first start after the upgrade, and the other is stopped for its own | `known_issue_a_snapshot_from_before_the_upgrade_passes_if_a_log_has_changed_since_the_boot` |

Not every first start can be behind, since relays of earlier releases never say that they have told all: no upgrade could then do without the relay whose turn it is. For the same reason an upgraded relay that boots, or sees a removal, answers for none of those until they are upgraded too.
But a host that has *booted* from such a snapshot has no log that changed since its boot, and that first start is behind (`a_snapshot_from_before_the_upgrade_is_behind_after_a_boot`).
It costs the same for a relay that is upgraded with a boot, or has recorded nothing since its last.
A witness's stamp also stops showing anything after 64 more gaps, or once a machine whose clock was never set has lived past it unseen: its stamps are then those of a machine that was only cut off.

Tests: those of `crates/recorder/tests/recording/witnesses.rs`, `etcd_shows_a_relay_that_its_disk_has_lost_a_stamp_unlike_one_that_was_only_killed` with a real etcd,
`a_disk_that_was_rolled_back_to_a_snapshot_does_not_answer_for_a_relay_that_is_down`, `homes_that_are_both_rolled_back_to_snapshots_do_not_end_a_take_there`, `a_take_whose_homes_are_both_rolled_back_to_snapshots_is_fetched_only_as_a_part` with real processes,
`a_machine_that_goes_on_from_a_snapshot_of_its_memory_shows_once_its_clock_is_set`, `a_snapshot_that_lacks_a_single_sync_shows_until_the_relay_has_caught_up`, `a_disk_that_has_lost_only_what_was_not_synced_is_no_snapshot`, `a_directory_that_the_host_has_forgotten_is_behind_until_the_relay_has_caught_up`; for the cost, `after_a_power_cut_any_one_relay_may_be_lost_once_all_have_been_heard` and `a_take_that_a_power_cut_has_ended_is_whole`.
