# Tests that were eased

A review of the changes between 06bdbae and 979a6056 found 18 that left a test less strict, or doubtful. These are the verdicts of a reader who wrote none of them.
The tests of access (E1, E5, E14) and of sound (E4) go with their bugs. E15 and E18, which concern measurements and outside scripts, were not reviewed.
Expected failures are named without their prefix, `known_issue_`.

| | Change | Verdict |
|---|---|---|
| E2 | Three expected failures of short reads came to pass on a warning (6caf3a0f, d33538e9) | **Put back,** beside the tests of the warnings: `a_catalog_that_is_restored_without_a_rebuild_is_short_while_all_who_know_are_down`, `an_end_that_an_earlier_release_presumed_for_an_idle_camera_passes_for_its_own` and `a_lone_relay_with_an_empty_disk_and_an_empty_etcd_lists_nothing`. The first and the last asked for frames of which no running relay can know, so they now also accept a read that fails. A warning is not enough |
| E3 | Freezes of far viewers (bcfcd05e) | The test that allowed no freeze on seeds 1 to 4 **is as strict** as `a_far_viewer_on_twice_the_base_now_and_then_freezes_under_a_keyframe`, which allows none on 1 to 99. The shared link's seeds, rate and fault are **put back** as `viewers_who_share_a_thin_link_now_and_then_freeze_in_a_run_with_a_failure`. The deleted search for a keyframe from two relays is **put back, but only with `--ignored`:** seven minutes on two threads found no freeze, so whether it still fails is not known |
| E6 | A take without its chains fails its call's read (a06839e9) | **Put back:** `a_camera_that_really_saves_broken_frames_fails_reads_of_its_whole_call` |
| E7 | Saving at ingests that pass only small packets (e6f92b4f) | **As strict.** The steps and the limit of 2 s are unchanged, and RTTs under 130 ms must still pass. The system went back, and not the test |
| E8 | The longest wait in a flash crowd (c204a7a9) | **As strict,** likewise. The limit is still 1.5 s, and the test of the median is an addition. The regression is open |
| E9 | `zone-power.toml` got three times the relays (92fdf0e1) | **Put back in the simulator,** with 25 calls for each shard and for 45 s, on six relays: `a_zone_loses_power_under_many_recorded_calls_and_every_guard_holds`. It passes. It has no real etcd, and no other work on the machines, so it cannot show the collapse, which still has no test |
| E10 | The room of 100,000 fails, and never runs (c4b288f9) | **Not put back.** It takes 20 minutes, and stays ignored. A smaller form, with that many viewers at only three of the 150 relays, took 23 s and missed no signal. So the failure still has no test in `make test` |
| E11 | Overload trials excused any refused camera (34a3be24, 1ae98172) | **Made strict.** A refusal is excused only if [the judge finds the cluster full](bugs/the-judge-took-right-refusals-for-wrong.md). Seed 13 is in an expected failure |
| E12 | The catalog's trials (a2787ae6, 9dc8d5a5, 7cf1063b) | The load is **put back** from seed 13500000000 on, of which 24 run in `make test`. A read that fails during a fault of the store is excused only if it found no catalog, or if frames moved to the archive in that trial, which was the reason given. The two long searches have all pairs and 199,000 series again. They need `--ignored`, and were not run |
| E13 | The browsers' audit summed a publisher's takes (890b9b90) | A publisher tells only that sum. With one take the check is stricter than it was. With more, the last one's unconfirmed frames could hide a loss, so **each earlier take must now be unbroken,** up to the last frame that a window showed. The audit was not run again |
| E16 | A replay's refusal, and a tap on the time line (027b030c) | Both are **put back.** The refusal had not come because the dead relay was still a member, and was offered in its place |
| E17 | Two bounds on costs (8f172b60, 6e01ba4c) | **Put back,** beside the looser ones: `a_disk_holds_over_45_seconds_of_a_take_that_goes_to_a_bucket` and `paging_walks_over_fifteen_times_the_keys` |

## Later changes

| Change | Verdict |
|---|---|
| The archive's `receipt_tests.rs` went with the receipts (324880fa) | **As strict.** Its first case asserted the fault: a drop on a fresh receipt, of a torn object. The four others asked that those frames be kept, which `a_holder_keeps_the_frames_of_an_object_that_was_damaged_after_another_read_it_back` now asks without condition. A frame that differs now takes the one path that `a_frame_that_the_archive_has_otherwise_is_kept_and_named_to_its_readers` tests. The commit changes no other assertion in the test files |
| A full archive in `bad_disk.rs` is a real folder, and no longer memory (66697001) | **As strict.** The fault and the assertions are the same. A folder is now listed directly, so with a store in memory the check that no frames remain would have passed whatever happened |
| `saving_goes_on_in_one_zone_while_the_other_is_full_and_is_not_called_safe` replaces an outside check (saved-18, with a full disk) | **Only half as it should be.** The rule is that two relays confirm where the second zone accepts no frames, and that the recordings are then not safe. It shows the first. Its check of the second can pass with no full disk, since the newest frames of a running take count as in one zone until the third holder reports. So `a_take_that_ends_beside_a_full_zone_is_safe_only_once_that_has_room` and `a_zone_that_has_room_again_is_needed_again` were added |
