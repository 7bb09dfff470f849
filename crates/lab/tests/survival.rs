//! Failures of many relays at once, relays that run slowly, and crowds that the cores cannot carry.

use std::sync::LazyLock;

use panorelay_lab::chaos::{FIRST_OVERLOAD_SEED, Sweep, Trial};
use panorelay_lab::history::{Note, Shown, ViewerHistory};
use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::report::Report;
use panorelay_lab::scenario::{Scenario, Target, moment};
use panorelay_lab::sim::{self, Ailment, InjectedFault, Options};
use panorelay_proto::units::TimeDelta;
use rayon::prelude::*;

struct Outcome {
    viewers: Vec<ViewerHistory>,
    /// The first camera's homes at the end.
    homes: Vec<usize>,
    report: Report,
}

/// Runs a scenario in which each of these relays has an ailment from 4 s on, for so many seconds.
fn run(scenario: &str, ailments: &[(Target, Ailment, f64)]) -> Outcome {
    let scenario =
        Scenario::parse(&format!("name = 'survival'\nwarmup_s = 0\n{scenario}")).unwrap();
    let population = Population::new(scenario, None).unwrap();
    let inject = |&(relay, ailment, for_s): &(_, _, f64)| {
        (moment(4.0), InjectedFault::Ail { relay, ailment, span: TimeDelta::secs(for_s) })
    };
    let injected_faults = ailments.iter().map(inject).collect();
    let history = sim::run(&population, &Options { injected_faults, ..Options::default() }, |_| {});
    Outcome {
        viewers: history.viewers.iter().map(|log| log.unpack(&population)).collect(),
        homes: history.run.cameras[0].homes.last().unwrap().1.clone(),
        report: judge(&population, history.run, &history.viewers, None).unwrap(),
    }
}

fn call(viewers: usize) -> String {
    format!(
        "\n[[calls]]\nviewers = {viewers}\njoin_over_s = 2
        camera = {{ grid = [2, 1], top_mbps = 6, uplink = {{ mbps = 30, rtt_ms = 40 }} }}
        audience = [{{ link = {{ mbps = 2, rtt_ms = [20, 80] }} }}]\n"
    )
}

fn edges(viewer: &ViewerHistory) -> Vec<usize> {
    let edge = |&(_, note): &_| if let Note::Relay(relay) = note { Some(relay) } else { None };
    viewer.notes.iter().filter_map(edge).collect()
}

#[track_caller]
fn assert_back_within(ms: u32, Outcome { report, .. }: &Outcome) {
    assert!(report.longest_freeze_ms <= ms.into(), "viewers froze:\n{}", report.summary());
    assert_eq!(report.violations.evicted, 0);
}

#[test]
fn viewers_are_admitted_in_a_region_that_is_very_far_from_the_cameras() {
    for rtt_ms in [420, 600] {
        let cluster = format!("relays = 6, regions = 2, threads = 1, region_rtt_ms = {rtt_ms}");
        let outcome = run(&format!("duration_s = 12\ncluster = {{ {cluster} }}{}", call(8)), &[]);
        let first = |viewer| edges(viewer).first().map(|relay| relay % 2);
        let regions = Vec::from_iter(outcome.viewers.iter().map(first));
        let count = |region| regions.iter().filter(|&&it| it == Some(region)).count();
        assert_eq!([count(0), count(1)], [4, 4], "at {rtt_ms} ms: {regions:?}");
    }
}

/// Each region has more relays than a camera has candidates.
const REGIONS: &str = "duration_s = 18
    cluster = { relays = 18, regions = 2, zones = 3, threads = 1, region_rtt_ms = 120 }\n";

#[track_caller]
fn assert_viewers_left_their_region_and_returned(outcome: &Outcome) {
    let regions = |viewer| edges(viewer).into_iter().map(|relay| relay % 2).collect::<Vec<_>>();
    let journeys: Vec<_> = outcome.viewers.iter().map(regions).collect();
    assert!(journeys.iter().any(|it| it.contains(&0) && it.contains(&1)));
    assert!(journeys.iter().all(|it| it.first() == it.last()), "{journeys:?}");
}

