//! Voices through a relay's failure.

use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::report::Report;
use panorelay_lab::scenario::{Scenario, Target, moment};
use panorelay_lab::sim::{self, Ailment, InjectedFault, Options};
use panorelay_proto::units::TimeDelta;

use super::assert_no_violation_on;

const TALK: &str = "
    [[calls]]
    viewers = 12
    voices = 2
    record = true
    camera = { grid = [4, 2], top_mbps = 4, uplink = { mbps = 20, rtt_ms = 120, loss = 0.001 } }
    audience = [{ gaze_hz = 30, link = { mbps = 3, rtt_ms = [20, 150], jitter_ms = 2, loss = 0.002 } }]";

/// From 8 s to 14 s, the busiest relay loses half of what it sends.
fn run_with_a_lossy_relay(text: &str) -> Report {
    let population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
    let (relay, span) = (Target::Busiest, TimeDelta::secs(6.0));
    let fault = InjectedFault::Ail { relay, ailment: Ailment::Lossy, span };
    let options = Options { injected_faults: vec![(moment(8.0), fault)], ..Options::default() };
    let history = sim::run(&population, &options, |_| {});
    judge(&population, history.run, &history.viewers, None).unwrap()
}

#[test]
fn voices_go_on_at_a_relay_that_a_failover_has_filled() {
    let scenario = format!(
        "name = 'full-talk'
        duration_s = 34
        warmup_s = 5
        cluster = {{ relays = 5, threads = 1, egress_mbps = 30, floor = 'base' }}
        events = [
            {{ at_s = 16, fault = {{ kind = 'kill', relay = 'busiest', for_s = 3 }} }},
            {{ at_s = 27, fault = {{ kind = 'kill', relay = 'ingest:0', for_s = 3 }} }},
        ]
        {TALK}
        [[calls]]
        viewers = 220
        start_s = 2
        join_over_s = 8
        camera = {{ grid = [2, 2], top_mbps = 18, uplink = {{ mbps = 60, rtt_ms = 30 }} }}
        audience = [{{ gaze_hz = 20, link = {{ mbps = 3, rtt_ms = [20, 120], loss = 0.002 }} }}]"
    );
    for report in assert_no_violation_on(&[1, 4, 5, 12], &scenario) {
        assert!(report.voices.longest_gap_ms <= 500, "{}", report.summary());
    }
}

/// Repairs keep the picture going, while the listener's link seems to have no room for voices.
#[test]
fn voices_go_on_when_a_relay_loses_half_of_what_it_sends() {
    for seed in 1..=4 {
        let text = format!(
            "name = 'lossy-talk'
            seed = {seed}
            duration_s = 16
            cluster = {{ relays = 4, threads = 1, egress_mbps = 200 }}
            {TALK}"
        );
        let report = run_with_a_lossy_relay(&text);
        assert!(report.voices.longest_gap_ms <= 500, "a voice had a gap");
    }
}

/// The base keeps twice its rate to catch up in, which leaves room for four voices only in bundles.
#[test]
fn four_voices_fit_beside_a_thin_base_on_a_thin_link() {
    let scenario = "name = 'thin-talk'
        duration_s = 14
        cluster = { relays = 3, threads = 1, egress_mbps = 1000 }
        [[calls]]
        viewers = 8
        voices = 4
        camera = { grid = [4, 2], top_mbps = 13.2, uplink = { mbps = 40, rtt_ms = 20 } }
        audience = [{ link = { mbps = 0.55, rtt_ms = [20, 100] } }]";
    for report in assert_no_violation_on(&[1, 2], scenario) {
        assert!(report.voices.longest_gap_ms <= 500, "a voice had a gap");
        // Nobody hears their own.
        let seconds_each = report.voices.packets as f64 / 50.0 / (8.0 * 4.0 - 4.0);
        assert!(seconds_each > 10.0, "{}", report.summary());
    }
}

