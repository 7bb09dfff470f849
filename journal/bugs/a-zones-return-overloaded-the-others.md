# A zone's return overloaded the other zones

**Found by** an independent test of the live path under load, as a lead beside edge-4. It was traced in [a run of `busy-zone`](../a-zone-under-admitted-load.md#the-problem).

**How it showed.** Viewers froze after a zone had come back to a full cluster, and the relays stayed full.

**Cause.** Cameras that had been refused went on dialling the dead relays, and all got in when those came back empty. Each then insisted on a second home in a zone that was over its share already.
The check of all frames that follows a start also took most of a returned relay's CPU if the frames were small.

**Fix.** A relay takes no new camera while the other homes of its present ones are overfull. A camera that most relays have refused tries a silent one only every 10 s. The check reads at most 1,000 frames a second.

**Tests.** `a_relay_that_is_empty_takes_few_cameras_while_their_second_homes_are_overfull` in `crates/relay/tests/cluster/cpu.rs`, and `the_check_reads_at_most_a_thousand_frames_a_second_however_small` in `crates/storage/src/recording/disk.rs`.
