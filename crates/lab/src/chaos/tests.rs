//! The promises under random faults, and proof that these trials would notice a broken one.

use panorelay_proto::units::{Time, TimeDelta};
use rayon::prelude::*;

use super::*;
use crate::population::ClientId;
use crate::scenario::{Scenario, moment};
use crate::sim::InjectedFault;

/// Enough trials that every kind of fault meets every role of a relay.
const SEEDS: Range<u64> = 0..200;
/// Any sabotage must show within so few.
const FEW_SEEDS: Range<u64> = 0..16;
/// The first trials of a death in which viewers freeze later, which is a known issue.
const SHORT_OF_CPU: [u64; 3] = [4, 10, 14];

#[test]
fn viewers_survive_the_loss_of_a_zone_or_a_region() {
    let sweep = Sweep::run(FIRST_DISASTER_SEED..FIRST_DISASTER_SEED + 42, None, || {});
    assert!(sweep.failures.is_empty(), "try `panorelay chaos --replay SEED`: {sweep:#?}");
}

/// In each, viewers turn to a relay that has only just begun to get the base's chain.
#[test]
fn viewers_are_not_sent_a_chain_again_after_both_homes_or_a_region_fail() {
    for seed in [1480, 5288, 5428, 6361, 7795, 7864].map(|it| FIRST_DISASTER_SEED + 1_400_000 + it)
    {
        assert_eq!(Trial::new(seed, None).run(None).unwrap().wrong, [""; 0], "seed {seed}");
    }
}

/// The cluster has room for about 40, and 71 come within half a second.
#[test]
fn room_is_not_given_away_twice_when_the_ingest_changes_under_a_crowd() {
    let TrialResult { report, wrong, .. } =
        Trial::new(FIRST_DISASTER_SEED + 1_408_297, None).run(None).unwrap();
    assert!(wrong.is_empty() && report.viewers.admitted < 55, "{wrong:?} {:?}", report.viewers);
}

#[test]
fn a_tour_survives_the_loss_of_the_relays_that_forward_it() {
    let sweep = Sweep::run(FIRST_TREE_SEED..FIRST_TREE_SEED + 8, None, || {});
    assert!(sweep.failures.is_empty() && sweep.faults >= 8, "{sweep:#?}");
}

/// Without patience for overloaded relays, five of these trials end with most viewers frozen.
#[test]
fn busy_relays_do_not_collapse_after_an_overload_a_zones_outage_or_a_restart() {
    let sweep = Sweep::run(FIRST_RECOVERY_SEED..FIRST_RECOVERY_SEED + 18, None, || {});
    assert!(sweep.failures.is_empty(), "try `panorelay chaos --replay SEED`: {sweep:#?}");
    assert!(sweep.long_gaps.len() >= 6, "the triggers did no harm");
}

/// In some, feeds begin on a report that has waited for seconds. In the others, shards have shed nearly all tiles.
#[test]
fn viewers_get_their_bytes_back_within_ten_seconds_of_a_deep_overload() {
    for seed in [42, 52, 84, 92, 100, 124].map(|it| FIRST_RECOVERY_SEED + it) {
        assert_eq!(Trial::new(seed, None).run(None).unwrap().wrong, [""; 0], "seed {seed}");
    }
}

/// All relays restart on busy cores, and their recorders are still full ten seconds later.
#[test]
#[should_panic(expected = "still_unsaved")]
fn known_issue_a_recording_now_and_then_still_pauses_ten_seconds_after_all_relays_restart() {
    for seed in [400_129, 400_167].map(|it| FIRST_RECOVERY_SEED + it) {
        assert_eq!(Trial::new(seed, None).run(None).unwrap().wrong, [""; 0], "seed {seed}");
    }
}

