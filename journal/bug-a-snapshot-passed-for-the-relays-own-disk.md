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

**What is left.** If both homes are rolled back *and* their hosts boot, and no other relay has heard of a frame saved since, the take is ended where the snapshots end. Every disk and every memory in the cluster is then just what a power cut at the time of the snapshots
would have left. A read could only fail after every power cut in mid-take as well, and for good, since no relay is left that could ever lift the doubt. It says that the camera never ended the take
(`known_issue_a_take_ends_early_if_all_that_knew_of_its_end_is_rolled_back`). Witnesses hear of saved frames every 2 s, so this takes a cluster of two, one whose other relays were away or rolled back too, or snapshots from a take's last seconds.
etcd holds no stamps, and so is no such witness. It could be one where it is within reach, which has not been tried: a stamp written there now and then would show a snapshot older than that, but could never show that a disk is whole.

A snapshot from before the upgrade has no `origin`, and after a boot is just what the first start of this release finds. That start cannot be behind, since relays of earlier releases never say that they have told all, and reads would fail as
each was stopped for its own upgrade (`known_issue_a_snapshot_from_before_the_upgrade_passes_after_a_boot`). For the same reason an upgraded relay that boots, or sees a removal, answers for none of those until they are upgraded too.

A machine can be rolled back with its memory too, and then no relay starts at all. So a relay whose calendar leaps ahead by over 5 s answers for no member until it has heard it anew, which costs the same after a suspension or a corrected clock.
Until that leap the machine is in every bit the one that it was, so it and the relays that were away act as if the relay that is down had died at the snapshot, when a read must succeed
(`known_issue_a_machine_that_is_rolled_back_with_its_memory_and_clock_answers_for_a_relay_that_is_down`). Even after the leap it vouches for the ends of its takes, as it must after a suspension
(`known_issue_a_take_ends_early_if_its_homes_are_rolled_back_with_their_memory`).

Tests: `a_disk_that_was_rolled_back_to_a_snapshot_does_not_answer_for_a_relay_that_is_down`, `homes_that_are_both_rolled_back_to_snapshots_do_not_end_a_take_there`, `a_take_whose_homes_are_both_rolled_back_to_snapshots_is_fetched_only_as_a_part` with real processes,
`a_machine_that_goes_on_from_a_snapshot_of_its_memory_shows_once_its_clock_is_set`, `a_snapshot_that_lacks_a_single_sync_shows_until_the_relay_has_caught_up`, `a_disk_that_has_lost_only_what_was_not_synced_is_no_snapshot`, `a_directory_that_the_host_has_forgotten_is_behind_until_the_relay_has_caught_up`; for the cost, `after_a_power_cut_any_one_relay_may_be_lost_once_all_have_been_heard` and `a_take_that_a_power_cut_has_ended_is_whole`.
