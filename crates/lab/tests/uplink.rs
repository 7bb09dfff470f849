//! Cameras on uplinks that cannot carry every track, in a whole simulated cluster.

use std::ops::Range;

use panorelay_lab::history::CameraLog;
use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::report::Report;
use panorelay_lab::scenario::{Scenario, Target, moment};
use panorelay_lab::sim::{self, Ailment, InjectedFault, Options};
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Time, TimeDelta};

/// Runs one call in which no promise may be broken. Up to each level, its tracks take 2.1, 6.6 and
/// 18.6 Mbit/s.
fn run(uplink: &str, record: &str, events: &str) -> (CameraLog, Report) {
    let text = format!(
        "name = 'uplink'
        duration_s = 30
        warmup_s = 5
        cluster = {{ relays = 4, threads = 1 }}
        events = [{events}]
        [[calls]]
        viewers = 6
        record = {record}
        audience = [{{ head = {{ model = 'snap' }}, link = {{ mbps = 5 }} }}]
        camera = {{ top_mbps = 12, uplink = {{ {uplink} }} }}"
    );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options::default(), |_| {});
    let camera = history.run.cameras[0].clone();
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!(report.exit_code(), 0, "{}", report.summary());
    (camera, report)
}

/// The level of each saved frame, in the order of the frames.
fn saved_levels(camera: &CameraLog) -> Vec<Option<Level>> {
    let mut saved = camera.saved.clone();
    saved.sort_by_key(|saved| saved.frames.start);
    saved.iter().flat_map(|saved| saved.frames.clone().map(|_| saved.level)).collect()
}

#[test]
fn viewers_are_sharp_and_the_recording_is_on_time_at_the_level_that_the_uplink_carries() {
    for (mbps, level) in [(4, Level::Low), (11, Level::Middle), (30, Level::Top)] {
        let (camera, report) = run(&format!("mbps = {mbps}"), "'fit'", "");
        let (levels, failed) = (saved_levels(&camera), report.guards.failed());
        assert_eq!(levels.len(), camera.takes[0].captured.len());
        assert!(levels[150..].iter().all(|&it| it == Some(level)), "{mbps} Mbit/s: {levels:?}");
        for guard in ["saving", "age", "sacrifice"] {
            assert!(!failed.contains(&guard), "{}", report.summary());
        }
        assert!(report.turns.all.within_150ms > 0.8, "{}", report.summary());
    }
}

#[test]
fn a_recording_follows_a_swinging_uplink_through_the_loss_of_each_home() {
    let events = "{ at_s = 10, fault = { kind = 'wipe', relay = 'ingest:0', for_s = 2 } },
        { at_s = 22, fault = { kind = 'wipe', relay = 'recorder:0' } }";
    let (camera, _) = run("mbps = [3, 26], swing_s = [1, 3]", "'fit'", events);
    let mut levels = saved_levels(&camera);
    assert_eq!(levels.len(), camera.takes[0].captured.len());
    levels.dedup();
    let swings = camera.uplink.len();
    assert!((4..=2 * swings).contains(&levels.len()), "{levels:?} in {swings} swings");
    assert!(!camera.read_back.unwrap().ancestors.is_empty());
}

#[test]
fn the_top_level_is_saved_late_on_an_uplink_too_thin_for_it_and_viewers_keep_the_low_level() {
    let (camera, report) = run("mbps = 8", "true", "");
    let levels = saved_levels(&camera);
    assert!(report.guards.failed().contains(&"saving"));
    assert!(levels.len() > 300 && levels.iter().all(|&it| it == Some(Level::Top)), "{levels:?}");
    assert!(report.turns.all.within_150ms > 0.8, "{}", report.summary());
}

/// The first guess is over a hundred times the base, and these uplinks carry three to ten times it.
#[test]
fn a_camera_does_not_flood_a_thin_uplink_before_it_has_measured_it() {
    for mbps in [0.6, 1.2, 2.0] {
        let (camera, _) = run(&format!("mbps = {mbps}, rtt_ms = 90, buffer_ms = 400"), "false", "");
        let span = TimeDelta::ms(500);
        let offered =
            (0..30).map(|step| camera.sent.rate(Time(step * 100_000), span)).max().unwrap();
        assert!(offered.as_mbps() < mbps * 1.5, "{offered:?} on {mbps} Mbit/s");
    }
}

