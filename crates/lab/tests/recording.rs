//! Recordings in a whole simulated cluster, where they must share links with live video.

use std::collections::BTreeSet;
use std::ops::Range;

use panorelay_lab::history::{CameraLog, Kept};
use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::scenario::{Scenario, Target, moment};
use panorelay_lab::sim::{self, Ailment, Cut, InjectedFault, Options, Peers};
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Rate, Time, TimeDelta};

/// Runs one recorded call of 12 Mbit/s, in which no promise may be broken.
fn run(
    (relays, egress_mbps): (u32, u32),
    call: &str,
    events: &str,
    injected_faults: Vec<(Time, InjectedFault)>,
) -> CameraLog {
    let text = format!(
        "name = 'recording'
        duration_s = 36
        cluster = {{ relays = {relays}, threads = 1, egress_mbps = {egress_mbps} }}
        events = [{events}]
        [[calls]]
        record = true
        audience = [{{ head = {{ model = 'snap' }}, link = {{ mbps = 5 }} }}]
        camera.top_mbps = 12
        {call}"
    );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options { injected_faults, ..Options::default() }, |_| {});
    let camera = history.run.cameras[0].clone();
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!(report.exit_code(), 0, "{}", report.summary());
    camera
}

fn assert_all_saved(camera: &CameraLog) {
    let saved: usize = camera.saved.iter().map(|saved| saved.frames.len()).sum();
    assert_eq!(saved, camera.takes[0].captured.len());
}

fn longest_pause(camera: &CameraLog) -> TimeDelta {
    camera.saved.windows(2).map(|pair| pair[1].at - pair[0].at).max().unwrap_or_default()
}

/// The units that a relay synced between two moments, which are in seconds.
fn synced(camera: &CameraLog, relay: usize, during: Range<f64>) -> impl Iterator<Item = &Kept> {
    let during = moment(during.start)..moment(during.end);
    let there = camera.synced.iter().filter(move |it| it.1 == relay && during.contains(&it.0));
    there.map(|(_, _, unit)| unit)
}

/// The low level goes too, and is a sixth of the top one. The middle level would add over a third.
#[test]
fn with_an_archive_little_more_than_one_copy_of_a_recording_goes_between_zones() {
    let text = "name = 'zones'
        duration_s = 12
        cluster = { relays = 6, zones = 3, threads = 1 }
        calls = [{ record = 'fit', camera = { top_mbps = 12 } }]";
    let population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
    let options = Options { archive: Some(Default::default()), ..Options::default() };
    let history = sim::run(&population, &options, |_| {});
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    let copies = report.cost.between_zones_mbps.unwrap() / 12.0;
    assert!((1.0..1.45).contains(&copies), "{copies}");
}

#[test]
fn two_holders_may_be_wiped_ten_seconds_apart_while_viewers_want_all_the_egress() {
    let events = "{ at_s = 20, fault = { kind = 'wipe', relay = 'recorder:0', for_s = 2 } },
        { at_s = 30, fault = { kind = 'wipe', relay = 'ingest:0' } }";
    assert_all_saved(&run((4, 120), "viewers = 150", events, vec![]));
}

#[test]
fn saving_resumes_within_two_seconds_of_each_loss_though_egress_is_short_for_the_rescues() {
    let wipe = |at_s| {
        format!("{{ at_s = {at_s}, fault = {{ kind = 'wipe', relay = 'ingest:0', for_s = 3 }} }}")
    };
    let camera = run((4, 50), "viewers = 300", &[12, 22, 32].map(wipe).join(","), vec![]);
    assert!(longest_pause(&camera) < TimeDelta::ms(2000), "{:?}", longest_pause(&camera));
    assert_all_saved(&camera);
}

/// The situation of trial 6000700210: bases fill the relays, and each failure comes while the third
/// replicas that the one before took are being restored.
#[test]
fn a_full_cluster_restores_enough_third_replicas_to_shorten_the_next_rescue() {
    let events = "{ at_s = 5, fault = { kind = 'wipe', relay = 'ingest:0', for_s = 3 } },
        { at_s = 15.1, fault = { kind = 'wipe', relay = 'recorder:0', for_s = 2.4 } },
        { at_s = 25.2, fault = { kind = 'wipe', relay = 'ingest:0', for_s = 0.7 } }";
    let call = "viewers = 330\ncamera.uplink = { mbps = 26, rtt_ms = 110 }";
    let camera = run((3, 58), call, events, vec![]);
    let wiped = camera.homes.iter().rfind(|(at, _)| *at < moment(15.1)).unwrap().1[1];
    let restored_by = |at_s| {
        let frames = synced(&camera, wiped, 17.5..at_s).map(|&Kept(_, _, frame, _)| frame);
        frames.filter(|&frame| frame < 400).collect::<BTreeSet<_>>().len()
    };
    assert!(restored_by(19.5) < 150, "there is egress to spare");
    assert!(restored_by(25.2) > 150, "only {} of 400", restored_by(25.2));
    assert!(longest_pause(&camera) < TimeDelta::ms(4000), "{:?}", longest_pause(&camera));
}

