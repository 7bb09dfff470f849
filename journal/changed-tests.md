# Tests that fixes have changed

A reader who wrote none of these changes compared the existing tests with those of 450e6e7e, without running them, and found three that are less strict and one open bug that has lost its expected failure.

| Test | Change | Verdict |
|---|---|---|
| `a_narrowed_call_keeps_its_width_and_its_cores_when_its_camera_connects_again` | The old connection is now closed and played to its end before the new one comes. It used to be still sending. | **It is less strict.** The assertions on width and cores remain, but a takeover of a narrowed call's live connection is no longer tested. The reason given is that a connection which finds the last one far behind begins a take of its own. That case should be tested beside the new one. |
| `a_file_whose_late_sound_is_left_out_fails` | It became `sound_that_begins_late_in_a_file_is_played`, with AAC from 6.2 s in place of PCM from 9 s. | **It is less strict in part.** It rightly asks that the sound be played. But an input that ffmpeg still opens, as with `--repeat`, must still fail aloud for a late track, and no test asserts that message any more. The late PCM has gone too. |
| `no_prefix_covers_another_customers_calls` | It no longer asks that `acme-*` and `acme*` miss `acme-eu_board_1`, and a new test asks that such a prefix cover names with an underscore. | **It is less strict, and follows a deliberate return** to the last release's rule, which the guide states. P266 holds, but only prefixes that end in an underscore keep customers apart. |
| `known_issue_a_file_whose_pids_change_ends_there_in_silence` | It became `a_file_whose_pids_change_is_played_whole`, and the PIDs change at 6 s in place of 12 s. | Its assertion is stricter, since both parts must be shown. **The bug remains with `--repeat` or `--ffmpeg-options`, and now has no expected failure.** |
| `deleting_a_running_take_stops_its_recording_and_tells_the_camera` | It became `deleting_a_running_take_erases_it_and_tells_the_camera`, and the notice need not be the camera's last. | It rightly follows a changed behaviour: the camera goes on in a new visit. A new test asks that this be whole and have none of the deleted frames. |
| `a_retired_take_stays_listed_and_no_rebuild_brings_its_tombstone_back`, and the deletion of an archived take in `resting.rs` | A tombstone is now expected to be retired, and not to leave the catalog. The first test was renamed. | Both rightly follow a changed behaviour. The tombstone must still leave the audit, and an older copy of the archive must now not undo the deletion. |
| `an_id_that_was_made_on_an_empty_catalog_yields_to_a_relay_that_returns` and `a_folder_of_an_earlier_release_is_known_by_its_epoch_or_its_disk` | A folder that meets an unknown catalog in use is now a conflict, unless it is younger or renumbered. It used to be foreign. | Both rightly follow a changed behaviour. The first one's lost case is in a new test, and every verdict is still exact. |
| `relays_without_a_folder_that_restart_with_the_camera_admit_only_until_the_catalog_answers` | It was renamed, and a stranger must now never be fed. It runs with and without a lock. | It is stricter on access, and rightly follows a changed behaviour: a shared link now waits for the catalog there. A named viewer must still get in at once. |
| `without_a_catalog_a_removal_is_pending_until_the_cut_from_both_homes_ends` and `the_guide_is_told_that_a_call_is_open_once_everything_that_knew_its_lock_has_restarted` | Both became expected failures that ask for the right behaviour. | They are as strict. Their checks that the guide is told the truth fail with other messages, so they still count. |
| `known_issue_the_join_guard_takes_refusals_for_cpu_or_for_a_zones_reserve_as_wrong` | It was split into a passing test of the flash crowd and an expected failure for small relays in zones. | It rightly follows the corrected judge, on the same workloads. |
| `a_replay_has_only_the_egress_that_live_viewers_leave` | The dead relay leaves the member list, and a new replay must be refused. | It is stricter. |
| The catalog's two long searches in `exploring.rs` | They try all pairs of faults, and 199,000 series in place of 39,000. | They are stricter, and still need `--ignored`. |
| Three tests of withdrawn links in `serve/links.rs` | A link must be refused at once, and not eventually. | They are stricter. |
| `a_relay_is_refused_another_catalog_while_its_cluster_uses_the_first` | A catalog with a copy of the cluster's ids must be refused too. | It is stricter. |
| The browsers' audit of lost frames | Each earlier take must also be unbroken. | It is stricter. |
| The tap on a phone's time line | It must land within five frames of the middle, in place of 5% of the length. | It is stricter for any recording of over 100 frames. |
| The tests of a lone empty relay, a restored catalog, an idle camera's end, frames without their chains and a bucket's batches | Their steps moved into functions that new expected failures share. | They are as strict, with the same limits. |
| The tests of bills in `bills.rs` | Reports now carry their clock's setting, as real ones do. | They are as strict. |
| The tests of crashes in `crashes.rs` | They wait until the log lets go of its folder, and not until it closes it. They decode at the rate that was found, and not at 30 frames a second. | They rightly follow a changed behaviour. A new test checks when the folder is closed. |
| Other tests and their fixtures | They gained assertions, or took new arguments, fields and shared functions. | They are at least as strict. |
| K14 against P274 | `live_seconds` was 12 for 20 s that were all recorded, after a front and its tiler were paused. | The two are consistent. P274 leaves out the time without pictures, and none reach the relays during such a pause, even if they are recorded later. K14 does not give the pause's length, so the figure itself was not checked. |
| pages-15 against P185, P190 and P197 | Pages that waited outside an ended call had to knock when it was opened and locked at once. | It breaks no promise. P185 keeps the seats of those who wait for the camera, but an end puts viewers out (P190) and voids their tickets (P197), so these had no seats. No promise about locks or ends limits their time to return. The guide now describes the case. |

