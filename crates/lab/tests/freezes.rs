//! What comes closest to freezing a viewer, in a whole simulated cluster.

use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::sim::{self, Options};

const MOVES: &str = include_str!("../../../scenarios/moves.toml");

fn assert_no_violation(scenario: &str) {
    let population = Population::new(Scenario::parse(scenario).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options::default(), |_| {});
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!(report.violations, Default::default(), "{}", report.summary());
}

/// Runs the seeds side by side, each on one thread: small scenarios gain little from more.
fn assert_no_violation_on(seeds: &[u64], scenario: &str) {
    std::thread::scope(|scope| {
        for seed in seeds {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
            let seeded = format!("seed = {seed}\n{scenario}");
            scope.spawn(move || pool.install(|| assert_no_violation(&seeded)));
        }
    });
}

#[test]
fn nobody_freezes_who_is_drained_as_the_link_falls() {
    assert_no_violation(MOVES);
}

#[test]
fn a_relay_that_wakes_from_a_pause_does_not_flood_those_who_have_left_it() {
    assert_no_violation(&MOVES.replace("drain", "pause"));
}

/// So far away, one lost report makes a standby seem mute, and it is only offered a start.
#[test]
fn a_standby_that_takes_up_an_offer_becomes_the_edge() {
    assert_no_violation(
        "name = 'offers'
        duration_s = 28
        cluster = { relays = 3, threads = 1, egress_mbps = 2000 }
        events = [
            { at_s = 6, fault = { kind = 'kill', relay = 0, for_s = 2.5 } },
            { at_s = 12, fault = { kind = 'kill', relay = 1, for_s = 2.5 } },
            { at_s = 18, fault = { kind = 'kill', relay = 2, for_s = 2.5 } },
            { at_s = 24, fault = { kind = 'kill', relay = 0 } },
        ]
        [[calls]]
        count = 5
        viewers = 20
        camera = { top_mbps = 6, grid = [4, 2] }
        audience = [{ head = { model = 'still' }, link = { mbps = 3, rtt_ms = 250, loss = 0.005 } }]",
    );
}

/// The first seed draws a keyframe of twice the usual size. On the others an edge dies under one, and
/// a packet of the frame after it is lost.
#[test]
fn the_frames_that_sharpen_a_huge_keyframe_freeze_nobody() {
    let still = include_str!("../../../scenarios/audit-still.toml");
    let still = still.replace("fps = 30", "fps = 15");
    assert_no_violation_on(&[1003, 1027, 1040], &still);
}

/// On these seeds the ingest dies just after a keyframe.
#[test]
fn homes_on_thin_egress_share_the_sending_of_a_keyframe() {
    let thin = include_str!("../../../scenarios/thin.toml");
    assert_no_violation_on(&[30, 77, 83, 2029, 2323], thin);
}