/// If a silent edge gets all the patience that its relay had asked for, viewers freeze in about half of these trials.
#[test]
fn viewers_leave_a_relay_in_time_that_dies_among_overloaded_ones() {
    let sweep = Sweep::run(FIRST_DEATH_SEED..FIRST_DEATH_SEED + 16, None, || {});
    let is_known = |(seed, wrong): &(u64, String)| {
        SHORT_OF_CPU.contains(&(seed - FIRST_DEATH_SEED))
            && wrong.split(", ").all(|it| it.starts_with("froze_later"))
    };
    assert!(sweep.failures.iter().all(is_known) && sweep.faults >= 16, "{sweep:#?}");
}

/// In each, a standby is named during the overload, on a relay that has yet to link with the call's homes.
#[test]
fn a_standby_that_was_named_in_an_overload_has_the_base_when_the_edge_dies() {
    for seed in [25, 69, 95].map(|it| FIRST_DEATH_SEED + it) {
        assert_eq!(Trial::new(seed, None).run(None).unwrap().wrong, [""; 0], "seed {seed}");
    }
}

/// The relays that are left have far less CPU than the calls took, and the new second homes need handshakes too.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_a_few_viewers_freeze_seconds_after_a_death_that_leaves_too_little_cpu() {
    for seed in SHORT_OF_CPU.map(|it| FIRST_DEATH_SEED + it) {
        let wrong = Trial::new(seed, None).run(None).unwrap().wrong;
        assert!(!wrong.iter().any(|it| it.starts_with("froze_later")), "viewers froze in {seed}");
    }
}

#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_viewers_now_and_then_freeze_at_a_death_among_overloaded_relays() {
    for seed in [400_223, 400_377, 400_278].map(|it| FIRST_DEATH_SEED + it) {
        let wrong = Trial::new(seed, None).run(None).unwrap().wrong;
        assert!(
            !wrong.iter().any(|it| it.starts_with("froze_at_death")),
            "viewers froze in {seed}"
        );
    }
}

#[test]
fn random_faults_break_no_promise() {
    let sweep = Sweep::run(SEEDS, None, || {});
    assert!(sweep.failures.is_empty(), "try `panorelay chaos --replay SEED`: {sweep:#?}");
    assert!(sweep.faults > 200 && sweep.admitted > 10 * sweep.refused.max(100), "{sweep:?}");
}

#[test]
fn recordings_outlive_one_loss_after_another_on_short_egress() {
    let sweep = Sweep::run(FIRST_LOSS_SEED..FIRST_LOSS_SEED + 32, None, || {});
    assert!(sweep.failures.is_empty() && sweep.faults > 64, "{sweep:#?}");
}

#[test]
fn regions_tours_whole_keyframes_and_long_outages_break_no_promise() {
    let sweep = Sweep::run(FIRST_RARE_SEED..FIRST_RARE_SEED + 36, None, || {});
    assert!(sweep.failures.is_empty() && sweep.faults > 64, "{sweep:#?}");
}

#[test]
fn a_full_cluster_outlives_one_failure_after_another() {
    let sweep = Sweep::run(FIRST_CROWD_SEED..FIRST_CROWD_SEED + 16, None, || {});
    assert!(sweep.failures.is_empty() && sweep.refused > 1000, "{sweep:#?}");
}

#[test]
fn rough_links_and_thin_uplinks_break_no_promise() {
    let sweep = Sweep::run(FIRST_ROUGH_SEED..FIRST_ROUGH_SEED + 32, None, || {});
    assert!(sweep.failures.is_empty() && sweep.faults > 32, "{sweep:#?}");
}

#[test]
fn wandering_delays_gaps_and_congested_ways_back_break_no_promise() {
    let sweep = Sweep::run(FIRST_UNSTEADY_SEED..FIRST_UNSTEADY_SEED + 32, None, || {});
    assert!(sweep.failures.is_empty() && sweep.faults > 32, "{sweep:#?}");
}

#[test]
fn a_short_playout_delay_breaks_no_promise() {
    let sweep = Sweep::run(FIRST_LOSSLESS_SEED..FIRST_LOSSLESS_SEED + 16, None, || {});
    assert!(sweep.failures.is_empty() && sweep.faults > 16, "{sweep:#?}");
}

