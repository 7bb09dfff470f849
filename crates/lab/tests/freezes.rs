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

/// Eight viewers behind each steady link of 3.5 times their bases, whose buffer holds 60 ms.
const SHALLOW: &str = "name = 'shallow'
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

#[test]
fn eight_viewers_do_not_flood_a_link_with_a_shallow_buffer() {
    for report in assert_no_violation_on(&[1, 2], SHALLOW) {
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

/// A recorded camera with a base of 0.2 Mbit/s on this `uplink`, whose ingest is killed.
fn recorded_on(uplink: &str) -> String {
    format!(
        "name = 'thin-uplink'
        duration_s = 14
        cluster = {{ relays = 3, threads = 1 }}
        events = [{{ at_s = 8, fault = {{ kind = 'kill', relay = 'ingest:0' }} }}]
        [[calls]]
        viewers = 2
        record = 'fit'
        camera = {{ top_mbps = 12, grid = [4, 2], uplink = {{ {uplink} }} }}
        audience = [{{ head = {{ model = 'still' }}, link = {{ mbps = 3, rtt_ms = 40 }} }}]"
    )
}

#[test]
fn a_recording_and_a_second_copy_leave_a_thin_uplink_to_the_base() {
    for uplink in ["mbps = 0.45, rtt_ms = 60", "mbps = 0.6, rtt_ms = 60"] {
        for report in assert_no_violation_on(&[1, 2, 3], &recorded_on(uplink)) {
            assert!(report.eye.mean_age_ms < 400.0, "{}", report.summary());
        }
    }
}

#[test]
fn a_new_second_home_leaves_an_uplink_of_twice_the_base_to_the_ingest() {
    let scenario = "name = 'twice-the-base'
        duration_s = 24
        cluster = { relays = 3, threads = 1, egress_mbps = 1000 }
        events = [
            { at_s = 9.3, fault = { kind = 'kill', relay = 'ingest:0', for_s = 2 } },
            { at_s = 18.6, fault = { kind = 'kill', relay = 'ingest:1', for_s = 2 } },
        ]
        [[calls]]
        count = 3
        viewers = 2
        camera = { grid = [4, 2], top_mbps = 60, motion = 'still', uplink = { mbps = 2.2, rtt_ms = 60, loss = 0.002 } }
        audience = [{ head = { model = 'still' }, link = { mbps = 10, rtt_ms = [20, 100] } }]";
    for report in assert_no_violation_on(&[1, 2, 3], scenario) {
        assert!(report.eye.stall_ms_per_min < 5000.0, "{}", report.summary());
    }
}

fn freezes_on(seeds: std::ops::RangeInclusive<u64>, scenario: &str) -> u64 {
    let reports = run_on(&seeds.collect::<Vec<_>>(), scenario);
    reports.iter().map(|report| report.violations.freeze).sum()
}

#[test]
fn eight_viewers_do_not_freeze_on_a_shallow_link_of_little_over_twice_their_bases() {
    assert!(freezes_on(1..=4, &SHALLOW.replace("mbps = 3.7", "mbps = 2.4")) == 0, "viewers froze");
}

#[test]
fn far_viewers_on_twice_the_base_come_through_pauses_of_their_edge() {
    let scenario =
        far_and_thin("pause").replace("[0.4, 0.55]", "[0.27, 0.28]").replace("0.002", "0.005");
    assert!(freezes_on(1..=6, &scenario) == 0, "viewers froze");
}

/// Four far links of exactly twice their viewers' bases, who all join at once.
fn joining_together() -> String {
    let scenario = SHALLOW.replace("mbps = 3.7", "mbps = 2.15");
    let scenario = scenario.replace("= 16", "= 32").replace("join_over_s = 2", "join_over_s = 0.2");
    scenario.replace("rtt_ms = 80", "rtt_ms = 150")
}

/// Stops at the first seed with a freeze, so that a rare one shows whatever the timing.
fn assert_no_freeze_on_any(seeds: std::ops::Range<u64>, scenario: &str) {
    for first in seeds.step_by(2) {
        assert!(freezes_on(first..=first + 1, scenario) == 0, "viewers froze");
    }
}

/// Four seeds in five have a freeze if the delay does not cover repairs.
#[test]
fn viewers_who_join_a_thin_link_together_seldom_freeze() {
    assert!(freezes_on(1..=4, &joining_together()) == 0, "viewers froze");
}

/// About one seed in twenty has a freeze. On the link above it is one in 250.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_viewers_who_join_a_thin_link_together_now_and_then_freeze() {
    let faultless: Vec<_> = SHALLOW.lines().filter(|line| !line.contains("events")).collect();
    let joining = faultless.join("\n").replace("duration_s = 12", "duration_s = 5");
    assert_no_freeze_on_any(1..600, &joining.replace("mbps = 3.7", "mbps = 2.15"));
}

/// One seed in 40 to 100 has a freeze.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_viewers_who_share_a_thin_link_now_and_then_freeze_in_a_run_with_a_failure() {
    assert_no_freeze_on_any(60_066..62_000, &SHALLOW.replace("mbps = 3.7", "mbps = 2.4"));
}