#[test]
fn cameras_and_viewers_of_a_region_that_dies_go_to_another_and_viewers_come_back() {
    for region in 0..2 {
        let fault = format!("{{ kind = 'kill', relay = 'region:{region}', for_s = 4 }}");
        let events = format!("events = [{{ at_s = 4, fault = {fault} }}]");
        let outcome = run(&format!("{REGIONS}{events}{}", call(12)), &[]);
        assert_back_within(2000, &outcome);
        assert_viewers_left_their_region_and_returned(&outcome);
    }
}

#[test]
fn the_only_relay_of_a_cameras_region_becomes_the_ingest_again_once_it_is_back() {
    let scenario = "duration_s = 14\ncluster = { relays = 3, regions = 3, threads = 1 }
        events = [{ at_s = 4, fault = { kind = 'kill', relay = 0, for_s = 3 } }]";
    let outcome = run(&format!("{scenario}{}", call(6)), &[]);
    assert_back_within(500, &outcome);
    assert_eq!(outcome.homes[0], 0);
}

#[test]
fn viewers_cross_a_cut_between_the_relays_of_two_regions_and_come_back() {
    let cut = (Target::Region(1), Ailment::CutFromOtherRegions, 4.0);
    let outcome = run(&format!("{REGIONS}{}", call(12)), &[cut]);
    assert_back_within(2000, &outcome);
    assert_viewers_left_their_region_and_returned(&outcome);
}

#[test]
fn newcomers_in_a_region_that_is_cut_off_find_the_camera_in_another() {
    let cut = (Target::Region(1), Ailment::CutFromOtherRegions, 60.0);
    let calls = call(24).replace("join_over_s = 2", "join_over_s = 12");
    let outcome = run(&format!("{REGIONS}{calls}"), &[cut]);
    assert!(outcome.viewers.iter().all(|it| !it.shown.is_empty()), "newcomers stay dark");
}

#[test]
fn cameras_that_begin_together_stay_in_the_region_that_they_dial() {
    let text = "name = 'survival'\nwarmup_s = 0\nduration_s = 3
        cluster = { relays = 8, regions = 2, threads = 1, region_rtt_ms = 2 }
        events = [
            { at_s = 0.1, fault = { kind = 'pause', relay = 'region:0', for_s = 0.8 } },
        ]
        [[calls]]\ncount = 16\nviewers = 1
        camera = { grid = [2, 1], top_mbps = 1, uplink = { mbps = 30, rtt_ms = [40, 70] } }";
    let regions = |text: &str| {
        let population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
        let cameras = sim::run(&population, &Options::default(), |_| {}).run.cameras;
        let homes = cameras.iter().map(|it| &it.homes.last().unwrap().1);
        Vec::from_iter(homes.map(|homes| [homes[0] % 2, homes[1] % 2]))
    };
    let dialled = regions(&text.replace("{ at_s", "# { at_s"));
    assert!(dialled.contains(&[0, 0]) && dialled.contains(&[1, 1]), "{dialled:?}");
    assert_eq!(regions(text), dialled, "one region stalls as its cameras seek their homes");
}

const HOMES_DIE: &str = "duration_s = 8\ncluster = { relays = 6, threads = 1 }
    events = [{ at_s = 4, fault = { kind = 'kill', relay = 'homes:0' } }]";

#[test]
fn the_picture_is_back_within_a_second_of_the_death_of_both_homes() {
    assert_back_within(1000, &run(&format!("{HOMES_DIE}{}", call(20)), &[]));
}

const FAR_AND_THIN: &str = "[[calls]]\nviewers = 20\njoin_over_s = 1
        camera = { grid = [2, 1], top_mbps = 6, fps = 15, motion = 'still', uplink = { mbps = 0.6, rtt_ms = 150 } }
        audience = [{ link = { mbps = 0.3, rtt_ms = 150 } }]";

#[test]
fn far_viewers_of_a_far_fixed_camera_wait_under_a_second_when_both_homes_die() {
    assert_back_within(1000, &run(&format!("{HOMES_DIE}\n{FAR_AND_THIN}"), &[]));
}