/// On one seed in twenty, such as these, the first packets make the uplink seem thin.
#[test]
fn a_camera_with_a_small_base_that_takes_a_wide_uplink_for_a_thin_one_soon_sends_tiles() {
    for seed in [3, 18, 38, 42, 53] {
        let text = format!(
            "name = 'batched'
            seed = {seed}
            duration_s = 20
            cluster = {{ relays = 4, threads = 1 }}
            [[calls]]
            viewers = 2
            record = 'fit'
            audience = [{{ gaze_hz = 20, link = {{ mbps = 5, rtt_ms = 40 }} }}]
            [calls.camera]
            grid = [4, 2]
            top_mbps = 4
            uplink = {{ mbps = 20, rtt_ms = 20, jitter_ms = 10, batch_ms = 20, loss = 0.01 }}"
        );
        let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
        let camera = &sim::run(&population, &Options::default(), |_| {}).run.cameras[0];
        let sent = camera.sent.rate(Time(10_000_000), TimeDelta::secs(9.0));
        assert!(sent.as_mbps() > 1.0, "the camera sent no tiles: {sent:?} with seed {seed}");
    }
}

/// The ingest's trunk takes this for a thin uplink, on which the second home's copy would give way.
#[test]
fn nobody_freezes_when_few_large_packets_reach_the_ingest() {
    for seed in 1..=24 {
        let text = format!(
            "name = 'starved'
            seed = {seed}
            duration_s = 13
            cluster = {{ relays = 5, threads = 1, egress_mbps = 30 }}
            [[calls]]
            viewers = 10
            record = true
            camera = {{ grid = [4, 2], top_mbps = 4, uplink = {{ mbps = 20, rtt_ms = 30, loss = 0.001 }} }}
            audience = [{{ gaze_hz = 30, link = {{ mbps = 3, rtt_ms = [20, 150] }} }}]"
        );
        let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
        let (relay, span) = (Target::Ingest(0), TimeDelta::secs(5.0));
        let fault = InjectedFault::Ail { relay, ailment: Ailment::Starved, span };
        let options = Options { injected_faults: vec![(moment(7.0), fault)], ..Options::default() };
        let history = sim::run(&population, &options, |_| {});
        let report = judge(&population, history.run, &history.viewers, None).unwrap();
        assert!(report.violations.freeze == 0, "viewers froze");
    }
}

/// The longest freeze in a run of a fixed camera with this `top_mbps` and uplink, these `events`, and an ingest that may ail.
fn longest_freeze_ms(
    seed: u64,
    top_mbps: u32,
    uplink: &str,
    events: &str,
    ailment: Option<Ailment>,
) -> u64 {
    let text = format!(
            "name = 'thin-and-still'
            seed = {seed}
            duration_s = 20
            warmup_s = 3
            cluster = {{ relays = 3, threads = 1 }}
            events = [{events}]
            [[calls]]
            viewers = 2
            record = 'fit'
            audience = [{{ gaze_hz = 20, head = {{ model = 'still' }}, link = {{ mbps = 3, rtt_ms = 40 }} }}]
            camera = {{ top_mbps = {top_mbps}, grid = [4, 2], fps = 15, motion = 'still', uplink = {{ {uplink} }} }}"
        );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let (relay, span) = (Target::Ingest(0), TimeDelta::secs(4.0));
    let fault = |ailment| (moment(6.0), InjectedFault::Ail { relay, ailment, span });
    let injected_faults = ailment.into_iter().map(fault).collect();
    let history = sim::run(&population, &Options { injected_faults, ..Options::default() }, |_| {});
    judge(&population, history.run, &history.viewers, None).unwrap().longest_freeze_ms
}