#[test]
fn recordings_outlive_failures_of_relays_and_of_their_archive() {
    let sweep = Sweep::run(FIRST_ARCHIVE_SEED..FIRST_ARCHIVE_SEED + 24, None, || {});
    assert!(sweep.failures.is_empty() && sweep.faults > 24 && sweep.dropped > 10_000, "{sweep:#?}");
}

#[test]
fn no_read_is_short_in_silence_while_relays_fail_in_part_or_are_cut_off() {
    let sweep = Sweep::run(FIRST_AILING_SEED..FIRST_AILING_SEED + 120, None, || {});
    assert!(sweep.failures.is_empty() && sweep.reads.iter().all(|&it| it > 24), "{sweep:#?}");
}

#[test]
fn no_saved_frame_is_lost_or_left_out_while_zones_and_the_catalog_fail() {
    let sweep = Sweep::run(FIRST_CATALOG_SEED..FIRST_CATALOG_SEED + 64, None, || {});
    assert!(sweep.failures.is_empty() && sweep.reads.iter().all(|&it| it > 32), "{sweep:#?}");
}

#[test]
fn no_saved_frame_of_busier_calls_is_lost_or_left_out_while_zones_and_the_catalog_fail() {
    let sweep = Sweep::run(FIRST_BUSY_CATALOG_SEED..FIRST_BUSY_CATALOG_SEED + 24, None, || {});
    assert!(sweep.failures.is_empty() && sweep.reads.iter().all(|&it| it > 12), "{sweep:#?}");
}

#[test]
fn a_store_that_gives_stale_listings_is_caught() {
    let seeds = FIRST_CATALOG_SEED..FIRST_CATALOG_SEED + 4;
    let sweep = Sweep::run(seeds, Some(Sabotage::StaleListings), || {});
    assert!(sweep.failures.iter().any(|(_, what)| what.contains("short_read")), "{sweep:#?}");
}

#[test]
fn an_archive_that_confirms_what_it_does_not_keep_is_caught() {
    let sweep =
        Sweep::run(FIRST_ARCHIVE_SEED..FIRST_ARCHIVE_SEED + 4, Some(Sabotage::ArchiveLies), || {});
    for kind in ["dropped_early", "saved_lost"] {
        assert!(sweep.failures.iter().any(|(_, what)| what.contains(kind)), "{sweep:#?}");
    }
}

/// Two viewers come out of a tunnel to find their relays gone, and one has a thin link to a full relay.
/// The last two have relays of a few megabits.
#[test]
fn trials_that_once_froze_a_viewer_pass() {
    for seed in [7048, 8789, 9723, 6_002_271, 20_000_088] {
        assert_eq!(Trial::new(seed, None).run(None).unwrap().wrong, [""; 0], "seed {seed}");
    }
}

/// The relays have 3 Mbit/s, and all viewers need a new chain of the base at once.
fn freezes_if_the_camera_returns(later_ms: i64) -> bool {
    let mut trial = Trial::new(20_000_088, None);
    let outage = trial.population.outages.get_mut(&ClientId::Camera(0)).unwrap();
    outage.end += TimeDelta::ms(later_ms - 400);
    trial.run(None).unwrap().report.violations.freeze > 0
}

#[test]
fn viewers_of_a_small_full_relay_do_not_freeze_just_after_their_camera_returns() {
    let timings = (0..160).into_par_iter().map(|step| step * 5);
    let frozen: Vec<_> =
        timings.filter(|&later_ms| freezes_if_the_camera_returns(later_ms)).collect();
    assert!(frozen.is_empty(), "viewers froze at {frozen:?} ms");
}