/// The viewers were at the homes, and the last relay has none of the chain.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_far_viewers_of_a_far_fixed_camera_wait_over_a_second_when_both_homes_of_three_relays_die()
 {
    let cluster = HOMES_DIE.replace("relays = 6", "relays = 3");
    let calls = FAR_AND_THIN.replace("viewers = 20", "viewers = 3");
    (0..100).for_each(|seed| {
        assert_back_within(1000, &run(&format!("seed = {seed}\n{cluster}\n{calls}"), &[]))
    });
}

fn with_slow_relays(slow: &[usize]) -> Outcome {
    let ailment = |&relay: &usize| (Target::Index(relay), Ailment::Slow(TimeDelta::ms(10)), 60.0);
    let cluster = "duration_s = 12\ncluster = { relays = 4, threads = 1, core_speed = 1 }";
    run(&format!("{cluster}{}", call(6)), &Vec::from_iter(slow.iter().map(ailment)))
}

#[test]
fn a_home_that_runs_a_tenth_of_the_time_is_left() {
    for slow in with_slow_relays(&[]).homes {
        let outcome = with_slow_relays(&[slow]);
        assert_back_within(500, &outcome);
        assert!(outcome.homes.len() == 2 && !outcome.homes.contains(&slow), "{:?}", outcome.homes);
        assert!(outcome.viewers.iter().all(|it| edges(it).last() != Some(&slow)));
    }
}

/// A fixed camera's call, whose ingest runs for only so long in every 100 ms.
fn with_a_slow_ingest(seed: u64, quota_ms: i64) -> Outcome {
    let scenario = format!(
        "seed = {seed}\nduration_s = 8\ncluster = {{ relays = 4, threads = 1, core_speed = 1 }}
            [[calls]]\nviewers = 4\njoin_over_s = 1\nrecord = true
            audience = [{{ link = {{ mbps = [0.6, 2], rtt_ms = [20, 150], loss = 0.01 }} }}]
            [calls.camera]\ngrid = [2, 1]\ntop_mbps = 12\nfps = 15\nmotion = 'still'
            uplink = {{ mbps = 14, rtt_ms = 40, loss = 0.01 }}"
    );
    let slow = (Target::Ingest(0), Ailment::Slow(TimeDelta::ms(quota_ms)), 4.0);
    run(&scenario, &[slow])
}

#[test]
fn a_relay_that_runs_a_twelfth_of_the_time_gets_keyframes_through_until_it_is_left() {
    for seed in [151, 156, 215, 233, 270, 283] {
        assert_back_within(500, &with_a_slow_ingest(seed, 8));
    }
}

#[test]
fn viewers_do_not_freeze_before_a_slow_relay_is_left() {
    let runs = (1..=300).into_par_iter().flat_map_iter(|seed| [(seed, 8), (seed, 1)]);
    let has_failed = |&(seed, quota_ms): &(u64, i64)| {
        let report = with_a_slow_ingest(seed, quota_ms).report;
        report.longest_freeze_ms > 500 || report.violations.evicted > 0
    };
    let failed: Vec<_> = runs.filter(has_failed).collect();
    assert!(failed.is_empty(), "viewers froze or were put out with {failed:?}");
}

#[test]
fn relays_that_are_all_slow_go_on_serving() {
    let outcome = with_slow_relays(&[0, 1, 2, 3]);
    assert_back_within(500, &outcome);
    assert_eq!(outcome.homes.len(), 2);
}

fn refuses_with_room(report: &Report) -> bool {
    let json = serde_json::to_value(&report.guards).unwrap();
    let measures = json["join"]["measures"].as_array().unwrap();
    measures.iter().any(|it| it["name"] == "refused_with_room" && it["ok"] == false)
}

static FULL_ZONES: LazyLock<Outcome> = LazyLock::new(|| {
    let cluster =
        "duration_s = 8\ncluster = { relays = 9, zones = 3, threads = 1, egress_mbps = 4 }
        events = [{ at_s = 5, fault = { kind = 'kill', relay = 'zone:1' } }]";
    run(&format!("{cluster}{}", call(220)), &[])
});

