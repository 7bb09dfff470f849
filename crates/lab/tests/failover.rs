//! The worst moments for a relay to fail, scripted. Each test checks that its moment was hit.

use panorelay_lab::history::{Note, ViewerHistory};
use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::sim::{self, History, Options};
use panorelay_proto::unit::{Frame, Track};
use panorelay_proto::units::{Time, TimeDelta};

fn run(scenario: &str, faults: &[String]) -> (Population, History) {
    let text = format!("name = 'failover'\nevents = [{}]\n{scenario}", faults.join(", "));
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options::default(), |_| {});
    (population, history)
}

/// Runs a scenario with one fault, checks the promises, and returns what the viewers saw.
fn survives(scenario: &str, kind: &str, at: Time, for_s: f64) -> Vec<ViewerHistory> {
    let at_s = at.0 as f64 / 1e6;
    let fault = format!("{{ kind = '{kind}', relay = 'ingest:0', for_s = {for_s:.1} }}");
    let (population, history) = run(scenario, &[format!("{{ at_s = {at_s}, fault = {fault} }}")]);
    let viewers = history.viewers.iter().map(|log| log.unpack(&population)).collect();
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!(report.violations, Default::default(), "{}", report.summary());
    viewers
}

/// The base's first keyframe after 4 s, and when it is captured.
fn keyframe(scenario: &str) -> (Frame, Time) {
    let (_, history) = run(scenario, &[]);
    let take = &history.run.cameras[0].takes[0];
    let is_keyframe = |frame: Frame| take.units[frame as usize][0].parent(frame).is_none();
    let mut frames = (0..).zip(take.captured.iter().copied());
    frames.find(|&(frame, at)| at > Time(4_000_000) && is_keyframe(frame)).unwrap()
}

/// When a viewer first changed its edge after `since`.
fn moved_at(viewer: &ViewerHistory, since: Time) -> Option<Time> {
    let is_move = |&&(at, note): &&(Time, Note)| at > since && matches!(note, Note::Relay(_));
    viewer.notes.iter().find(is_move).map(|&(at, _)| at)
}

/// Kills the ingest `after` a keyframe's capture, and counts the viewers that completed the
/// keyframe too late for the ingest to have sent its end.
fn killed_under_a_keyframe(scenario: &str, after: TimeDelta) -> usize {
    let (frame, captured) = keyframe(scenario);
    let killed = captured + after;
    let is_hit = |viewer: &&ViewerHistory| {
        let keyframe =
            viewer.received.iter().find(|it| it.track == Track::BASE && it.frame == frame);
        keyframe.is_some_and(|it| it.at > killed + viewer.rtt)
    };
    survives(scenario, "kill", killed, 2.0).iter().filter(is_hit).count()
}

#[test]
fn an_edge_dies_while_a_fixed_cameras_keyframe_is_crossing_thin_links() {
    let scenario = "duration_s = 12
        cluster = { relays = 3, threads = 1 }
        [[calls]]
        viewers = 20
        camera = { grid = [4, 2], fps = 15, motion = 'still' }
        audience = [{ gaze_hz = 30, link = { mbps = 3, rtt_ms = [20, 150], loss = 0.002 } }]";
    assert!(killed_under_a_keyframe(scenario, TimeDelta::ms(60)) >= 15);
}

#[test]
fn the_ingest_dies_just_after_a_keyframe_where_egress_is_ten_bases() {
    let scenario = "duration_s = 12
        cluster = { relays = 6, threads = 1, egress_mbps = 10 }
        [[calls]]
        viewers = 7
        record = true
        join_over_s = 1
        camera = { grid = [3, 2], motion = 'still', uplink = { mbps = 160, rtt_ms = 135 } }
        audience = [{ head = { model = 'still' }, link = { mbps = [4, 18], rtt_ms = [20, 50] } }]";
    assert!(killed_under_a_keyframe(scenario, TimeDelta::ms(90)) >= 1);
}

/// Far viewers on thin links that change several times a second.
const FALLING: &str = "duration_s = 9
    cluster = { relays = 3, threads = 1 }
    [[calls]]
    viewers = 40
    camera = { top_mbps = 6, grid = [4, 2], uplink = { mbps = 20, rtt_ms = 20 } }
    [[calls.audience]]
    gaze_hz = 30
    head = { model = 'still' }
    link = { mbps = [0.3, 2.5], swing_s = [0.4, 0.8], rtt_ms = [100, 150], loss = 0.002 }";

#[test]
fn viewers_are_drained_just_as_their_links_fall_by_half() {
    let drained = Time(5_000_000);
    let is_hit = |viewer: &&ViewerHistory| {
        let moved = moved_at(viewer, drained).unwrap_or(Time(0));
        viewer.link.windows(2).any(|steps| {
            let [(_, before), (at, after)] = [steps[0], steps[1]];
            after < before * 0.5 && at > moved - TimeDelta::ms(300) && at < moved + viewer.rtt
        })
    };
    assert!(survives(FALLING, "drain", drained, 3.0).iter().filter(is_hit).count() >= 2);
}

#[test]
fn a_relay_wakes_from_a_pause_after_all_its_viewers_have_left_it() {
    let (paused, woken) = (Time(4_000_000), Time(6_500_000));
    let viewers = survives(FALLING, "pause", paused, 2.5);
    assert!(viewers.iter().all(|it| moved_at(it, paused).is_some_and(|at| at < woken)));
    assert!(viewers.iter().all(|it| moved_at(it, woken).is_none()));
}