/// The first relay that it reaches is cut off, and names a standby that has died.
#[test]
fn a_viewer_that_returns_to_a_stranded_relay_does_not_wait_for_a_dead_standby() {
    for later in (0..16).map(|step| TimeDelta::ms(37 * step)) {
        let mut trial = Trial::new(5_771_230_033, None);
        trial.population.outages.get_mut(&ClientId::Viewer(0)).unwrap().end += later;
        assert_eq!(trial.run(None).unwrap().wrong, [""; 0], "{later:?} later");
    }
}

/// These relays cannot carry the recording, so the far camera keeps replacing its second home.
#[test]
fn nobody_freezes_if_the_ingest_fails_just_as_the_second_home_is_replaced() {
    let failing_at = |at| {
        let mut trial = Trial::new(6_002_271, None);
        trial.options.injected_faults[0].0 = at;
        trial.population.scenario.duration_s = (at - moment(0.0)).as_secs() + 1.5;
        trial.population = Population::new(trial.population.scenario.clone(), None).unwrap();
        trial
    };
    let Trial { population, options } = failing_at(moment(15.0));
    let homes = sim::run(&population, &options, |_| {}).run.cameras.remove(0).homes;
    let (replaced, _) = *homes.iter().find(|(at, _)| *at > moment(4.0)).unwrap();
    for ms in [-150, -100, -50, 0, 40, 80] {
        let wrong = failing_at(replaced + TimeDelta::ms(ms)).run(None).unwrap().wrong;
        assert_eq!(wrong, [""; 0], "{ms} ms after the change of homes at {replaced}");
    }
}

/// Whole catalogs of 256 tiles once filled this camera's thin uplink, and held up the base.
#[test]
fn the_catalog_leaves_a_thin_uplink_to_the_media() {
    assert_eq!(Trial::new(FIRST_ROUGH_SEED + 3085, None).run(None).unwrap().wrong, [""; 0]);
}

/// The last two relays are wiped 13 s apart, and their egress cannot carry the take in between.
#[test]
fn a_trial_that_only_the_cameras_help_can_pass_loses_nothing() {
    assert_eq!(Trial::new(FIRST_RARE_SEED + 10_209, None).run(None).unwrap().wrong, [""; 0]);
}

/// Relays of 6 Mbit/s record 9, and two that took over from the first holders fail 5.6 s apart.
#[test]
fn relays_that_cannot_keep_up_lose_nothing_that_they_have_saved() {
    assert_eq!(Trial::new(FIRST_RARE_SEED + 22_033, None).run(None).unwrap().wrong, [""; 0]);
}

/// One relay is left, and only the camera has most of the saved frames.
#[test]
fn a_camera_refills_its_last_home_before_the_call_ends() {
    assert_eq!(Trial::new(FIRST_RARE_SEED + 64_000_453, None).run(None).unwrap().wrong, [""; 0]);
}

/// In each, a full cluster's third failure comes while third replicas are being restored.
#[test]
fn saving_does_not_pause_for_a_rescue_that_third_replicas_could_have_spared() {
    for seed in [FIRST_CROWD_SEED + 700_210, FIRST_CROWD_SEED + 901_053] {
        assert_eq!(Trial::new(seed, None).run(None).unwrap().wrong, [""; 0], "seed {seed}");
    }
}

/// A camera stops helping with a rescue just before its end, and the last other relay then fails.
#[test]
fn the_end_of_a_rescue_does_not_wait_behind_a_backlog() {
    assert_eq!(Trial::new(FIRST_LOSS_SEED + 900_243, None).run(None).unwrap().wrong, [""; 0]);
}

/// In each, a relay fails while a far viewer's or its camera's link is out, or the camera restarts.
#[test]
fn nobody_freezes_on_coming_back_to_a_cluster_that_has_changed() {
    for seed in [
        10_001_895,
        10_002_730,
        10_004_336,
        9_002_103,
        9_005_739,
        30_008_835,
        40_004_754,
        FIRST_RARE_SEED + 1728,
        9166,
        FIRST_LOSS_SEED + 10_624,
        FIRST_RARE_SEED + 151_000_069,
    ] {
        assert_eq!(Trial::new(seed, None).run(None).unwrap().wrong, [""; 0], "seed {seed}");
    }
}

