# A second copy and the recorders' messages took a thin uplink from the base

Reports: freeze-5, promises-7.

**How it showed.** On an uplink of three times the base, a recorded camera froze its viewers in 21 of 48 runs. On 2.2 times the base an unrecorded one did so after every change of home.

**Cause.** Each of the two trunks refused to go under twice the base, and the second home's went first. Decisions, confirmations and manifests took 0.2 Mbit/s more, outside congestion control.

**Fix.** On an uplink of under five times the base, the trunks' floors add up to 1.5 times it. While the ingest is well and has any of the base waiting, the second home is sent only a byte now and then, which shows that it
is alive. It gets the base from the ingest, and says what it holds, so that the camera drops that from its queue. Messages to the recorders are spaced to a twentieth of the uplink, if that is under 4 Mbit/s.

That left freezes of up to 12 s on two to three times the base, and some on up to seven times with a deep buffer. Their causes, each read from the packets:

- *The start.* The first guess is over a hundred times the base, and a whole RTT was sent at it. Now a trunk sends no tiles, and the base at twice its rate, until the spacing of its first packets has tested the guess (`cc/src/first_trains.rs`).
- *A queue taken for the path.* Those packets waited behind handshakes, so the trunk kept that queue for good. Messages then timed out and were repeated, which took half the link. A new trunk now goes by the RTT of the first handshake or of the other trunk.
- *Everything else went beside the base.* Under eight times the base, handshakes, catalogs, the recorders' messages, the backlog and the second copy now wait while the base does, or while the queue is over 40 ms (`camera/sharing.rs`).
  They wait for a second at most ([three on the thinnest](messages-kept-a-very-thin-uplink-full.md)), so that nothing starves. Under four times the base no tiles are sent.
- *Broken chains.* A unit of the base that had waited 1.5 s was dropped although later ones depended on it, and a keyframe displaced only the older half of a chain. The picture then stood until the next keyframe. Losses went again newest first.
- *Changes of ingest that gained nothing.* One handshake delays feedback by more than the timeout, so only packets that have overtaken on the other path now show a failure. An ingest that is leaving is kept, for up to 3 s, until the second home has the chain.
- *Too short a delay.* A viewer now allows for the largest unit on the camera's uplink, as it did for its own link.

| 600 random scenarios each, on seeds that nothing was tuned on | Runs with a freeze | With a gap over 400 ms | Over 300 ms | Stall, ms a minute | Mean age, ms |
|---|---|---|---|---|---|
| Two to three times the base | 73 to 11 | 108 to 18 | 142 to 44 | 4,333 to 1,363 | 401 to 349 |
| Three to seven times | 21 to 0 | 38 to 1 | 73 to 3 | 893 to 183 | 297 to 299 |

**Cost.** On such an uplink a frame is reported saved up to a second later, and there are fewer tiles. The second home may be behind when the ingest dies. On any uplink a take's first tiles leave about one RTT later.

**What is left.** A fixed camera's keyframe of 0.7 s' worth takes 370 ms on twice the base, headers included. Both homes cannot have it by then. If the ingest dies as the last packet reaches it, the camera learns so an RTT and 90 ms later,
and sends it again: at an RTT of 140 ms, 970 ms pass between two frames' arrivals. Sending both copies at once makes that 740 ms at every keyframe. So only a playout delay of about half a second would hide it, or relays that pass on parts of a unit.
On under 0.35 Mbit/s, the probes and the acknowledgements of the recorders' reports also take a quarter of the link. That could still be cut.
So it is not shown that no system could meet 500 ms here: a viewer that allowed twice for the largest unit on the camera's uplink might, at the price of that delay. Adding twice what that unit takes beyond 120 ms, up to 450 ms, did not:
on 2.1 times the base, 140 ms away and with three ingests killed, 61 runs of 150 froze for 69, and the picture was 857 ms old, not 604. It was not kept.

**Tests.** In `crates/lab/tests`: `a_recording_and_a_second_copy_leave_a_thin_uplink_to_the_base`, `a_new_second_home_leaves_an_uplink_of_twice_the_base_to_the_ingest`, `a_recorded_camera_far_away_on_twice_its_base_freezes_nobody` and
`a_camera_does_not_flood_a_thin_uplink_before_it_has_measured_it`. In `crates/cc`: `an_old_unit_of_the_base_is_dropped_only_if_later_ones_do_without_it`, `what_is_lost_of_the_base_goes_again_oldest_first` and
`a_keyframe_replaces_all_of_an_old_chain_or_none_of_it`. In `playout/tests.rs`: `the_delay_covers_the_largest_frame_on_the_cameras_uplink_too`.
What is left: `known_issue_a_far_fixed_camera_on_twice_its_base_freezes_viewers_if_the_ingest_dies_under_a_keyframe`.

**Later.** It is rarer (`a_far_fixed_camera_on_twice_its_base_seldom_freezes_viewers_when_the_ingest_dies`). [Thin links at one relay's failure](../thin-links-at-a-failure.md) has the causes, the changes and their figures.