/// The situation of trial 6000901053: the ingest cannot refill the second home by itself, so both of
/// the camera's trunks want all of its uplink.
#[test]
fn a_camera_that_refills_its_second_home_goes_on_saving() {
    let wipe = "{ at_s = 16, fault = { kind = 'wipe', relay = 'recorder:0', for_s = 0.5 } }";
    let camera =
        run((2, 20), "viewers = 2\ncamera.uplink = { mbps = 30, rtt_ms = 110 }", wipe, vec![]);
    let wiped = camera.homes.iter().rfind(|(at, _)| *at < moment(16.0)).unwrap().1[1];
    let bytes = synced(&camera, wiped, 18.0..23.0).map(|Kept(.., made)| made.1 as usize).sum();
    assert!(Rate::of(bytes, TimeDelta::secs(5.0)) > Rate::mbps(20.0), "the camera has not helped");
    assert!(longest_pause(&camera) < TimeDelta::ms(6000), "{:?}", longest_pause(&camera));
}

#[test]
fn a_far_camera_finds_a_new_holder_without_waiting_for_the_dead_one() {
    let kill = "{ at_s = 20, fault = { kind = 'kill', relay = 'ingest:0' } }";
    let camera = run((4, 1000), "viewers = 2\ncamera.uplink = { rtt_ms = 140 }", kill, vec![]);
    let (found, _) = camera.homes.last().unwrap();
    assert!(*found < moment(21.0), "{found}");
}

#[test]
fn an_uplink_that_carries_the_recording_but_not_every_track_saves_every_frame() {
    assert_all_saved(&run((4, 1000), "viewers = 2\ncamera.uplink = { mbps = 18 }", "", vec![]));
}

#[test]
fn a_recording_leaves_either_home_when_its_disk_is_full() {
    let homes = run((4, 1000), "viewers = 2", "", vec![]).homes.pop().unwrap().1;
    for relay in homes {
        let full = (moment(5.0), InjectedFault::Disk { relay, full: true });
        assert_all_saved(&run((4, 1000), "viewers = 2", "", vec![full]));
    }
}

/// To a camera, a path that is thin at its ingest's end looks the same as this one.
#[test]
fn a_camera_that_records_a_lower_level_tries_another_ingest() {
    let text = "name = 'recording'
        duration_s = 36
        cluster = { relays = 4, threads = 1, egress_mbps = 1000 }
        [[calls]]
        record = 'fit'
        viewers = 1
        audience = [{ head = { model = 'snap' }, link = { mbps = 5 } }]
        camera.top_mbps = 12
        camera.uplink = { mbps = 6 }";
    let population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
    let camera = &sim::run(&population, &Options::default(), |_| {}).run.cameras[0];
    assert_ne!(camera.saved.last().unwrap().level, Some(Level::Top));
    let ingests: BTreeSet<_> = camera.homes.iter().filter_map(|(_, homes)| homes.first()).collect();
    assert!(ingests.len() > 1, "it stays with its ingest");
}

/// A small recorded call on three relays, which may fail in part for a while, every 11 s.
fn ailing(
    (record, top_mbps, duration_s): (&str, u32, u32),
    uplink: &str,
    faults: impl IntoIterator<Item = (Target, Ailment, f64)>,
) -> CameraLog {
    let text = format!(
        "name = 'recording'
        duration_s = {duration_s}
        cluster = {{ relays = 3, threads = 1, egress_mbps = 200 }}
        [[calls]]
        record = {record}
        viewers = 1
        audience = [{{ head = {{ model = 'snap' }}, link = {{ mbps = 3 }} }}]
        camera = {{ grid = [4, 2], top_mbps = {top_mbps}, uplink = {{ {uplink} }} }}"
    );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let ail = |((relay, ailment, for_s), at_s)| {
        (
            moment(f64::from(at_s)),
            InjectedFault::Ail { relay, ailment, span: TimeDelta::secs(for_s) },
        )
    };
    let injected_faults = faults.into_iter().zip((5..).step_by(11)).map(ail).collect();
    let options = Options { injected_faults, ..Options::default() };
    sim::run(&population, &options, |_| {}).run.cameras.remove(0)
}