/// The freezes when zone 1 of two dies, perhaps after other faults.
fn freezes_at_a_zones_death(earlier: &[&str]) -> u64 {
    let scenario = "duration_s = 18\ncluster = { relays = 4, zones = 2 }\n\
        [[calls]]\ncount = 4\nviewers = 3\ncamera.top_mbps = 6\ncamera.grid = [4, 2]";
    let death = "{ at_s = 15, fault = { kind = 'kill', relay = 'zone:1' } }";
    let faults: Vec<_> = earlier.iter().chain([&death]).map(|it| it.to_string()).collect();
    let (population, history) = run(scenario, &faults);
    judge(&population, history.run, &history.viewers, None).unwrap().violations.freeze
}

#[test]
fn nobody_freezes_when_a_zone_dies() {
    assert_eq!(freezes_at_a_zones_death(&[]), 0);
}

#[test]
fn a_standby_chosen_during_another_zones_outage_leaves_its_edges_zone() {
    let outage = "{ at_s = 4, fault = { kind = 'kill', relay = 'zone:0', for_s = 3 } }";
    assert_eq!(freezes_at_a_zones_death(&[outage]), 0, "viewers froze");
}

/// The longest that any of a call's `viewers` on six relays is without a standby once `victim` has died.
fn wait_for_a_standby_ms(viewers: usize, victim: &str) -> u64 {
    let scenario = format!(
        "duration_s = 9
        cluster = {{ relays = 6, zones = 3, threads = 1 }}
        [[calls]]
        viewers = {viewers}
        join_over_s = 2
        camera = {{ top_mbps = 0.6, grid = [4, 2], fps = 15 }}
        [[calls.audience]]
        gaze_hz = 10
        head = {{ model = 'still' }}
        link = {{ mbps = 1, rtt_ms = 60 }}"
    );
    let death = format!("{{ at_s = 4, fault = {{ kind = 'kill', relay = '{victim}' }} }}");
    let (population, history) = run(&scenario, &[death]);
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!(report.violations, Default::default());
    report.faults.iter().map(|fault| fault.new_standby_ms).max().unwrap()
}

#[test]
fn every_viewer_has_a_new_standby_within_a_second_of_a_zones_death() {
    let waits = ["zone:0", "zone:1", "zone:2"].map(|zone| wait_for_a_standby_ms(150, zone));
    assert!(waits.iter().all(|ms| (1..=1000).contains(ms)), "{waits:?} ms");
}

#[test]
fn a_viewer_whose_idle_standby_dies_has_another_within_a_second() {
    let ms = wait_for_a_standby_ms(20, "recorder:0");
    assert!((1..=1000).contains(&ms), "{ms} ms");
}

/// Each zone's second relay comes late, and viewers are then moved there.
#[test]
fn a_viewer_that_is_moved_within_a_zone_keeps_a_standby_in_another() {
    let scenario = "duration_s = 10
        cluster = { relays = 6, zones = 3, threads = 1 }
        [[calls]]
        viewers = 330
        join_over_s = 3
        camera = { top_mbps = 0.6, grid = [4, 2], fps = 15 }
        audience = [{ gaze_hz = 10, head = { model = 'still' }, link = { mbps = 1, rtt_ms = 60 } }]";
    let late = |relay| {
        format!("{{ at_s = 0.1, fault = {{ kind = 'kill', relay = {relay}, for_s = 4 }} }}")
    };
    let (population, history) = run(scenario, &[3, 4, 5].map(late));
    let zone = |relay| population.scenario.cluster.zone_of(relay);
    let (mut moves, mut exposed) = (0, 0);
    for log in &history.viewers {
        let (mut edge, mut is_within_zone) = (None, false);
        for &(at, note) in log.notes() {
            match note {
                Note::Relay(new) => {
                    is_within_zone =
                        edge.replace(zone(new)) == Some(zone(new)) && at > Time(4_000_000)
                }
                Note::Standby(standby) if std::mem::take(&mut is_within_zone) => {
                    moves += 1;
                    exposed += usize::from(edge == Some(zone(standby)));
                }
                _ => {}
            }
        }
    }
    assert!(moves >= 10 && exposed == 0, "{exposed} of {moves} had both relays in one zone");
}

#[test]
fn a_standby_is_not_given_up_for_what_the_viewers_link_does() {
    let links = [
        "rtt_ms = [20, 150], loss = 0.05",
        "rtt_ms = [250, 400], loss = 0.02",
        "rtt_ms = [20, 60], gap_every_s = 3, gap_ms = 300, gap_loss = 0.5",
        "rtt_ms = [20, 60], back_queue_ms = 400",
    ];
    for link in links {
        let scenario = format!(
            "duration_s = 15
            cluster = {{ relays = 3, threads = 1 }}
            [[calls]]
            viewers = 20
            camera = {{ top_mbps = 6, grid = [4, 2] }}
            audience = [{{ gaze_hz = 20, head = {{ model = 'still' }}, link = {{ mbps = 2, {link} }} }}]"
        );
        let (population, history) = run(&scenario, &[]);
        for viewer in history.viewers.iter().map(|log| log.unpack(&population)) {
            let settled = viewer.join + TimeDelta::ms(3000);
            let is_new =
                |&(at, note): &(Time, Note)| at > settled && matches!(note, Note::Welcome(_));
            assert!(!viewer.notes.iter().any(is_new), "{link}: {:?}", viewer.notes);
        }
    }
}