The first two have their cases back, and the file whose PIDs change has its expected failure again. The takeover excuses a new take, which the guide allows.

Three later changes are judged at the end of the next table. `bytes_on_disk` leaves out three files that a relay has without any take, since they had outgrown its 1,000 bytes. The bill's MP4 is
recognised by the path of its URL, which now has a query. The test of the pointer first waits for the room, without which a page cannot show its own pointer.

## From d3cc3948 to 6aa01e03

A second reader, who wrote none of these changes, judged them by reading.

| Test | Change | Verdict |
|---|---|---|
| `crates/lab/src/judge` | Nothing in it has changed. The simulator gained the fault `CutFromCatalog`. | It is as strict. |
| `an_old_take_in_the_archive_expires_only_if_something_shows_it_to_be_the_clusters_own` | It became `an_old_take_in_the_archive_is_kept_if_it_cannot_be_the_clusters_own`. A take that only the archive has, of a call that the cluster never made, had to be kept after a rebuild. It must now be erased. | **It has been eased.** The same history now asks for the opposite answer, and that take may be another cluster's. The known issues say so, but their expected failure covers only takes without a rank, so this loss needs its own, or the earlier rule back. |
| `known_issue_the_first_go_back_needs_the_relay_of_the_link` | It became a passing test, which waits for `replay.js` before it kills the relay. A new expected failure blocks scripts before the call begins. | **Its timing has been eased**, and the fix is partial. The known issues say so, and the expected failure keeps the remaining fault. |
| `known_issue_a_file_whose_pids_change_ends_there_if_ffmpeg_is_given_options` | It became a passing test of the exact order, played once and twice, which leaves out the clip's last picture. It used to ask for 360 pictures or an error. | It is eased for that picture, and stricter otherwise. A new expected failure asks for every picture, so the pair is as strict. |
| `a_publish_of_a_pipe_that_is_killed_has_what_it_had_read_recorded_by_the_next` | The kill now waits for a line with more than 0 frames saved. It used to come at the first line that said "saved". | **Its timing is slightly eased.** A kill before any frame is saved is no longer tried, and the commit gives no reason. If only the new Matroska case needs the wait, only that should have it. |
| `known_issue_a_camera_whose_clock_was_set_back_is_refused_while_a_viewer_waits` | It became `a_camera_whose_clock_was_set_back_is_told_which_take_to_go_on_above`. The test itself now starts a take above the one that the refusal names. | It rightly follows a changed behaviour. It asks less by itself, and the journal names a new test on real processes for the publisher's part. |
| `known_issue_an_imported_folder_founds_a_cluster_that_has_no_relay_yet` and `a_folder_is_known_by_its_id_whatever_else_has_changed` | The first passes, and expects `Conflict` in place of `Foreign`. The second keeps the catalog's address in its last case. | Both rightly follow a changed behaviour, whose cost is recorded. The second's lost case is the first, and earlier releases' folders have an expected failure. |
| `what_comes_after_a_stop_is_not_read` | `end_after_backlog` must now return true in place of false. | It rightly follows a changed behaviour: a stop plays all that has arrived. Reading must still stop. |
| `what_was_said_before_and_after_a_move_is_heard_in_that_order` | The second speech has packet numbers of its own. | It rightly follows a changed behaviour, since an export now leaves out repeated packets. Its assertions are the same. |
| `a_ledger_of_the_first_format_is_carried_on_and_nothing_is_told_twice` | Its log has one departure and the reports behind it, in place of four events without reports. | It rightly follows a changed behaviour, since the upgrade now folds the old reports. The expected events and bill are the same. |
| `known_issue_a_camera_that_really_saves_broken_frames_fails_reads_of_its_whole_call` and `frames_that_a_camera_saved_without_their_chains_are_lost_aloud_and_spoil_no_other_take` | The first passes on the same workload. The second now restarts the homes, as does a new expected failure. | They are as strict. Only restarted homes still confirm such frames. |
| `known_issue_a_camera_with_a_fast_clock_does_not_outlast_a_close` | It moved to `confirmations.rs`, and passes with the same steps. A cluster without keys has an expected failure. | It is as strict. **But the fix was left out of clusters without keys after it made the simulator's trials 20000088, 5000001728 and 9000000019 fail**, as its journal says. That avoids those failures, and leaves the new path unsimulated. The first and last have had fixes since, so it should be tried again. |
| `known_issue_frames_are_confirmed_in_one_zone_for_seconds_after_a_link_is_cut` and `a_home_that_is_cut_off_from_the_second_zone_does_not_do_without_it` | The first was merged into the second, which now checks all 35 s for each home. | It is stricter. A cut from both homes has a new expected failure. |
| `known_issue_takes_that_begin_in_an_outage_of_the_store_are_separate_visits` | It passes with three takes, two sets of homes and a check of their order. Its control without an outage has gone. | It is stricter on the fault. |
| The expected failures for far ingests that pass only small packets, the death of both homes of a far camera, a copied tombstone, a lost tiler, a later take's number, a small full relay, newcomers in a cut-off region, and seeds 7 and 13 of `weeks.rs` | They were renamed, and must pass. | They are stricter, with the same seeds and limits. |
| `outlasts_the_import`, which two tests share | It reads tombstones from the logs, and waits until they are judged before its last assertion. | It is stricter, since a late deletion would now show. |
| `is_mended` and `timestamps_may_begin_to_be_late_at_random` | The allowance of one frame at 15 frames a second has gone. The second allows no seed to be out of step, in place of six. | They are stricter. |
| `every_track_has_a_keyframe_in_the_one_frame_at_which_chains_restart` | The restart is made known just before its frame, and not at the start. | It is stricter. |
| `a_short_gap_is_bridged_and_a_long_one_is_left_out` and `the_oldest_stays_are_forgotten` | They use `begin` and `go_on` in place of `note`. | They are as strict, with the same frames and results. |
| `known_issue_a_guide_with_its_own_token_is_shown_the_ingests_uplink` | It passes, with a stream at half speed in place of a normal one, and also asks for the warning. | Its assertions are stricter, but its workload has changed. Only a new case in `status.test.ts` stands in for the normal stream. |
| `it says so if what plays recordings cannot be loaded` | It reloads the page after blocking `replay.js`. | It rightly follows a changed behaviour, since that script is now loaded early. |
| `a_cluster_expires_nothing_that_another_has_put_in_their_archive` | It moved to `shared_archive.rs`, and counts the visits 60 s after each expiry, and not at once. | It is stricter on the other cluster's take, which is its subject. The cluster's own take now has a minute to go. |
| `known_issue_a_relay_whose_wall_clock_is_over_ten_minutes_behind_cannot_pull_a_call` | It became `a_relay_that_has_found_its_wall_clock_to_be_behind_is_believed_by_the_others`, which sets the lag itself. | **It has been eased.** It tests only the dating. Finding the lag, in `clock_lag.rs`, was tried only by hand, so the bug could return without failing this test. |
| Five expected failures of freezes in `freezes.rs`, `crowds.rs` and `uplink.rs` | They try 39, 99, 30, 2,000 and 300 seeds in place of 4, 8, 6, 400 and 20. | They are stricter, since every old seed and limit remains. |
| `assert_a_shaper_is_not_flooded` | It checks the freezes of all seeds before their rates. | It is as strict. The order only decides which message its expected failure gives. |
| `known_issue_a_backup_from_before_a_relay_was_given_up_waits_for_it` | It passed for a time, and is an expected failure again since its fix was undone. | It is unchanged. |
| Other tests and their fixtures | They gained assertions, cases, arguments or fields, or were moved. `replay-owner.test.ts` starts a site for each test. | They are at least as strict. |
| `bytes_on_disk` (bd713617) | It leaves out `catalog-memory`, `cluster.json` and `decisions.json`. | It rightly corrects the test. Those files hold no frames, every other file counts, and the limits are the same. These tests no longer bound the size of the three. |
| The bill's MP4 (13878848) | The suffix is sought in the URL's path. | It rightly follows a changed behaviour, and is as strict. |
| The test of the pointer (47c84196) | It first waits for the room, and then asserts at once in place of polling. | It is as strict. The wait is a precondition, and the assertion is again the original one. Pointing before the room is known is not tested. |