#[test]
fn nobody_freezes_when_a_full_cluster_loses_a_zone() {
    assert!(FULL_ZONES.report.viewers.refused > 0 && FULL_ZONES.report.viewers.admitted > 50);
    assert_back_within(500, &FULL_ZONES);
}

/// Thirty watch, on cores of a quarter of the speed. From 3 s to 5 s a crowd comes. Later a relay dies.
static FLASH_CROWD: LazyLock<Outcome> = LazyLock::new(|| {
    let call = |(viewers, start_s)| {
        format!(
            "\n[[calls]]\nviewers = {viewers}\nstart_s = {start_s}\njoin_over_s = 2
            camera = {{ grid = [2, 1], top_mbps = 0.3 }}
            audience = [{{ link = {{ mbps = 5, rtt_ms = [20, 60] }} }}]"
        )
    };
    let cluster = "duration_s = 18\ncluster = { relays = 3, threads = 1, core_speed = 0.25 }
        events = [{ at_s = 15, fault = { kind = 'kill', relay = 'busiest' } }]";
    run(&format!("{cluster}{}", [(30, 0), (2500, 3)].map(call).concat()), &[])
});

#[test]
fn a_crowd_of_many_times_what_the_cores_carry_freezes_nobody() {
    let Report { viewers, violations, .. } = &FLASH_CROWD.report;
    assert!(viewers.admitted > 500, "{viewers:?}");
    assert_eq!(
        (viewers.admitted + viewers.refused >= 2530, violations),
        (true, &Default::default())
    );
}

#[test]
fn the_first_overloads_break_no_promise() {
    let sweep = Sweep::run(FIRST_OVERLOAD_SEED..FIRST_OVERLOAD_SEED + 12, None, || {});
    assert!(sweep.failures.is_empty() && sweep.admitted > 2000, "{sweep:#?}");
}

#[track_caller]
fn assert_overloads_pass(seeds: &[u64]) {
    let wrong = |&seed: &u64| Trial::new(FIRST_OVERLOAD_SEED + seed, None).run(None).unwrap().wrong;
    let failed: Vec<_> =
        seeds.par_iter().map(|seed| (seed, wrong(seed))).filter(|it| !it.1.is_empty()).collect();
    assert!(failed.is_empty(), "{failed:?}");
}

/// In each, idle relays would take more cameras than their cores carry, before any load has shown.
#[test]
fn nobody_freezes_when_a_failure_follows_a_flood_of_cameras() {
    assert_overloads_pass(&[18, 30, 45, 84, 77_310_012]);
}

/// In each, cameras would be taken in rounds that end before their load shows.
#[test]
fn nobody_freezes_after_a_flood_of_cameras_whose_load_shows_late() {
    assert_overloads_pass(&[400_092, 400_155, 400_410]);
}

#[test]
#[should_panic(expected = "freeze")]
fn known_issue_a_few_viewers_now_and_then_freeze_when_a_pause_follows_a_rush() {
    assert_overloads_pass(&[400_001, 400_448]);
}

#[test]
#[should_panic(expected = "freeze")]
fn known_issue_a_viewer_now_and_then_freezes_after_a_flood_of_cameras() {
    assert_overloads_pass(&[500_217, 500_403]);
}

/// Standbys move into their edges' zone just before it pauses.
#[test]
#[should_panic(expected = "freeze")]
fn known_issue_a_rush_can_leave_an_edge_and_its_standby_in_one_zone() {
    assert_overloads_pass(&[500_267]);
}

#[test]
#[should_panic(expected = "unanswered")]
fn known_issue_a_newcomer_in_a_rush_now_and_then_has_no_answer_for_five_seconds() {
    assert_overloads_pass(&[300_183, 500_229, 500_259]);
}

/// In each, idle relays would let a crowd in at once, and then have no time for its standbys' handshakes.
#[test]
fn nobody_freezes_when_a_failure_follows_a_rush_on_slow_cores() {
    assert_overloads_pass(&[13, 25, 34, 44, 59, 100_016, 77_310_010]);
}