/// Handshakes and messages that stop waiting for the base go at once, time out in the queue, and go again.
/// That froze viewers for up to 7 s. What is left is a known issue.
#[test]
fn what_has_waited_for_the_base_does_not_keep_the_deep_buffer_of_a_very_thin_uplink_full() {
    let uplink = "mbps = 0.28, rtt_ms = 140, buffer_ms = 400, loss = 0.005";
    let kill = "{ at_s = 6, fault = { kind = 'kill', relay = 'ingest:0', for_s = 1 } }";
    let freeze = (1..=20).map(|seed| longest_freeze_ms(seed, 8, uplink, kill, None)).max().unwrap();
    assert!(freeze < 2500, "viewers froze for {freeze} ms");
}

fn freezes_at_a_starved_ingest(seed: u64) -> bool {
    longest_freeze_ms(seed, 4, "mbps = 0.2, rtt_ms = 50", "", Some(Ailment::Starved)) > 500
}

/// Four seeds in five have a freeze if the camera takes the queue of its own packets for the cause of the losses.
#[test]
fn viewers_of_a_camera_on_a_thin_uplink_mostly_come_through_a_starved_ingest() {
    let count = (1..=60).filter(|&seed| freezes_at_a_starved_ingest(seed)).count();
    assert!(count < 24, "viewers froze in {count} runs");
}

/// The losses take several packets to show, and a new home's handshakes then fill the uplink.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_viewers_of_a_camera_on_a_thin_uplink_freeze_when_few_large_packets_reach_the_ingest()
{
    assert!(!(1..=300).any(freezes_at_a_starved_ingest), "viewers froze");
}

/// Runs of a call in which no relay fails, one for each of `seeds`. `camera` has the rest of the camera's table.
fn faultless(
    seeds: Range<u64>,
    (seconds, relays, record, viewer_mbps): (u32, u32, &str, u32),
    camera: &str,
) -> impl Iterator<Item = (CameraLog, Report)> {
    seeds.map(move |seed| {
        let text = format!(
            "name = 'u'
            seed = {seed}
            duration_s = {seconds}
            warmup_s = 3
            cluster = {{ relays = {relays}, threads = 1, egress_mbps = 500 }}
            [[calls]]
            viewers = 3
            record = {record}
            join_over_s = 2
            audience = [{{ gaze_hz = 20, head = {{ model = 'still' }}, link = {{ mbps = {viewer_mbps}, rtt_ms = [20, 100] }} }}]
            [calls.camera]
            grid = [4, 2]
            fps = 15
            {camera}"
        );
        let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
        let history = sim::run(&population, &Options::default(), |_| {});
        let camera = history.run.cameras[0].clone();
        (camera, judge(&population, history.run, &history.viewers, None).unwrap())
    })
}

/// Stops at the first run with a freeze, so that a rare one shows whatever the timing.
fn assert_nobody_freezes(runs: impl Iterator<Item = (CameraLog, Report)>) {
    for freeze in runs.map(|(_, report)| report.longest_freeze_ms) {
        assert!(freeze <= 500, "viewers froze for {freeze} ms");
    }
}

/// The first train arrives within one batch, so a guess of fifteen times the uplink stands. The runs are short, so that later freezes do not count.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_a_camera_whose_uplink_delivers_in_batches_floods_it_at_the_start() {
    let camera = "top_mbps = 60
        motion = 'walk'
        uplink = { mbps = 8, rtt_ms = 140, buffer_ms = 200, loss = 0.005, jitter_ms = 30, batch_ms = 40, reorder = 0.02 }";
    assert_nobody_freezes(faultless(50..5000, (4, 4, "'fit'", 10), camera));
}

/// Its jitter is as long as its buffer.
const JITTERY: &str = "top_mbps = 60
    motion = 'still'
    uplink = { mbps = 20, rtt_ms = 90, buffer_ms = 60, loss = 0.005, jitter_ms = 30, batch_ms = 40, reorder = 0.1 }";

/// Pictures stall for about 230 ms a minute, and for 450 if the two trunks overflow the buffer at each keyframe.
#[test]
fn a_camera_keeps_to_what_passes_a_buffer_that_jitter_hides() {
    let runs = faultless(1..151, (20, 4, "false", 10), JITTERY);
    let stall = runs.map(|(_, report)| report.eye.stall_ms_per_min).sum::<f64>() / 150.0;
    assert!(stall < 340.0, "pictures stall for {stall} ms a minute");
}