/// The farthest and thinnest link, which loses this share of its packets.
fn farthest_and_thinnest(loss: &str) -> String {
    let scenario = far_and_thin("pause").replace("[0.4, 0.55]", "0.268");
    scenario.replace("[100, 150]", "150").replace("0.002", loss)
}

/// One seed in five has a freeze, so ten of sixteen do by chance once in 4,000 draws. Sixteen have about
/// four freezes in all. If the delay does not cover repairs, nine seeds in ten have some, over two on average.
#[test]
fn far_viewers_on_twice_the_base_seldom_freeze_in_pauses_and_heavy_loss() {
    let reports = run_on(&Vec::from_iter(1..=16), &farthest_and_thinnest("0.08"));
    let freezes: Vec<_> = reports.iter().map(|report| report.violations.freeze).collect();
    assert!(freezes.iter().filter(|&&count| count > 0).count() < 10, "viewers froze: {freezes:?}");
    assert!(freezes.iter().sum::<u64>() < 13, "viewers froze often: {freezes:?}");
}

/// One seed in ten has a freeze.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_a_far_viewer_on_twice_the_base_now_and_then_freezes_under_a_keyframe() {
    assert_no_freeze_on_any(1..100, &farthest_and_thinnest("0.08"));
}

#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_far_viewers_on_twice_the_base_freeze_in_pauses_and_very_heavy_loss() {
    assert_no_freeze_on_any(1..40, &farthest_and_thinnest("0.15"));
}

/// The standby misses a check just before it is asked, and the edge wakes before the standby has answered.
#[test]
fn a_far_viewer_keeps_to_its_standby_until_that_can_have_answered() {
    assert!(freezes_on(1023..=1023, &far_and_thin("pause")) == 0, "viewers froze");
}

/// At most one seed in a few hundred has a freeze.
#[test]
#[ignore = "searches for over ten minutes"]
#[should_panic(expected = "viewers froze")]
fn known_issue_a_far_viewer_now_and_then_gets_a_keyframe_from_two_relays_after_a_pause() {
    assert_no_freeze_on_any(1023..2000, &far_and_thin("pause"));
}

const FULL_AND_SMALL: &str = "name = 'full-and-small'
    duration_s = 45
    cluster = { relays = 4, threads = 1, egress_mbps = 4 }
    events = [
        { at_s = 8.2, fault = { kind = 'kill', relay = 'ingest:0', for_s = 2 } },
        { at_s = 16.5, fault = { kind = 'kill', relay = 'busiest', for_s = 2 } },
        { at_s = 24.8, fault = { kind = 'isolate', relay = 'ingest:0', for_s = 2 } },
        { at_s = 33.1, fault = { kind = 'pause', relay = 'busiest', for_s = 2 } },
        { at_s = 41.4, fault = { kind = 'kill', relay = 'ingest:0', for_s = 2 } },
    ]
    [[calls]]
    viewers = 30
    camera = { grid = [4, 2], motion = 'still', uplink = { mbps = 150, rtt_ms = 100, loss = 0.005 } }
    [[calls.audience]]
    head = { model = 'still' }
    link = { mbps = [3, 25], swing_s = [2, 5], rtt_ms = [20, 120], jitter_ms = 2, loss = 0.005 }";

#[test]
fn full_relays_of_a_few_megabits_admit_only_those_whom_they_carry_through_failures() {
    assert!(freezes_on(1..=10, FULL_AND_SMALL) == 0, "viewers froze");
}

/// The second home has the base from the camera, so a small ingest sends its viewers a keyframe first.
/// They stall for about 950 ms a minute, and otherwise for 1,650.
#[test]
fn the_viewers_of_a_small_ingest_do_not_wait_for_the_second_homes_spare_copy() {
    let reports = run_on(&Vec::from_iter(1..=10), FULL_AND_SMALL);
    let stall = reports.iter().map(|report| report.eye.stall_ms_per_min).sum::<f64>() / 10.0;
    assert!(stall < 1300.0, "pictures stall for {stall} ms a minute");
}

#[test]
fn two_full_relays_of_four_bases_freeze_nobody_when_one_fails() {
    let reports =
        run_on(&[103, 144, 324, 365, 408], &FULL_AND_SMALL.replace("relays = 4", "relays = 2"));
    assert!(reports.iter().all(|report| report.violations.freeze == 0), "viewers froze");
}