fn assert_saves_within_two_seconds(ailments: &[Ailment]) {
    for &ailment in ailments {
        for relay in [Target::Ingest(0), Target::Recorder(0)] {
            for record in ["true", "'fit'"] {
                let fault = Some((relay, ailment, 6.0));
                let camera = ailing((record, 4, 12), "mbps = 20, rtt_ms = 120", fault);
                let pause = longest_pause(&camera);
                assert!(
                    pause <= TimeDelta::ms(2000),
                    "{pause:?} with {fault:?}, record = {record}"
                );
                assert_all_saved(&camera);
            }
        }
    }
}

#[test]
fn saving_pauses_for_under_two_seconds_when_a_homes_recorder_or_disk_fails() {
    use Ailment::{DiskFull, DiskHung, RecorderCut, RecorderDeaf};
    assert_saves_within_two_seconds(&[RecorderCut, RecorderDeaf, DiskFull, DiskHung]);
}

#[test]
fn saving_pauses_for_under_two_seconds_when_a_home_is_throttled() {
    let rate = Rate::mbps(0.7);
    assert_saves_within_two_seconds(&[Ailment::ThrottledIn(rate), Ailment::ThrottledOut(rate)]);
}

#[test]
fn saving_goes_on_when_far_ingests_pass_only_small_packets() {
    for rtt_ms in [100, 110, 120, 130] {
        let uplink = format!("mbps = 20, rtt_ms = {rtt_ms}, loss = 0.001");
        let faults = [(Target::Ingest(0), Ailment::SmallOnly, 6.0); 5];
        let pause = longest_pause(&ailing(("true", 4, 58), &uplink, faults));
        assert!(pause <= TimeDelta::ms(2000), "{pause:?} at an RTT of {rtt_ms} ms");
    }
}

#[test]
fn saving_pauses_for_under_two_seconds_when_a_homes_network_comes_and_goes() {
    let flapping =
        |(down, up)| Ailment::Flapping { down: TimeDelta::ms(down), up: TimeDelta::ms(up) };
    assert_saves_within_two_seconds(&[(250, 50), (380, 150)].map(flapping));
}

#[test]
fn a_recording_that_a_slow_ingest_holds_to_a_lower_level_gets_the_top_one_back() {
    let fault = (Target::Ingest(0), Ailment::ThrottledIn(Rate::mbps(3.0)), 60.0);
    let camera = ailing(("'fit'", 4, 36), "mbps = 20", Some(fault));
    let level_at = |at_s| camera.saved.iter().find(|it| it.at > moment(at_s)).unwrap().level;
    assert!(level_at(15.0) < Some(Level::Top) && level_at(35.0) == Some(Level::Top));
}

#[test]
fn an_uplink_that_is_itself_too_thin_has_its_ingest_changed_once_at_most() {
    for (mbps, most) in [(0.9, 0), (6.0, 1)] {
        let camera = ailing(("'fit'", 12, 120), &format!("mbps = {mbps}"), None);
        let changes = camera.homes.iter().filter(|(at, _)| *at > moment(5.0)).count();
        assert!(changes <= most, "{:?} on {mbps} Mbit/s", camera.homes);
    }
}

#[test]
fn an_uplink_that_swings_below_the_recording_does_not_have_its_homes_changed_at_each_fall() {
    for record in ["true", "'fit'"] {
        let camera =
            ailing((record, 4, 180), "mbps = [1, 14], swing_s = [2, 5], rtt_ms = 60", None);
        let falls = camera.uplink.windows(2).filter(|it| it[1].1 < it[0].1.min(Rate::mbps(4.0)));
        assert!(falls.count() > 5, "{:?}", camera.uplink);
        let changes = camera.homes.iter().filter(|(at, _)| *at > moment(5.0)).count();
        assert!(changes <= 12, "{:?}", camera.homes);
    }
}

#[test]
fn saving_pauses_for_under_two_seconds_when_one_ingest_after_another_is_throttled() {
    let fault = (Target::Ingest(0), Ailment::ThrottledIn(Rate::mbps(0.7)), 6.0);
    let pause = longest_pause(&ailing(("true", 4, 58), "mbps = 20, rtt_ms = 30", [fault; 5]));
    assert!(pause <= TimeDelta::ms(2000), "{pause:?}");
}