The tests of an old take in the archive and of the killed pipe are as they were again. That of the slow wall clock is still eased, and the camera's further ticket has not been tried again without keys.

## A second reading of 6aa01e03 to 70575902

The reader ran nothing. Each case that it found missing has been added since, as a test or an expected failure, except the open stream that never has another picture.

| Test | Change | Verdict |
|---|---|---|
| `a_relay_that_stood_still_lists_a_take_whose_homes_have_died_meanwhile` | After the pause of 30 s it gives one home up if the listing is in doubt, and only then asks for a listing without doubt. | **It has been eased.** It still asks for every frame, and the cost is recorded. But the only expected failure has a restart, and no pause. The case of 30 s should also be kept as an expected failure with `lists_all_that_is_saved`. |
| `a_take_is_listed_though_the_only_third_relay_that_heard_of_it_never_synced_it` | It may give one home up likewise, in all 20 cases. | **It has been eased.** A fourth relay runs throughout, so this is neither the power cut that the journal names nor the known issue's "while every other is down". The same loop with `lists_all_that_is_saved` should be an expected failure, and the known issue should name this history. If that loop passes, the old call should simply come back. |
| `known_issue_a_backlog_loses_the_sound_before_its_first_picture` (9bcf1aba) | It became `a_backlog_has_the_sound_before_its_first_picture_even_if_none_comes`, with a second case in which no picture returns. In both the stream now ends before the crash, and beeps are found by the power of two frames. | **Its workload and its limit have been eased.** The old case crashed with the stream open, and only the new one was given a reason for the end. A beep may now be nearly 67 ms late in place of 40. The case of 3,990 ms should use `process.receive(tags)` again, and `hears(8..12)` for the beeps that have pictures. The open stream without pictures should be an expected failure. |
| `a_file_whose_pids_change_is_played_to_its_end_if_ffmpeg_is_given_options` and `known_issue_ffmpeg_misplaces_the_last_picture_before_a_change_of_pids` | Their fixture adds `-f mpegts`, since `-stream_loop` alone now goes to our own demuxer. | They are as strict for ffmpeg, but **a case has been lost.** Nothing tests a file whose PIDs change and that is only repeated, which was the original bug. `a_file_whose_pids_change_is_played_whole` should also call `played_with(&twice, "-stream_loop 1").shows_clip(4)`. |
| `an_old_take_in_the_archive_is_kept_if_it_cannot_be_the_clusters_own` | It is `an_old_take_in_the_archive_expires_only_if_something_shows_it_to_be_the_clusters_own` again. The case of a new catalog, a new id and new disks has gone. | It is stricter after a rebuild, and the cost has an expected failure. But **it is slightly eased**, since no passing test there keeps an untagged take from a cluster that is founded anew. One should give `cluster(2)` the archive of `just_upgraded()`, and assert that `left_by_expiry` is 1. |
| `a_tiler_that_is_lost_with_its_spool_costs_no_picture` | It is an expected failure again, with the same steps and assertion. | It rightly follows a fix that was undone for causing two new bugs. The loss is open again, and is recorded as such. |
| `known_issue_homes_that_have_restarted_confirm_frames_without_their_chains` and the other users of `with_a_broken_take` | The first passes, and also compares the saved frames. The camera commits twice. A new expected failure, and the test of frames that are lost aloud, commit at a relay that lacks the frames. | The first is stricter. The test of the loss rightly follows a changed behaviour with the same assertions, since restarted homes no longer confirm such frames. |
| `an_old_take_in_the_archive_alone_is_read_and_does_not_expire_by_its_cameras_date` | The take now expires only with `--unclaimed`. A plain `expire` must name that flag, and the take must outlast it. | It rightly follows a changed behaviour, whose cost is a known issue with an expected failure. The test of a take on the relays is unchanged. |
| `a_deletion_holds_only_for_what_came_after_it_and_is_then_kept_on_disks` and `a_rebuild_does_not_pass_for_the_import` | They expect one of several fates in place of a boolean. The imported take is first withheld, and is erased once the operator discards it. | The first rightly follows a changed behaviour, and still checks every disk. The second is as strict. |
| `known_issue_a_take_stays_if_the_catalog_is_lost_between_its_import_and_its_tombstones` | It was renamed, and would now accept a withheld take as well as an erased one. A take that names its source has a passing test. | It rightly follows a changed behaviour, and keeps its history. |
| `known_issue_a_clock_that_is_behind_dates_a_deletion_before_the_import` | It was renamed, and still asks that the take be kept. A new test asks that no frame be erased. | The pair is stricter. |
| `known_issue_an_imported_folder_of_an_earlier_release_founds_a_cluster` | Its folder now has no epoch. Its former folder is in a new test that must pass. | The pair is stricter. |
| `a_run_ends_after_ten_idle_minutes_and_its_keys_go_a_day_later` | It was renamed, and expects exactly `rooms/state/hall` to remain. A new test asks that a call without decisions leave no key. | It rightly follows a changed behaviour, with the same timing. The cost of about 150 bytes for each such call is recorded. |
| `a_tombstone_does_not_wait_for_a_relay_whose_release_cannot_report_it` (613bee36) | This new test asks for three replicas in place of the default. | It rightly corrects the fixture, since a tombstone is spread only if replicas are wanted. Its assertion is the same. |
| `an_unended_take_does_not_expire_while_its_camera_may_have_moved_to_two_silent_relays` (04b449e9) | This new test sets the clock of the restarted relay alone, and no longer that of a dead one. | It rightly corrects the test, with the same waits and assertions. |
| `a_cut_between_the_homes_lets_no_more_in_before_it_is_noticed` (758d01db) | In this new test newcomers ask 300 ms earlier, and are counted after 600 ms in place of 300. The second home must give its half. | It is stricter, since it now counts admissions that it used to miss. |
| `a_camera_whose_last_keyframe_is_no_longer_kept_moves_at_its_next` (ce8ac7c4) | This new test asks for over 20 saved frames in all, in place of over 10 more than at its first look. | It rightly corrects a race, and is as strict. Only 30 frames follow the keyframe, and they could be saved before that look. |
| `known_issue_ending_a_call_that_never_existed_says_so` | It passes beside a live call, which must get no such note. | It is stricter in its assertions. A cluster with no call at all is no longer tried. |
| The expected failures for a lone empty relay, a copy of the catalog from when the survivor stopped, a catalog that is restored without a rebuild, and what a release without a catalog has archived | They were renamed, and must pass. The last two have more cases. | They are stricter. |
| `a_publish_of_a_pipe_that_is_killed_has_what_it_had_read_recorded_by_the_next` | The kill comes at the first line that says "saved" again. Only the Matroska case waits for a frame. | It is stricter, and undoes an earlier easing. |
| `a_relay_whose_clocks_stood_still_brings_no_lock_into_a_later_call_of_that_name`, `a_deletion_erases_every_version_or_fails`, `a_recording_stays_deleted_although_a_folder_that_missed_that_is_imported_first` and `only_a_runs_own_recording_is_announced_and_only_once_all_of_it_is_known` | They gained cases or assertions, and keep the old ones. | They are stricter. |
| `known_issue_an_overheard_handshake_admits_nobody_while_the_catalog_is_silent` | Its name now says that the relays are silent too. | It is as strict. |
| `crates/lab/src/judge` | Nothing in it has changed. The simulator gained the fault `CutFromOtherZones`. | It is as strict. |
| Other tests, their fixtures and the fuzz target for containers | They follow changed signatures, or had steps moved into shared functions. | They are as strict. |