/// About one seed in 250 has a freeze.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_viewers_now_and_then_freeze_when_a_cameras_uplink_jitters_and_reorders() {
    assert_nobody_freezes(faultless(30..4000, (20, 4, "false", 10), JITTERY));
}

const BURSTS_OF_LOSS: &str = "top_mbps = 30
    motion = 'walk'
    uplink = { mbps = 5, rtt_ms = 90, buffer_ms = 200, loss = 0.15, loss_burst = 5, jitter_ms = 10, batch_ms = 20 }";

/// Each change puts a third copy of the base on the uplink. A run has under four lists of homes, the first
/// two included, and six if runs of losses and a low level are held against the ingest.
#[test]
fn a_camera_seldom_changes_homes_for_its_own_uplinks_losses() {
    let runs = faultless(1..61, (20, 3, "'fit'", 5), BURSTS_OF_LOSS);
    let lists = runs.map(|(camera, _)| camera.homes.len()).sum::<usize>();
    assert!(lists < 5 * 60, "{lists} lists of homes");
}

#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_viewers_freeze_when_a_far_cameras_uplink_loses_many_packets_in_bursts() {
    assert_nobody_freezes(faultless(1..3000, (20, 3, "'fit'", 5), BURSTS_OF_LOSS));
}

/// Every level fits, with nothing to spare for what the policer has dropped.
const POLICED: &str = "top_mbps = 4
    motion = 'still'
    uplink = { mbps = 8, rtt_ms = 140, buffer_ms = 200, loss = 0, policed = true }";

/// The latest frame of a run is saved after about 5 s, and after 9 if no whole level makes room for the backlog.
#[test]
fn saving_catches_up_behind_a_policer_that_the_live_tracks_just_fill() {
    let longest_lag = |(camera, _): (CameraLog, _)| {
        let captured = &camera.takes[0].captured;
        let lags = camera.saved.iter().map(|it| it.at - captured[it.frames.start as usize]);
        lags.max().unwrap().as_secs()
    };
    let lag = faultless(1..31, (20, 3, "'fit'", 3), POLICED).map(longest_lag).sum::<f64>() / 30.0;
    assert!(lag < 7.0, "frames waited for {lag} s");
}

/// About one seed in a hundred has such a pause.
#[test]
#[should_panic(expected = "saving paused")]
fn known_issue_saving_pauses_behind_a_policer_that_the_live_tracks_just_fill() {
    for (camera, _) in faultless(1..2000, (20, 3, "'fit'", 3), POLICED) {
        let pairs = camera.saved.windows(2).filter(|pair| pair[1].at < moment(19.0));
        let pause = pairs.map(|pair| pair[1].at - pair[0].at).max().unwrap();
        assert!(pause <= TimeDelta::secs(2.0), "saving paused for {pause:?}");
    }
}

/// Runs a camera behind a shaper of 400 kbit/s with this bucket.
fn assert_a_shaper_is_not_flooded(bucket_ms: u32) {
    let camera = format!(
        "top_mbps = 0.6
        motion = 'still'
        uplink = {{ mbps = 0.4, rtt_ms = 2, buffer_ms = 300, bucket_ms = {bucket_ms} }}"
    );
    let runs: Vec<_> = faultless(1..6, (40, 3, "'fit'", 5), &camera).collect();
    for freeze in runs.iter().map(|(_, report)| report.longest_freeze_ms) {
        assert!(freeze <= 500, "viewers froze for {freeze} ms");
    }
    for (camera, _) in runs {
        let offered = camera.sent.rate(Time(20_000_000), TimeDelta::secs(15.0));
        assert!(offered.as_mbps() < 0.44, "{offered:?} was offered");
    }
}

#[test]
fn a_camera_does_not_flood_a_thin_shaper_without_a_bucket() {
    assert_a_shaper_is_not_flooded(0);
}

/// The bucket holds 16 kB, and what fits in it arrives at the line rate.
#[test]
#[should_panic(expected = "viewers froze")]
fn known_issue_a_camera_floods_a_thin_shaper_with_a_large_bucket() {
    assert_a_shaper_is_not_flooded(320);
}