const ALL_LISTEN: &str = "name = 'all-listen'
    duration_s = 22
    cluster = { relays = 3, threads = 1, egress_mbps = 14, floor = 'base' }
    events = [
        { at_s = 8.2, fault = { kind = 'kill', relay = 'ingest:0', for_s = 2 } },
        { at_s = 16.5, fault = { kind = 'kill', relay = 'busiest', for_s = 2 } },
    ]
    [[calls]]
    viewers = 120
    voices = 1
    join_over_s = 5
    camera = { grid = [4, 2], top_mbps = 12, uplink = { mbps = 150, rtt_ms = 100, loss = 0.005 } }
    audience = [{ head = { model = 'still' }, link = { mbps = [3, 25], swing_s = [2, 5], rtt_ms = [20, 120], jitter_ms = 2, loss = 0.005 } }]";

#[test]
fn voices_go_on_through_failures_in_a_full_cluster_where_everyone_listens() {
    for report in super::run_on(&[1, 2, 3, 4], ALL_LISTEN) {
        assert!(report.voices.longest_gap_ms <= 500, "a voice had a gap");
    }
}

/// Each feed's share of that link is a guess that wavers about twice the base.
#[test]
fn voices_go_on_where_eight_listeners_share_a_thin_link() {
    let scenario = super::SHALLOW.replace("viewers = 16", "viewers = 16\nvoices = 4");
    for report in assert_no_violation_on(&[1, 2, 3, 4], &scenario) {
        assert!(report.voices.longest_gap_ms <= 500, "a voice had a gap");
    }
}

#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_voices_that_do_not_fit_a_shared_link_now_and_then_freeze_its_viewers() {
    let scenario = super::SHALLOW.replace("viewers = 16", "viewers = 16\nvoices = 4");
    let scenario = scenario.replace("mbps = 3.7", "mbps = 2.5").replace("buffer_ms = 60, ", "");
    super::assert_no_freeze_on_any(1..600, &scenario);
}

/// A feed may take the full relay's own queue for its link's. That takes about 150 seeds to show.
#[test]
fn four_voices_go_on_after_a_failure_in_a_full_cluster() {
    let scenario = ALL_LISTEN.replace("voices = 1", "voices = 4");
    for first in (1..640).step_by(8) {
        for report in super::run_on(&Vec::from_iter(first..first + 8), &scenario) {
            assert!(report.voices.longest_gap_ms <= 500, "a voice had a gap");
        }
    }
}

/// It takes up to forty seeds.
#[test]
#[should_panic(expected = "a voice had a gap")]
fn known_issue_voices_stop_on_a_thin_link_when_a_relay_loses_half_of_what_it_sends() {
    for seed in 1..=400 {
        let report = run_with_a_lossy_relay(&format!(
            "name = 'lossy-thin-talk'
            seed = {seed}
            duration_s = 16
            cluster = {{ relays = 4, threads = 1, egress_mbps = 200 }}
            [[calls]]
            viewers = 12
            voices = 2
            camera = {{ grid = [4, 2], top_mbps = 13.2, uplink = {{ mbps = 60, rtt_ms = 120 }} }}
            audience = [{{ gaze_hz = 30, link = {{ mbps = 1, rtt_ms = [20, 150], jitter_ms = 2, loss = 0.002 }} }}]"
        ));
        assert!(report.voices.longest_gap_ms <= 500, "a voice had a gap");
    }
}

/// Nobody talks. If they stay with that relay, one of these seeds has a freeze.
#[test]
fn far_viewers_leave_a_relay_that_loses_half_of_what_it_sends_before_they_freeze() {
    for seed in 1..=200 {
        let report = run_with_a_lossy_relay(&format!(
            "name = 'lossy-thin'
            seed = {seed}
            duration_s = 14
            cluster = {{ relays = 3, threads = 1, egress_mbps = 1000 }}
            [[calls]]
            viewers = 30
            join_over_s = 3
            camera = {{ grid = [4, 2], top_mbps = 12, uplink = {{ mbps = 150, rtt_ms = 100, loss = 0.005 }} }}
            audience = [{{ head = {{ model = 'still' }}, link = {{ mbps = 0.7, rtt_ms = [100, 150], jitter_ms = 2, loss = 0.005 }} }}]"
        ));
        assert!(report.violations.freeze == 0, "a viewer froze");
    }
}