/// In each, a viewer's or a camera's own link has been out.
#[test]
fn the_picture_returns_within_half_a_second_of_these_outages() {
    let passes = |seed| Trial::new(seed, None).run(None).unwrap().report.violations.freeze == 0;
    let seeds = [8_002_235, 5_000_820_020, 5_000_820_025, 5_088_000_236, 5_000_000_021];
    assert!(seeds.into_iter().all(passes), "a viewer froze");
}

#[test]
fn a_crowd_that_comes_before_the_first_keyframe_is_not_all_let_in() {
    let TrialResult { report, wrong, .. } =
        Trial::new(FIRST_CROWD_SEED + 3220, None).run(None).unwrap();
    assert!(wrong.is_empty() && report.viewers.admitted < 220, "{wrong:?} {:?}", report.viewers);
}

/// The same seeds pass without sabotage, as part of [`SEEDS`].
fn assert_caught(sabotage: Sabotage, violation: &str) {
    let sweep = Sweep::run(FEW_SEEDS, Some(sabotage), || {});
    assert!(sweep.failures.iter().any(|(_, what)| what.contains(violation)), "{sweep:#?}");
}

#[test]
fn viewers_without_a_standby_are_caught_freezing() {
    assert_caught(Sabotage::NoStandby, "freeze");
}

#[test]
fn counting_a_frame_saved_with_one_holder_is_caught() {
    assert_caught(Sabotage::OneHolder, "saved_early");
}

#[test]
fn skipping_the_sync_is_caught_and_loses_frames() {
    assert_caught(Sabotage::NoSync, "saved_early");
    assert_caught(Sabotage::NoSync, "saved_lost");
}

#[test]
fn a_cluster_that_answers_nobody_is_caught() {
    let text = "name = 'x'\nduration_s = 9\n[[calls]]\nviewers = 3\nrecord = true";
    let population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
    let never_there = |relay| (Time::NEVER, InjectedFault::Arrive { relay });
    let options =
        Options { injected_faults: (0..4).map(never_there).collect(), ..Options::default() };
    assert_eq!(
        Trial { population, options }.run(None).unwrap().wrong,
        ["unanswered 3", "unsaved 1"]
    );
}

#[test]
fn outages_that_outlast_every_connection_heal_by_themselves() {
    let text = "name = 'x'\nduration_s = 42\n[[calls]]\nviewers = 2\nrecord = true\n[calls.camera]\ntop_mbps = 8";
    for (client, until_s) in
        [(ClientId::Viewer(0), 36.0), (ClientId::Viewer(1), 36.9), (ClientId::Camera(0), 36.0)]
    {
        let mut population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
        population.outages.insert(client, moment(4.0)..moment(until_s));
        let result = Trial { population, options: Options::default() }.run(None).unwrap();
        assert!(result.wrong.is_empty(), "{client:?}: {:?}", result.wrong);
        assert!(result.report.longest_freeze_ms > 30_000, "the outage did not happen");
    }
}

#[test]
fn a_camera_that_restarts_knows_the_relays_that_came_while_it_was_down() {
    let text = "name = 'x'\nduration_s = 14\nevents = [{ at_s = 8, fault = { kind = 'kill', relay = 0 } }]\n\
        cluster = { relays = 2 }\n[[calls]]\nviewers = 1\ncamera = { top_mbps = 8 }";
    let population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
    let restart = InjectedFault::CameraRestart { call: 0, span: TimeDelta::secs(8.0) };
    let injected_faults =
        vec![(moment(2.0), restart), (moment(3.0), InjectedFault::Arrive { relay: 1 })];
    let options =
        Options { injected_faults, lease: Some(TimeDelta::secs(3.0)), ..Options::default() };
    assert_eq!(Trial { population, options }.run(None).unwrap().wrong, [""; 0]);
}

#[test]
fn a_stale_tile_is_caught() {
    assert_caught(Sabotage::StaleTile, "corrupt");
}

