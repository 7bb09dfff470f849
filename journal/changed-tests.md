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

Three later changes have had no second reader. `bytes_on_disk` leaves out three files that a relay has without any take, since they had outgrown its 1,000 bytes. The bill's MP4 is
recognised by the path of its URL, which now has a query. The test of the pointer first waits for the room, without which a page cannot show its own pointer.