/// Only the second home's packets tell this from an uplink that swings, and the tiles leave the backlog little.
#[test]
fn saving_pauses_for_under_two_seconds_when_ingests_are_throttled_in_turn_and_it_is_slow_to_catch_up()
 {
    let fault = (Target::Ingest(0), Ailment::ThrottledIn(Rate::mbps(0.4)), 6.0);
    let camera = ailing(("true", 4, 58), "mbps = 6, rtt_ms = 120", [fault; 5]);
    assert!(longest_pause(&camera) <= TimeDelta::ms(2000), "saving pauses for over 2 s");
}

#[test]
fn saving_pauses_for_under_two_seconds_when_one_ingest_after_another_is_behind_a_long_queue() {
    for mbps in [0.2, 0.7] {
        let ailment = Ailment::ShapedIn { rate: Rate::mbps(mbps), buffer: TimeDelta::ms(100) };
        let faults = [(Target::Ingest(0), ailment, 6.0); 4];
        let pause = longest_pause(&ailing(("true", 4, 47), "mbps = 8, rtt_ms = 140", faults));
        assert!(pause <= TimeDelta::ms(2000), "{pause:?} behind {mbps} Mbit/s");
    }
}

/// The camera takes the throttle for its own uplink, and sends single packets, which measure nothing.
#[test]
fn a_camera_finds_its_wide_uplink_again_after_its_ingest_was_throttled() {
    for (seed, rtt_ms) in [(1, 60), (4, 60), (5, 120), (10, 60), (11, 120)] {
        let text = format!(
            "name = 'recording'
            seed = {seed}
            duration_s = 22
            cluster = {{ relays = 5, threads = 1, egress_mbps = 100 }}
            [[calls]]
            viewers = 6
            record = true
            camera = {{ grid = [4, 2], top_mbps = 4, uplink = {{ mbps = 20, rtt_ms = {rtt_ms}, loss = 0.001 }} }}
            audience = [{{ gaze_hz = 30, link = {{ mbps = 3, rtt_ms = [20, 150] }} }}]"
        );
        let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
        let (ailment, span) = (Ailment::ThrottledIn(Rate::mbps(0.3)), TimeDelta::secs(2.1));
        let fault = InjectedFault::Ail { relay: Target::Ingest(0), ailment, span };
        let options = Options { injected_faults: vec![(moment(8.0), fault)], ..Options::default() };
        let camera = &sim::run(&population, &options, |_| {}).run.cameras[0];
        let saved = camera.saved.iter().filter(|it| it.at < moment(18.0));
        let frames = saved.map(|it| it.frames.end).max().unwrap();
        assert!(frames > 17 * 30, "seed {seed} had saved {frames} frames after 18 s");
    }
}

/// The camera's homes over time, if the link of one of two relays is down and up for so many ms in turn.
fn homes_beside_a_flapping_link(down: i64, up: i64) -> Vec<(Time, Vec<usize>)> {
    let text = "name = 'flapping'
        duration_s = 12
        cluster = { relays = 2, threads = 1, egress_mbps = 200 }
        [[calls]]
        viewers = 1
        audience = [{ head = { model = 'snap' }, link = { mbps = 3 } }]
        camera = { grid = [4, 2], top_mbps = 4, uplink = { mbps = 20, rtt_ms = 120 } }";
    let population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
    let ailment = Ailment::Flapping { down: TimeDelta::ms(down), up: TimeDelta::ms(up) };
    let (relay, span) = (Target::Ingest(0), TimeDelta::secs(6.0));
    let injected_faults = vec![(moment(4.0), InjectedFault::Ail { relay, ailment, span })];
    let options = Options { injected_faults, ..Options::default() };
    sim::run(&population, &options, |_| {}).run.cameras.remove(0).homes
}

const FLAPS: [(i64, i64); 3] = [(333, 76), (250, 50), (380, 150)];

#[test]
fn of_two_relays_the_sound_one_stays_the_ingest_once_the_others_link_has_flapped_twice() {
    for (down, up) in FLAPS {
        let homes = homes_beside_a_flapping_link(down, up);
        let (first, (at, last)) = (&homes[0].1, homes.last().unwrap());
        assert!(first[0] != last[0] && *at < moment(5.5), "{down} ms down: {homes:?}");
    }
}

/// Its first lapse looks like a pause.
#[test]
#[should_panic(expected = "the ingest keeps changing")]
fn known_issue_of_two_relays_the_one_whose_link_flaps_keeps_becoming_the_ingest() {
    for (down, up) in FLAPS {
        let homes = homes_beside_a_flapping_link(down, up);
        let changes = homes.windows(2).filter(|it| it[0].1.first() != it[1].1.first()).count();
        assert_eq!(changes, 1, "the ingest keeps changing: {down} ms down, {homes:?}");
    }
}

