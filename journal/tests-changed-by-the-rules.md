# Tests that the new rules have changed

A reader who wrote none of these changes compared the tests, the judge and the promises of 8a2441f2 with those of fd232922, and ran nothing. Tests that are wholly new were matched by name, and not read.
Each remaining expected failure has a row in the known issues, and each test that a row names exists.

## Less strict

| Test | Change | What would make it as strict |
|---|---|---|
| `the_owners_word_outlasts_idle_days` and `the_owners_word_holds_for_weeks` | The runs in which only the relays kept the word now have a catalog. All seeds are kept | Nothing: no cluster is without a catalog for days, and an order is then pending |
| `tags_of_h264_end_in_any_container` | A recorded pipe of bare H.264 with B-frames now takes another path, and that one case is left out, since its colours are wrong there. Pipes that are not recorded are still tried | The path [has been mended](recorded-pipes.md), and the exception is gone |
| `an_order_waits_for_no_relay_that_has_drained_and_not_for_one_other` | An order was pending while a region's last relay was silent, and is now confirmed. That follows [the new rule](silence-confirms-nothing.md), but the one relay may have the call, which is a new expected failure | Keep an order pending while a silent relay may have the call alone |

Two expected failures now pass by the same seeds, with no known cure: `nobody_freezes_in_a_full_clusters_trial_that_once_froze_a_viewer` and `viewers_do_not_freeze_before_a_slow_relay_is_left`.
Their rows stay, and each needs a seed that fails again. A search of a few minutes found none in 150 more trials of a full cluster, nor in about 400 more seeds of the slow relay. The new `busy_relays_do_not_collapse_after_an_overload_a_zones_outage_or_a_restart` lets three of 18 trials recover late, and its family counts freezes only at a trial's end. So it shows that nothing collapses, and does not show P301.

## Eased, and strict again

Each of these passes in its strict form.

| Test | How it had been eased | What it does now |
|---|---|---|
| The three `decisions_outlast_*` that restart relays, `a_new_ingest_admits_nobody_before_it_has_heard_of_the_lock`, `a_cameras_ticket_keeps_more_removals_than_it_can_list` and `an_empty_call_stays_locked_when_its_camera_and_all_relays_restart` | Every simulated cluster has a catalog that answers. That could supply the lock which a ticket, a peer or a folder has to supply by P188 | The catalog is out of reach from just before the restart |
| `a_camera_moves_at_the_end_of_a_long_group_of_pictures_without_a_loss` | Its groups had 1.5 MB in place of 150 MB, so none was larger than the log's memory | They have 150 MB of side data, since filler is dropped, and it asks for every picture |
| `a_clip_is_prepared_played_in_a_loop_and_scored_as_its_views_are_drawn` | It asked for some view in the report, and not for their number | It asks for two, one for each cohort |

## Changed by an amendment or a condition

| Tests | Verdict |
|---|---|
| The recorder's `protection.rs` and `zones.rs`, `homes_are_in_two_zones_whenever_two_are_up`, and the trials' checks for late confirmations and stalls | They follow P165. Without a second zone, frames must still reach two disks, and be confirmed when it is back. The judge now also counts a frame that was confirmed in one zone, which is stricter |
| `rebuilding.rs`, `unannounced.rs` and `stopped.rs` | They follow P84, and are stricter: reads fail where they warned, and the two tests that gave a relay up before they asserted no longer do |
| The tests of a lone empty relay, of a member with another catalog, and of folders' verdicts; the step that founds or restores a catalog in every harness | They follow P120, P123, P124 and P223. The successors are `founding.rs`, `a_lone_relay_with_an_empty_disk_and_an_empty_etcd_does_not_start_a_cluster` and `relays_of_two_clusters_do_not_work_together_although_one_list_has_them_all` |
| `importing.rs`, the storage's tests of foreign tombstones, and most of `imports.rs`, with five expected failures | They follow P131. The successors are `an_import_has_the_same_frames_once_and_no_deletion_passes_between_the_clusters` and `another_clusters_folder_is_refused_and_left_as_it_is` |
| The expected failures for a complete restore, a third failure, the archive's inspection, a removal across a partition, a second window and a key's thief | Each is now a stated condition. Its successor asserts both the limit and what the product says or does about it |

## Their mechanism is gone

| Tests | Successor |
|---|---|
| Those of peers of version 4: tombstones that are not reported, the events' lease, an end that names no take, and chains that are not renewed | `a_camera_that_may_renew_no_chains_is_refused` |
| Those of deleted ranges of time and of filming on after a deletion, in the recorder, the encoder and the inputs | `visits/streams.rs`, `a_crash_brings_nothing_of_a_deleted_stream_back_and_keeps_what_came_after_it` and `what_a_log_of_fd232922_has_noted_as_deleted_is_not_recorded`. A running recording is no longer deleted, so tests pause its camera first. A pipe's publisher now ends at a deletion, where it went on |
| Those of the front's cutter and its separate clock | `the_next_tiler_goes_on_with_the_next_picture_wherever_that_is_in_its_group`, and others in `moves.rs` that now check the export |
| Those of forgetting the oldest tombstones | `a_takes_tombstone_outlasts_any_number_of_later_ones`. Disks forget a retired take an hour later than before, once it is counted |
| Those of talk between takes and of the mark | `recorded_talk.rs`. Up to 2 s of talk before the mark falls is still lost, and has a new expected failure |
| `without_a_catalog_an_order_is_pending_until_the_folder_of_a_home_has_it` | `a_lock_holds_at_once_without_the_catalog_and_is_pending_until_it_is_stored` |
| The expected failure for a home with a fast clock | `a_relay_expires_tokens_and_dates_events_by_the_majoritys_clock_once_it_is_ready`, whose odd clock is slow |

## As strict

- The other vanished expected failures assert the right behaviour on the same workload, or on a larger one. The test of prefixes has its lost cases back.
- In the trial of a drain and a fault of the catalog, the simulated operator now gives up the relay that has drained for good, as `status` asks. The cure is in the instrument, and the seed is the same.
- A relay that lacks frames is now shown the homes' own receipts, which name missing chains. Forged ones are still tried on the homes.
- Three tests of backlogs pad with side data or noise, since filler is now dropped, and two of them with 5% fewer bytes. Both still fill what they are meant to fill.
- On real footage the judge asks 2 dB more of a turn, and judges links that swing. Three things are easier there: 45 dB is always sharp, each picture is scored at one gaze, and a turn looks at the screen once for each sample of the gaze. With the synthetic source nothing changed.
- Two scenarios lost `by_level`, so their browsers are judged by PSNR. No other existing scenario lost a line.

## The promises

P245 had been rewritten from 32 MiB of memory to 128 MiB, which no amendment allows. It has its old words again, and counts as broken.
P45, P190 and P257 were called held, although an order can be confirmed before it holds at a relay that is cut off alone. Other rows still named bugs that are fixed, or said held where they meant mended.
All other new words are amendments, stated conditions, or stronger than the old.
