//! Relays that split into two groups, with one of the camera's homes in each.

use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::report::Report;
use panorelay_lab::scenario::{Scenario, Target, moment};
use panorelay_lab::sim::{self, Ailment, InjectedFault, Options};
use panorelay_proto::units::TimeDelta;

/// Two zones are cut apart from 4 s to 20 s. Returns the report from 9 s on, and the longest pause in saving.
fn run_split(seed: u64, uplink_mbps: u32, record: bool) -> (Report, TimeDelta) {
    let text = format!(
        "name = 'split'
        seed = {seed}
        warmup_s = 9
        duration_s = 24
        cluster = {{ relays = 6, zones = 2, threads = 1 }}
        [[calls]]
        viewers = 16
        record = {record}
        join_over_s = 2
        camera = {{ grid = [4, 2], top_mbps = 8, uplink = {{ mbps = {uplink_mbps}, rtt_ms = 40 }} }}
        audience = [{{ link = {{ mbps = 10, rtt_ms = [20, 80] }} }}]"
    );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let (relay, span) = (Target::Zone(0), TimeDelta::secs(16.0));
    let fault = InjectedFault::Ail { relay, ailment: Ailment::CutFromOtherZones, span };
    let options = Options { injected_faults: vec![(moment(4.0), fault)], ..Options::default() };
    let history = sim::run(&population, &options, |_| {});
    let pause = history.run.cameras[0].saved.windows(2).map(|it| it[1].at - it[0].at).max();
    (judge(&population, history.run, &history.viewers, None).unwrap(), pause.unwrap_or_default())
}

#[test]
fn viewers_on_both_sides_of_a_split_have_tiles() {
    for (uplink_mbps, record) in [(60, false), (20, false), (60, true)] {
        for seed in 1..=3 {
            let (report, pause) = run_split(seed, uplink_mbps, record);
            let summary = report.summary();
            assert!(report.eye.bare < 0.02, "viewers had only the base:\n{summary}");
            assert_eq!(report.violations, Default::default(), "{summary}");
            assert!(pause < TimeDelta::secs(2.0), "saving paused for {pause:?}");
        }
    }
}

#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_a_split_freezes_viewers_of_a_recorded_call_on_a_thin_uplink() {
    (1..=10).for_each(|seed| {
        assert!(run_split(seed, 1, true).0.violations.freeze == 0, "viewers froze")
    });
}

#[test]
#[should_panic(expected = "saving paused")]
fn known_issue_a_split_pauses_saving_on_an_uplink_without_room_for_two_copies() {
    (1..=10).for_each(|seed| {
        assert!(run_split(seed, 12, true).1 < TimeDelta::secs(2.0), "saving paused")
    });
}