#[test]
fn a_recorded_camera_far_away_on_twice_its_base_freezes_nobody() {
    let scenario = recorded_on("mbps = 0.41, rtt_ms = 140, loss = 0.005");
    assert!(freezes_on(1..=14, &scenario) == 0, "viewers froze");
}

/// A frame that takes a third of a second on this uplink has to cross it twice, at ten kills of the ingest.
fn thin_and_still() -> String {
    let kill = |turn: u8| {
        let at_s = 5.0 + 5.3 * f64::from(turn);
        format!("{{ at_s = {at_s}, fault = {{ kind = 'kill', relay = 'ingest:0', for_s = 1 }} }}")
    };
    format!(
        "name = 'thin-and-still'
        duration_s = 56
        cluster = {{ relays = 3, threads = 1 }}
        events = [{}]
        [[calls]]
        viewers = 2
        record = 'fit'
        audience = [{{ head = {{ model = 'still' }}, link = {{ mbps = 3, rtt_ms = 40 }} }}]
        [calls.camera]
        top_mbps = 8
        grid = [4, 2]
        fps = 15
        motion = 'still'
        uplink = {{ mbps = 0.28, rtt_ms = 140, loss = 0.005 }}",
        (0..10).map(kill).collect::<Vec<_>>().join(", ")
    )
}

/// Each seed has about three freezes if the backlog goes beside the handshakes, and the delay covers one crossing.
#[test]
fn a_far_fixed_camera_on_twice_its_base_seldom_freezes_viewers_when_the_ingest_dies() {
    let freezes = freezes_on(1..=24, &thin_and_still());
    assert!(freezes < 40, "{freezes} freezes");
}

/// One seed in four has a freeze.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_a_far_fixed_camera_on_twice_its_base_freezes_viewers_if_the_ingest_dies_under_a_keyframe()
 {
    assert_no_freeze_on_any(1..100, &thin_and_still());
}

/// Their feeds must not take one another for downloads, and fill the buffer.
#[test]
fn eight_viewers_who_hear_voices_on_one_link_do_not_freeze() {
    let scenario = "name = 'talk-shared'
        duration_s = 14
        warmup_s = 3
        cluster = { relays = 3, threads = 1, egress_mbps = 2000 }
        [[calls]]
        viewers = 8
        voices = 4
        join_over_s = 2
        camera = { top_mbps = 8, grid = [4, 2], fps = 15, uplink = { mbps = 40, rtt_ms = 20 } }
        [[calls.audience]]
        gaze_hz = 30
        head = { model = 'wander' }
        link = { shared = 8, mbps = 3.7, rtt_ms = 80, jitter_ms = 3, loss = 0.002 }";
    assert!(freezes_on(1..=3, scenario) == 0, "viewers froze");
}

/// Two of eight viewers talk. Each has a link of its own, of 3 to 12 times the base, with these `flaws`.
fn alone_on(flaws: &str) -> Vec<Report> {
    let scenario = format!(
        "name = 'flawed'
        duration_s = 20
        warmup_s = 4
        cluster = {{ relays = 3, threads = 1, egress_mbps = 2000 }}
        [[calls]]
        viewers = 8
        voices = 2
        camera = {{ top_mbps = 60, grid = [4, 2], uplink = {{ mbps = 150, rtt_ms = 20 }} }}
        audience = [{{ gaze_hz = 30, link = {{ mbps = [3, 12], rtt_ms = 60, {flaws} }} }}]"
    );
    assert_no_violation_on(&[1, 2, 3], &scenario)
}

/// Without overloads the viewport is bare for about a quarter of the time.
#[test]
fn random_loss_of_one_packet_in_twenty_is_not_taken_for_an_overload() {
    let reports = alone_on("loss = 0.05, jitter_ms = 3");
    assert!(reports.iter().all(|report| report.eye.bare < 0.4), "the viewport was mostly bare");
}

/// The link itself costs the voices one packet in a thousand.
#[test]
fn voices_are_heard_on_a_jittery_link_that_has_room_for_them() {
    let reports = alone_on("loss = 0.03, jitter_ms = 30");
    assert!(reports.iter().all(|report| report.voices.missed < 0.01), "voices were left out");
}

#[path = "freezes/budgets.rs"]
mod budgets;
#[path = "freezes/crowds.rs"]
mod crowds;
#[path = "freezes/lossy_paths.rs"]
mod lossy_paths;
#[path = "freezes/sacrifice.rs"]
mod sacrifice;
#[path = "freezes/splits.rs"]
mod splits;
#[path = "freezes/voices.rs"]
mod voices;
