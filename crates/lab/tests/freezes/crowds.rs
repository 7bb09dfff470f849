//! What is done for crowded and very thin links is done where it is needed, and only there.

use panorelay_lab::history::Note;
use panorelay_lab::population::ClientId;
use panorelay_lab::scenario::{Target, moment};
use panorelay_lab::sim::{Ailment, InjectedFault};
use panorelay_proto::units::{Time, TimeDelta};

use super::*;

/// The mean age of the picture over these seeds, for eight viewers who each have such a `link`.
fn mean_age(seeds: &[u64], motion: &str, link: &str) -> f64 {
    let scenario = format!(
        "name = 'alone'
        duration_s = 14
        warmup_s = 4
        cluster = {{ relays = 3, threads = 1, egress_mbps = 2000 }}
        [[calls]]
        viewers = 8
        join_over_s = 2
        camera = {{ top_mbps = 12, grid = [4, 2], motion = '{motion}' }}
        audience = [{{ link = {{ {link} }} }}]"
    );
    let reports = assert_no_violation_on(seeds, &scenario);
    reports.iter().map(|report| report.eye.mean_age_ms).sum::<f64>() / seeds.len() as f64
}

#[test]
fn viewers_on_twice_the_base_of_a_camera_without_large_frames_keep_a_short_delay() {
    assert!(mean_age(&[1, 2], "busy", "mbps = [0.41, 0.47], rtt_ms = [20, 60]") < 400.0);
}

/// A fair share of the link just affords the middle level, and each feed's share wavers about that.
#[test]
fn a_few_viewers_on_one_link_keep_the_level_that_a_fair_share_affords() {
    for (shared, mbps) in [(2, 16), (3, 24)] {
        let report = run(&format!(
            "name = 'few'
            duration_s = 20
            warmup_s = 6
            cluster = {{ relays = 2, threads = 1, egress_mbps = 2000 }}
            [[calls]]
            viewers = 12
            [[calls.audience]]
            head = {{ model = 'wander', turn_ms = 2000 }}
            link = {{ shared = {shared}, mbps = {mbps}, rtt_ms = [20, 60], jitter_ms = 3 }}"
        ));
        assert!(report.turns.all.within_150ms > 0.85, "{}", report.summary());
    }
}

/// The camera is away, and their edge fails meanwhile. All then need a whole chain from a new one.
const RETURNS: &str = "name = 'returns'
    duration_s = 20
    cluster = { relays = 2, threads = 1, egress_mbps = 250 }
    events = [{ at_s = 15, fault = { kind = 'kill', relay = 'busiest' } }]
    [[calls]]
    viewers = 8
    count = 2
    join_over_s = 2
    camera = { top_mbps = 8, grid = [3, 2], fps = 15, uplink = { mbps = 10, rtt_ms = 130 } }
    [[calls.audience]]
    gaze_hz = 30
    head = { model = 'wander' }
    link = { shared = 8, mbps = 4, rtt_ms = 115, buffer_ms = 60, jitter_ms = 3 }";
const BACK: Time = Time(17_500_000);

fn camera_returns(seed: u64, text: &str) -> Population {
    let scenario = Scenario::parse(&format!("seed = {seed}\n{text}")).unwrap();
    let mut population = Population::new(scenario, None).unwrap();
    population.outages.extend([0, 1].map(|call| (ClientId::Camera(call), Time(6_000_000)..BACK)));
    population
}

/// They lose about 130 packets on each seed, and 220 if the new relay hurries past what they say they can take.
#[test]
fn viewers_on_one_link_lose_few_packets_when_the_camera_returns() {
    let overflowed = |seed: u64| {
        let population = camera_returns(seed, RETURNS);
        let history = sim::run(&population, &Options::default(), |_| {});
        let strains = history.viewers.iter().flat_map(|it| it.unpack(&population).strains);
        strains.filter(|it| it.at > BACK).map(|it| u64::from(it.overflowed)).sum::<u64>()
    };
    let packets: Vec<_> = (1..=6).map(overflowed).collect();
    assert!(packets.iter().sum::<u64>() < 1100, "{packets:?}");
}

fn assert_nobody_freezes(population: &Population, options: &Options) {
    let history = sim::run(population, options, |_| {});
    let report = judge(population, history.run, &history.viewers, None).unwrap();
    assert!(report.violations.freeze == 0, "viewers froze");
}

/// If their feeds all hurry, each seed has about six gaps of over 300 ms.
#[test]
fn viewers_on_four_times_their_bases_seldom_have_a_long_gap_when_the_camera_returns() {
    let gaps = |seed: u64| {
        let population = camera_returns(seed, RETURNS);
        let history = sim::run(&population, &Options::default(), |_| {});
        judge(&population, history.run, &history.viewers, None).unwrap().long_gaps
    };
    let gaps: Vec<_> = (1..=16).map(gaps).collect();
    assert!(gaps.iter().sum::<u64>() < 40, "{gaps:?}");
}

/// Half of the seeds have a freeze.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_viewers_who_all_need_a_chain_at_once_on_one_thin_link_now_and_then_freeze() {
    for seed in 1..=30 {
        let population = camera_returns(seed, &RETURNS.replace("mbps = 4,", "mbps = 2.4,"));
        assert_nobody_freezes(&population, &Options::default());
    }
}

