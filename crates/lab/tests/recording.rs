//! Recordings in a whole simulated cluster, where they must share links with live video.

use panorelay_lab::history::CameraLog;
use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::scenario::{Scenario, moment};
use panorelay_lab::sim::{self, InjectedFault, Options};
use panorelay_proto::units::{Time, TimeDelta};

/// Runs one recorded call of 12 Mbit/s, in which no promise may be broken.
fn run(
    egress_mbps: u32,
    call: &str,
    events: &str,
    injected_faults: Vec<(Time, InjectedFault)>,
) -> CameraLog {
    let text = format!(
        "name = 'recording'
        duration_s = 36
        cluster = {{ relays = 4, threads = 1, egress_mbps = {egress_mbps} }}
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

#[test]
fn two_holders_may_be_wiped_ten_seconds_apart_while_viewers_want_all_the_egress() {
    let events = "{ at_s = 20, fault = { kind = 'wipe', relay = 'recorder:0', for_s = 2 } },
        { at_s = 30, fault = { kind = 'wipe', relay = 'ingest:0' } }";
    assert_all_saved(&run(120, "viewers = 150", events, vec![]));
}

#[test]
fn saving_resumes_within_two_seconds_of_each_loss_though_egress_is_short_for_the_rescues() {
    let wipe = |at_s| {
        format!("{{ at_s = {at_s}, fault = {{ kind = 'wipe', relay = 'ingest:0', for_s = 3 }} }}")
    };
    let camera = run(50, "viewers = 300", &[12, 22, 32].map(wipe).join(","), vec![]);
    let longest = camera.saved.windows(2).map(|pair| pair[1].at - pair[0].at).max();
    assert!(longest < Some(TimeDelta::ms(2000)), "{longest:?}");
    assert_all_saved(&camera);
}

#[test]
fn a_far_camera_finds_a_new_holder_without_waiting_for_the_dead_one() {
    let kill = "{ at_s = 20, fault = { kind = 'kill', relay = 'ingest:0' } }";
    let camera = run(1000, "viewers = 2\ncamera.uplink = { rtt_ms = 140 }", kill, vec![]);
    let (found, _) = camera.homes.last().unwrap();
    assert!(*found < moment(21.0), "{found}");
}

#[test]
fn an_uplink_that_carries_the_recording_but_not_every_track_saves_every_frame() {
    assert_all_saved(&run(1000, "viewers = 2\ncamera.uplink = { mbps = 18 }", "", vec![]));
}

#[test]
fn a_recording_leaves_either_home_when_its_disk_is_full() {
    let homes = run(1000, "viewers = 2", "", vec![]).homes.pop().unwrap().1;
    for relay in homes {
        let full = (moment(5.0), InjectedFault::Disk { relay, full: true });
        assert_all_saved(&run(1000, "viewers = 2", "", vec![full]));
    }
}