#[test]
fn most_of_a_flash_crowd_are_refused_at_once_and_the_room_goes_to_those_who_never_were() {
    let (mut waits, mut admitted_later) = (Vec::new(), 0);
    for viewer in &FLASH_CROWD.viewers {
        if let Some(&(at, Note::Refused)) = viewer.notes.first() {
            waits.push(at - viewer.join);
            let is_admission = |&(at, note): &_| note == Note::Admitted && at < moment(15.0);
            admitted_later += u64::from(viewer.notes.iter().any(is_admission));
        }
    }
    waits.sort();
    assert!(waits[waits.len() / 2] < TimeDelta::ms(500), "{:?}", waits[waits.len() / 2]);
    assert!(5 * admitted_later < FLASH_CROWD.report.viewers.admitted, "{admitted_later}");
}

#[test]
#[should_panic(expected = "an answer took")]
fn known_issue_the_last_of_a_flash_crowd_wait_seconds_for_their_answer() {
    let wait = |it: &ViewerHistory| it.notes.first().map_or(it.leave, |note| note.0) - it.join;
    let longest = FLASH_CROWD.viewers.iter().map(wait).max().unwrap();
    assert!(longest < TimeDelta::ms(1500), "an answer took {longest:?}");
}

/// They refuse once bases of 100 kbit/s take 43% of the egress that the loss of a zone would leave.
#[test]
#[should_panic(expected = "refused with room")]
fn known_issue_small_relays_in_zones_refuse_viewers_of_a_thin_base_early() {
    assert!(!refuses_with_room(&FULL_ZONES.report), "refused with room");
}

#[test]
fn nobody_in_a_flash_crowd_is_refused_needlessly() {
    assert!(!refuses_with_room(&FLASH_CROWD.report), "{}", FLASH_CROWD.report.summary());
}

/// What all 60 relays ask of a home takes it as long as 2,000 would on a real core. Most newcomers have to wait.
#[test]
fn a_call_whose_rush_swamps_its_homes_does_not_collapse() {
    let scenario = "duration_s = 16
        cluster = { relays = 60, zones = 3, threads = 1, core_speed = 0.03 }
        [[calls]]\nviewers = 1200\njoin_over_s = 5
        camera = { grid = [2, 1], top_mbps = 1, fps = 15 }
        audience = [{ link = { mbps = 1, rtt_ms = [20, 60] }, gaze_hz = 20 }]";
    let Outcome { viewers, report, .. } = run(scenario, &[]);
    for from in (3..14).map(|second| moment(second.into())) {
        let shown = viewers.iter().map(|it| &it.shown);
        let watching = shown.filter(|shown| shown.first().is_some_and(|it| it.at < from));
        let goes_on = |shown: &&Vec<Shown>| {
            shown.iter().any(|it| (from..from + TimeDelta::ms(2000)).contains(&it.at))
        };
        let [all, served] = [watching.clone().count(), watching.filter(goes_on).count()];
        assert!(all > 100 && 100 * served >= 95 * all, "{served} of {all} at {from}");
    }
    assert!(report.viewers.admitted > 400, "{:?}", report.viewers);
}

/// Each shard has 25 calls, as when 3,000 share 60 relays of two threads.
#[test]
fn a_zone_loses_power_under_many_recorded_calls_and_every_guard_holds() {
    let mut scenario =
        Scenario::parse(include_str!("../../../scenarios/cluster/zone-power.toml")).unwrap();
    let cluster = &mut scenario.cluster;
    (cluster.relays, cluster.threads, cluster.core_speed) = (6, 1, Some(1.0));
    scenario.calls.iter_mut().for_each(|calls| calls.count = 30);
    scenario.duration_s = 45.0;
    let population = Population::new(scenario, None).unwrap();
    let history = sim::run(&population, &Options::default(), |_| {});
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!((report.viewers.admitted, report.viewers.refused), (600, 0));
    let summary = report.summary();
    assert!(summary.contains("No promise was broken. Every guard holds."), "{summary}");
}