#[test]
fn one_seed_gives_one_report_on_any_number_of_threads() {
    let report = |seed, threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let result = pool.install(|| Trial::new(seed, None).run(None)).unwrap();
        serde_json::to_string(&result.report).unwrap()
    };
    for seed in 0..4 {
        let alone = report(seed, 1);
        assert!(alone == report(seed, 3) && alone == report(seed, 8), "seed {seed}");
    }
}

/// The connections have ended. A handshake, a request and a keyframe on this link take over 500 ms.
#[test]
#[should_panic(expected = "a viewer froze")]
fn known_issue_a_far_viewer_on_a_thin_link_takes_over_half_a_second_to_return_from_a_long_outage() {
    let text = "name = 'x'\nduration_s = 40\n[[calls]]\nviewers = 4
        camera = { top_mbps = 8, grid = [2, 2], fps = 15, motion = 'still' }
        audience = [{ head = { model = 'still' }, link = { mbps = 0.3, rtt_ms = 150 } }]";
    let mut population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
    for viewer in 0..4 {
        let until = moment(37.0 + 0.2 * viewer as f64);
        population.outages.insert(ClientId::Viewer(viewer), moment(5.0)..until);
    }
    let report = Trial { population, options: Options::default() }.run(None).unwrap().report;
    assert!(report.violations.freeze == 0, "a viewer froze");
}

#[test]
fn a_relay_that_returns_from_its_second_wipe_has_a_new_disk() {
    let violations = Trial::new(5_270_109_569, None).run(None).unwrap().report.violations;
    assert_eq!((violations.saved_early, violations.saved_lost), (0, 0));
}

#[test]
fn the_catalog_is_clean_after_a_drain_and_its_own_fault_once_the_relay_is_given_up() {
    let sweep = Sweep::run(11_270_109_931..11_270_109_932, None, || {});
    assert!(sweep.failures.is_empty(), "{:?}", sweep.failures);
}

fn assert_nobody_freezes_in_trial(seed: u64) {
    let violations = Trial::new(seed, None).run(None).unwrap().report.violations;
    assert!(violations.freeze == 0, "a viewer froze");
}

/// The cause of its freeze was never found, and other changes have since shifted the trial.
#[test]
fn no_viewer_of_a_tour_freezes_when_a_relay_that_forwards_it_loses_packets() {
    assert_nobody_freezes_in_trial(16_270_109_308);
}

/// The cause of its freeze was never found, and other changes have since shifted the trial.
#[test]
fn nobody_freezes_in_a_full_clusters_trial_that_once_froze_a_viewer() {
    assert_nobody_freezes_in_trial(6_270_109_589);
}

/// The new feed takes the queue that a handshake left for the length of the path.
#[test]
#[should_panic(expected = "a viewer froze")]
fn known_issue_a_viewer_that_returns_behind_its_own_handshake_is_slow_to_get_a_picture() {
    // The picture returns within 60 ms of the limit, so most timings pass.
    for later in (0..40).map(|step| TimeDelta::ms(7 * step)) {
        let mut trial = Trial::new(5_000_002_125, None);
        trial.population.outages.values_mut().for_each(|outage| outage.end += later);
        assert!(trial.run(None).unwrap().report.violations.freeze == 0, "a viewer froze");
    }
}

#[test]
fn saving_pauses_for_under_four_seconds_in_a_crowded_cluster_whose_ingests_fail() {
    let wrong = Trial::new(6_074_000_002, None).run(None).unwrap().wrong;
    assert!(wrong.iter().all(|it| it == "paused 1"), "{wrong:?}");
    assert!(wrong.is_empty(), "saving paused");
}

#[test]
fn a_camera_goes_on_when_a_flapping_ingest_gets_its_messages_all_at_once() {
    let wrong = Trial::new(10_032_000_573, None).run(None).unwrap().wrong;
    assert!(wrong.is_empty(), "{wrong:?}");
}