#[test]
fn saving_goes_on_when_homes_of_a_camera_on_a_swinging_uplink_lose_what_they_send() {
    for rtt_ms in [60, 80, 100] {
        for least_mbps in [3.0, 3.5] {
            let uplink = format!("mbps = [{least_mbps}, 12], swing_s = [4, 9], rtt_ms = {rtt_ms}");
            let faults = [(Target::Ingest(0), Ailment::Lossy, 6.0); 5];
            let camera = ailing(("'fit'", 4, 58), &uplink, faults);
            assert!(longest_pause(&camera) <= TimeDelta::ms(2000), "saving pauses for over 2 s");
        }
    }
}

#[test]
#[should_panic(expected = "saving pauses for over 2 s")]
fn known_issue_saving_pauses_when_homes_of_a_camera_on_a_swinging_uplink_can_send_little() {
    for rtt_ms in (60..=140).step_by(2) {
        for mbps in [0.1, 0.3] {
            let uplink = format!("mbps = [3, 12], swing_s = [4, 9], rtt_ms = {rtt_ms}");
            let faults = [(Target::Ingest(0), Ailment::ThrottledOut(Rate::mbps(mbps)), 6.0); 5];
            let camera = ailing(("'fit'", 4, 58), &uplink, faults);
            assert!(longest_pause(&camera) <= TimeDelta::ms(2000), "saving pauses for over 2 s");
        }
    }
}

/// Runs one recorded call in two regions, whose relays have the even and the odd numbers.
fn in_two_regions(injected_faults: Vec<(Time, InjectedFault)>) -> CameraLog {
    let text = "name = 'recording'
        duration_s = 50
        cluster = { relays = 8, regions = 2, threads = 1, region_rtt_ms = 60 }
        [[calls]]
        record = true
        viewers = 2
        camera = { grid = [2, 1], top_mbps = 2 }";
    let population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options { injected_faults, ..Options::default() }, |_| {});
    history.run.cameras[0].clone()
}

fn homes_at(camera: &CameraLog, at_s: f64) -> &[usize] {
    &camera.homes.iter().rfind(|it| it.0 <= moment(at_s)).unwrap().1
}

#[test]
fn a_camera_returns_to_its_region_only_once_that_can_save() {
    for ailment in [Ailment::CutFromCatalog, Ailment::RecorderCut] {
        let relay = Target::Region(0);
        let cut = Cut { inbound: Peers::ALL, outbound: Peers::ALL };
        let camera = in_two_regions(vec![
            (
                moment(4.0),
                InjectedFault::Partition { relay, cut, span: Some(TimeDelta::secs(10.0)) },
            ),
            (moment(13.0), InjectedFault::Ail { relay, ailment, span: TimeDelta::secs(20.0) }),
        ]);
        let regions = |at_s| Vec::from_iter(homes_at(&camera, at_s).iter().map(|it| it % 2));
        assert_eq!([3.0, 13.0, 48.0].map(regions), [[0, 0], [1, 1], [0, 0]], "{ailment:?}");
        let during = moment(13.0)..moment(33.0);
        assert!(camera.homes.iter().all(|it| !during.contains(&it.0)), "{:?}", camera.homes);
        let pairs = camera.saved.windows(2).filter(|pair| pair[1].at > during.start);
        assert!(pairs.map(|pair| pair[1].at - pair[0].at).max().unwrap() <= TimeDelta::secs(2.0));
        assert_all_saved(&camera);
    }
}

#[test]
fn a_camera_finds_the_one_relay_of_its_region_that_reaches_the_catalog() {
    let homes = homes_at(&in_two_regions(vec![]), 9.0).to_vec();
    for sound in [0, 2, 4, 6].into_iter().filter(|it| !homes.contains(it)) {
        let cut = [0, 2, 4, 6].into_iter().filter(|&it| it != sound).map(|relay| {
            let (ailment, span) = (Ailment::CutFromCatalog, TimeDelta::secs(35.0));
            (moment(10.0), InjectedFault::Ail { relay: Target::Index(relay), ailment, span })
        });
        let camera = in_two_regions(cut.collect());
        assert!(homes_at(&camera, 25.0).contains(&sound), "{:?}", camera.homes);
        assert!(longest_pause(&camera) < TimeDelta::secs(12.0), "{:?}", longest_pause(&camera));
        assert_all_saved(&camera);
    }
}
