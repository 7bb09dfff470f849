//! Situations in which the base meets loss or a full link. Each test checks that its situation arose.

use panorelay_lab::history::{CameraLog, Note, ViewerHistory};
use panorelay_lab::judge::judge;
use panorelay_lab::population::{ClientId, Population};
use panorelay_lab::report::Report;
use panorelay_lab::scenario::{Scenario, moment};
use panorelay_lab::sim::{self, InjectedFault, Options};
use panorelay_proto::units::{Rate, Time, TimeDelta};

fn populate(scenario: &str) -> Population {
    Population::new(Scenario::parse(&format!("name = 'loss'\n{scenario}")).unwrap(), None).unwrap()
}

struct Outcome {
    camera: CameraLog,
    viewers: Vec<ViewerHistory>,
    report: Report,
}

fn run(population: &Population) -> Outcome {
    run_with(population, &Options::default())
}

/// Runs a scenario in which no promise may be broken.
fn run_with(population: &Population, options: &Options) -> Outcome {
    let history = sim::run(population, options, |_| {});
    let camera = history.run.cameras[0].clone();
    let report = judge(population, history.run, &history.viewers, None).unwrap();
    assert_eq!(report.violations, Default::default(), "{}", report.summary());
    let viewers = history.viewers.iter().map(|log| log.unpack(population)).collect();
    Outcome { camera, viewers, report }
}

fn has_lost_soon_after(viewer: &ViewerHistory, at: Time) -> bool {
    let soon = at..at + TimeDelta::ms(500);
    viewer.strains.iter().any(|strain| soon.contains(&strain.at) && strain.lost > 0)
}

fn relays_used(viewer: &ViewerHistory) -> usize {
    viewer.notes.iter().filter(|(_, note)| matches!(note, Note::Relay(_))).count()
}

/// As in trials 9166 and 4000010624: a chain that takes most of the time there is, and a loss in it.
#[test]
fn far_viewers_on_thin_links_come_back_from_an_outage_through_loss() {
    let mut population = populate(
        "duration_s = 12
        [[calls]]
        viewers = 40
        camera = { top_mbps = 18, grid = [4, 2] }
        audience = [{ head = { model = 'still' }, link = { mbps = 1, rtt_ms = 135, loss = 0.01 } }]",
    );
    let back = |viewer: usize| moment(7.0 + viewer as f64 * 0.08);
    for viewer in 0..40 {
        let outage = back(viewer) - TimeDelta::ms(1800)..back(viewer);
        population.outages.insert(ClientId::Viewer(viewer), outage);
    }
    let Outcome { viewers, report, .. } = run(&population);
    assert!(report.longest_freeze_ms > 1500, "the outages did not happen");
    assert!(viewers.iter().filter(|it| has_lost_soon_after(it, back(it.viewer))).count() >= 5);
}

/// As in trials 9002103 and 5000010209: the viewer has shown nothing of the take that it comes back
/// to, and a packet of that take's first keyframe is lost.
#[test]
fn far_viewers_come_back_through_loss_to_a_camera_that_has_restarted() {
    let mut population = populate(
        "duration_s = 12
        [[calls]]
        viewers = 40
        camera = { top_mbps = 12, grid = [4, 2], motion = 'still' }
        audience = [{ head = { model = 'still' }, link = { mbps = 3, rtt_ms = 130, loss = 0.01 } }]",
    );
    let back = |viewer: usize| moment(7.0 + viewer as f64 * 0.08);
    for viewer in 0..40 {
        population.outages.insert(ClientId::Viewer(viewer), moment(5.0)..back(viewer));
    }
    let restart = InjectedFault::CameraRestart { call: 0, span: TimeDelta::ms(200) };
    let options = Options { injected_faults: vec![(moment(5.5), restart)], ..Options::default() };
    let Outcome { viewers, .. } = run_with(&population, &options);
    let has_two_takes =
        |it: &ViewerHistory| it.received.iter().any(|unit| unit.take != it.received[0].take);
    assert!(viewers.iter().all(has_two_takes));
    assert!(viewers.iter().filter(|it| has_lost_soon_after(it, back(it.viewer))).count() >= 5);
}

/// What a relay has sent in the last RTT then overflows the buffer, the base among it.
#[test]
fn far_viewers_outlast_falls_of_their_links_that_overflow_the_buffer() {
    let Outcome { viewers, report, .. } = run(&populate(
        "duration_s = 15
        [[calls]]
        viewers = 30
        camera = { top_mbps = 6, grid = [4, 2] }
        [[calls.audience]]
        head = { model = 'still' }
        link = { mbps = [0.3, 2.5], swing_s = [0.7, 1.5], rtt_ms = 140, loss = 0.002 }",
    ));
    assert!(viewers.iter().filter(|viewer| viewer.overflowed > 0).count() >= 15);
    assert_eq!(report.long_gaps, 0, "{}", report.summary());
}

/// Each viewer measures the whole link's capacity, and names that to its new relay.
#[test]
fn offices_that_change_relay_together_do_not_drown_their_links() {
    let Outcome { viewers, report, .. } = run(&populate(
        "duration_s = 14
        cluster = { relays = 3, threads = 1 }
        events = [{ at_s = 10, fault = { kind = 'drain', relay = 'busiest' } }]
        [[calls]]
        viewers = 32
        join_over_s = 6
        camera = { top_mbps = 24 }
        audience = [{ head = { model = 'wander' }, link = { shared = 8, mbps = 20, rtt_ms = 40 } }]",
    ));
    assert!(viewers.iter().filter(|viewer| relays_used(viewer) > 1).count() >= 16, "few moved");
    assert!(report.links.congestion_loss < 0.02, "{}", report.summary());
}

/// As in trial 7000003085: turning heads keep changing which of 256 tiles the camera sends.
#[test]
fn a_catalog_that_keeps_changing_does_not_hold_up_the_base_on_a_thin_uplink() {
    let Outcome { camera, report, .. } = run(&populate(
        "duration_s = 8
        [[calls]]
        viewers = 6
        camera = { top_mbps = 8, grid = [16, 16], uplink = { mbps = 2.7, rtt_ms = 30 } }
        audience = [{ head = { model = 'wander' }, link = { mbps = 3 } }]",
    ));
    let sent = camera.sent.rate(Time(0), TimeDelta::ms(8000));
    assert!(sent > Rate::mbps(2.0), "the uplink was not full: {sent:?}");
    assert!(report.long_gaps == 0 && report.eye.bare < 0.5, "{}", report.summary());
}

/// As in trials 7061000086 and 7088000845: the viewer that is ahead keeps the policer's bucket empty,
/// and the other needs a keyframe that takes half a second at its lowest rate.
#[test]
fn neither_of_two_viewers_behind_one_policer_starves_the_other() {
    let (mut long_gaps, mut overflowed) = (0, 0);
    for seed in 1..=4 {
        let Outcome { viewers, report, .. } = run(&populate(&format!(
            "seed = {seed}
            duration_s = 15
            [[calls]]
            viewers = 24
            join_over_s = 5
            camera = {{ top_mbps = 60, grid = [4, 3], fps = 15, motion = 'still' }}
            [[calls.audience]]
            head = {{ model = 'still' }}
            link = {{ shared = 2, policed = true, mbps = [7, 9], rtt_ms = 40, loss = 0.002 }}",
        )));
        long_gaps += report.long_gaps;
        overflowed += viewers.iter().filter(|viewer| viewer.overflowed > 0).count();
    }
    assert!(overflowed >= 80, "the policers dropped too little: {overflowed}");
    assert!(long_gaps <= 5, "{long_gaps} long gaps");
}