/// Twelve viewers who each have such a `link`. Twice, their relay loses half of what it sends for 3 s.
fn at_a_lossy_relay(seed: u64, motion: &str, link: &str) -> Report {
    let text = format!(
        "name = 'lossy'
        seed = {seed}
        duration_s = 17
        cluster = {{ relays = 3, threads = 1, egress_mbps = 2000 }}
        [[calls]]
        viewers = 12
        join_over_s = 1.5
        camera = {{ top_mbps = 8, grid = [3, 2], fps = 15, motion = '{motion}', uplink = {{ mbps = 30, rtt_ms = 30 }} }}
        audience = [{{ gaze_hz = 30, head = {{ model = 'still' }}, link = {{ {link}, loss = 0.002 }} }}]"
    );
    let (relay, ailment, span) = (Target::Busiest, Ailment::Lossy, TimeDelta::secs(3.0));
    let fault = |at_s| (moment(at_s), InjectedFault::Ail { relay, ailment, span });
    let options = Options { injected_faults: vec![fault(6.0), fault(12.3)], ..Options::default() };
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let history = sim::run(&population, &options, |_| {});
    judge(&population, history.run, &history.viewers, None).unwrap()
}

/// Those who stay take their links for crowded. Their picture is then 400 ms old on average, not 290.
#[test]
fn viewers_on_wide_links_keep_a_short_delay_when_their_relay_loses_half_of_what_it_sends() {
    let run = |seed| at_a_lossy_relay(seed, "walk", "mbps = [1, 10], rtt_ms = [20, 150]");
    let age = (1..=4).map(|seed| run(seed).eye.mean_age_ms).sum::<f64>() / 4.0;
    assert!(age < 330.0, "{age} ms");
}

/// They stall for about 1,500 ms a minute if they stay, and 600 if they leave.
#[test]
fn viewers_on_thin_links_leave_a_relay_that_loses_half_of_what_it_sends() {
    let run = |seed| at_a_lossy_relay(seed, "walk", "mbps = [0.4, 0.7], rtt_ms = [40, 150]");
    let stall = (1..=12).map(|seed| run(seed).eye.stall_ms_per_min).sum::<f64>() / 12.0;
    assert!(stall < 1000.0, "{stall} ms a minute");
}

/// They have about 30 gaps of over 300 ms if the test of their edge needs as many packets as on a wide link.
#[test]
fn far_viewers_on_thin_links_mostly_leave_a_lossy_relay_before_their_picture_stands() {
    let run = |seed| at_a_lossy_relay(seed, "still", "mbps = 0.4, rtt_ms = 150");
    let gaps: u64 = (1..=50).map(|seed| run(seed).long_gaps).sum();
    assert!(gaps < 12, "{gaps} long gaps");
}

/// One seed in a hundred or more has a freeze.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_far_viewers_on_thin_links_freeze_at_a_relay_that_loses_half_of_what_it_sends() {
    for seed in 1..=2000 {
        let report = at_a_lossy_relay(seed, "still", "mbps = 0.4, rtt_ms = 150");
        assert!(report.violations.freeze == 0, "viewers froze");
    }
}

/// No relay fails, so nobody has a reason to move.
#[test]
#[should_panic(expected = "a viewer moved")]
fn known_issue_an_edge_is_blamed_for_a_viewers_policer_while_nobody_talks() {
    let text = "name = 'policed'
        duration_s = 16
        cluster = { relays = 3, threads = 1, egress_mbps = 2000 }
        [[calls]]
        viewers = 8
        join_over_s = 2
        camera = { top_mbps = 12, grid = [4, 2] }
        audience = [{ link = { mbps = [1, 6], swing_s = [2, 4], rtt_ms = [20, 150], policed = true } }]";
    for seed in 1..=10 {
        let scenario = Scenario::parse(&format!("seed = {seed}\n{text}")).unwrap();
        let population = Population::new(scenario, None).unwrap();
        for viewer in sim::run(&population, &Options::default(), |_| {}).viewers {
            let notes = viewer.unpack(&population).notes;
            let edges = notes.iter().filter(|it| matches!(it.1, Note::Relay(_))).count();
            assert!(edges == 1, "a viewer moved");
        }
    }
}

/// One seed in seven has such a newcomer.
#[test]
#[should_panic(expected = "a newcomer waited")]
fn known_issue_a_long_run_of_losses_keeps_a_newcomer_waiting_for_over_a_second() {
    let scenario = "name = 'runs-of-loss'
        duration_s = 5
        warmup_s = 3
        cluster = { relays = 3, threads = 1, egress_mbps = 2000 }
        [[calls]]
        viewers = 40
        join_over_s = 2
        camera = { top_mbps = 4, grid = [2, 2] }
        audience = [{ link = { mbps = 8, rtt_ms = 40, jitter_ms = 15, loss = 0.02, loss_burst = 4 } }]";
    for seed in 1..=200 {
        let report = run(&format!("seed = {seed}\n{scenario}"));
        assert!(!report.guards.failed().contains(&"join"), "a newcomer waited");
    }
}
