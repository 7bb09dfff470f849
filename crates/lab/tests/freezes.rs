//! What comes closest to freezing a viewer, in a whole simulated cluster.

use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::report::Report;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::sim::{self, Options};

const MOVES: &str = include_str!("../../../scenarios/moves.toml");

fn run(scenario: &str) -> Report {
    let population = Population::new(Scenario::parse(scenario).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options::default(), |_| {});
    judge(&population, history.run, &history.viewers, None).unwrap()
}

fn assert_no_violation(scenario: &str) {
    let report = run(scenario);
    assert_eq!(report.violations, Default::default(), "{}", report.summary());
}

/// Runs the seeds side by side, each on one thread: small scenarios gain little from more.
fn run_on(seeds: &[u64], scenario: &str) -> Vec<Report> {
    std::thread::scope(|scope| {
        let spawn = |seed| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
            let seeded = format!("seed = {seed}\n{scenario}");
            scope.spawn(move || pool.install(|| run(&seeded)))
        };
        let threads: Vec<_> = seeds.iter().map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn assert_no_violation_on(seeds: &[u64], scenario: &str) -> Vec<Report> {
    let reports = run_on(seeds, scenario);
    for report in &reports {
        assert_eq!(report.violations, Default::default(), "{}", report.summary());
    }
    reports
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

#[test]
fn four_voices_in_a_full_cluster_are_heard_and_freeze_nobody() {
    let scenario = "name = 'talk-full'
        duration_s = 14
        warmup_s = 4
        cluster = { relays = 3, threads = 1, egress_mbps = 12, floor = 'low' }
        events = [{ at_s = 9, fault = { kind = 'kill', relay = 'busiest' } }]
        [[calls]]
        viewers = 120
        voices = 4
        join_over_s = 5
        camera = { grid = [4, 2], top_mbps = 2, uplink = { mbps = 20, rtt_ms = 20 } }
        audience = [{ gaze_hz = 30, link = { mbps = 5, rtt_ms = [20, 100] } }]";
    for report in assert_no_violation_on(&[1, 2], scenario) {
        assert!(report.viewers.admitted > 35 && report.viewers.refused > 0, "{}", report.summary());
        assert!(report.voices.missed < 0.02, "{}", report.summary());
    }
}

#[test]
fn four_voices_leave_the_base_its_room_on_links_of_two_and_a_half_bases() {
    let scenario = "name = 'talk-thin'
        duration_s = 16
        warmup_s = 4
        cluster = { relays = 3, threads = 1, egress_mbps = 1000 }
        events = [{ at_s = 12.3, fault = { kind = 'kill', relay = 'busiest' } }]
        [[calls]]
        viewers = 24
        voices = 4
        camera = { grid = [4, 2], top_mbps = 13.2, uplink = { mbps = 40, rtt_ms = 20 } }
        audience = [{ link = { mbps = 0.55, rtt_ms = [20, 100] } }]";
    for report in assert_no_violation_on(&[1, 2], scenario) {
        let seconds_each = report.voices.packets as f64 / 50.0 / 24.0;
        assert!(seconds_each > 5.0 && report.links.congestion_loss < 0.02, "{}", report.summary());
    }
}

#[test]
fn eight_viewers_do_not_flood_a_link_with_a_shallow_buffer() {
    let scenario = "name = 'shallow'
        duration_s = 12
        cluster = { relays = 3, threads = 1, egress_mbps = 2000 }
        events = [{ at_s = 8, fault = { kind = 'kill', relay = 'busiest' } }]
        [[calls]]
        viewers = 16
        join_over_s = 2
        camera = { top_mbps = 8, grid = [6, 3], fps = 15, uplink = { mbps = 30, rtt_ms = 20 } }
        [[calls.audience]]
        head = { model = 'wander' }
        link = { shared = 8, mbps = 3.7, rtt_ms = 80, buffer_ms = 60, jitter_ms = 3, loss = 0.002 }";
    for report in assert_no_violation_on(&[1, 2], scenario) {
        assert!(report.links.congestion_loss < 0.1, "{}", report.summary());
    }
}

/// Viewers of a fixed camera, far away on links of three to four times the base. Their edge is
/// struck five times, for just long enough that they ask their standby.
fn far_and_thin(fault: &str) -> String {
    let event = |(index, for_s): (u8, f64)| {
        let at_s = 3.0 + 4.3 * f64::from(index);
        format!(
            "{{ at_s = {at_s}, fault = {{ kind = '{fault}', relay = 'busiest', for_s = {for_s} }} }}"
        )
    };
    let events: Vec<_> = (0..).zip([0.2, 0.25, 0.3, 0.22, 0.27]).map(event).collect();
    format!(
        "name = 'far-and-thin'
        duration_s = 23
        cluster = {{ relays = 2, threads = 1, egress_mbps = 2000 }}
        events = [{}]
        [[calls]]
        count = 4
        viewers = 8
        join_over_s = 1.5
        camera = {{ top_mbps = 8, grid = [3, 2], fps = 15, motion = 'still', uplink = {{ mbps = 30, rtt_ms = 30 }} }}
        [[calls.audience]]
        gaze_hz = 30
        head = {{ model = 'still' }}
        link = {{ mbps = [0.4, 0.55], rtt_ms = [100, 150], jitter_ms = 1, loss = 0.002 }}",
        events.join(", ")
    )
}

#[test]
fn far_viewers_on_thin_links_come_through_short_pauses_of_their_edge() {
    let reports = assert_no_violation_on(&[1, 2], &far_and_thin("pause"));
    assert!(reports.iter().map(|report| report.long_gaps).sum::<u64>() < 6);
}

#[test]
fn far_viewers_on_thin_links_come_through_kills_under_large_frames() {
    let reports = assert_no_violation_on(&[21, 1003, 1008], &far_and_thin("kill"));
    assert!(reports.iter().map(|report| report.long_gaps).sum::<u64>() < 4);
}
