//! Cameras that are cut off, stalled and restarted, in a whole simulated cluster.

use std::collections::BTreeSet;
use std::ops::Range;

use panorelay_lab::actor::CameraFault;
use panorelay_lab::history::{CameraLog, Kept, Shown};
use panorelay_lab::population::{ClientId, Population};
use panorelay_lab::scenario::{Scenario, moment};
use panorelay_lab::sim::{self, InjectedFault, Options};
use panorelay_proto::unit::{Frame, TakeId, UnitId};
use panorelay_proto::units::{Time, TimeDelta};

/// One recorded call with one viewer. Times are in seconds.
struct Story {
    duration_s: u32,
    cluster: &'static str,
    call: &'static str,
    events: &'static str,
    /// While this lasts, the camera's uplink loses every packet.
    outage: Range<f64>,
    faults: Vec<(f64, InjectedFault)>,
}

impl Default for Story {
    fn default() -> Self {
        Self {
            duration_s: 60,
            cluster: "relays = 3",
            call: "record = 'fit'\ncamera = { top_mbps = 4, uplink = { mbps = 30, rtt_ms = 60 } }",
            events: "",
            outage: 0.0..0.0,
            faults: Vec::new(),
        }
    }
}

struct Outcome {
    camera: CameraLog,
    shown: Vec<Shown>,
}

impl Story {
    fn run(self) -> Outcome {
        let Self { duration_s, cluster, call, events, outage, faults } = self;
        let text = format!(
            "name = 'spool'
            duration_s = {duration_s}
            cluster = {{ {cluster}, threads = 1, egress_mbps = 2000 }}
            events = [{events}]
            [[calls]]
            viewers = 1
            audience = [{{ head = {{ model = 'snap' }}, link = {{ mbps = 10 }} }}]
            {call}"
        );
        let mut population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
        population.outages.insert(ClientId::Camera(0), moment(outage.start)..moment(outage.end));
        let injected_faults = faults.into_iter().map(|(at, fault)| (moment(at), fault)).collect();
        let options = Options { injected_faults, ..Options::default() };
        let mut history = sim::run(&population, &options, |_| {});
        let shown = history.viewers[0].unpack(&population).shown;
        Outcome { camera: history.run.cameras.remove(0), shown }
    }
}

impl Outcome {
    /// The frames that were captured and not saved. All others must read back as they were made.
    fn missing(&self) -> Vec<(TakeId, Frame)> {
        let read = self.camera.read_back.as_ref().unwrap();
        for &Kept(take, track, frame, unit) in &read.units {
            assert_eq!(self.camera.unit(take, UnitId { track, frame }), Some(unit));
        }
        let saved: BTreeSet<_> =
            self.camera.saved.iter().map(|it| (it.take, it.frames.start)).collect();
        assert!(saved.is_subset(&read.frames()), "a saved frame was not read");
        let takes = self.camera.takes.iter();
        let captured =
            takes.flat_map(|it| (0..it.captured.len() as Frame).map(|frame| (it.take, frame)));
        captured.filter(|frame| !saved.contains(frame)).collect()
    }

    #[track_caller]
    fn assert_whole(&self) {
        let missing = self.missing();
        assert!(missing.is_empty(), "{} are missing, from {:?}", missing.len(), missing[0]);
    }

    /// Throughout these seconds, the viewer's picture is under a second old, and is mostly sharp.
    #[track_caller]
    fn assert_live(&self, during: Range<f64>) {
        let (mut at, mut looks, mut soft) = (moment(during.start), 0, 0);
        while at < moment(during.end) {
            let shown = &self.shown[self.shown.partition_point(|it| it.at <= at) - 1];
            let age = at - self.camera.captured(shown.take, shown.frame).unwrap();
            assert!(age < TimeDelta::secs(1.0), "at {at} the picture is {age:?} old");
            (looks, soft) = (looks + 1, soft + usize::from(shown.units.len() < 2));
            at += TimeDelta::ms(50);
        }
        assert!(soft * 10 < looks, "{soft} of {looks} pictures have no tile");
    }

    /// The longest that a frame which was captured in these seconds took to be saved.
    fn longest_wait(&self, during: Range<f64>) -> TimeDelta {
        let waits = self.camera.saved.iter().filter_map(|saved| {
            let captured = self.camera.captured(saved.take, saved.frames.start)?;
            (moment(during.start)..moment(during.end))
                .contains(&captured)
                .then(|| saved.at - captured)
        });
        waits.max().unwrap()
    }

    fn homes_at(&self, at_s: f64) -> &[usize] {
        &self.camera.homes.iter().rfind(|(at, _)| *at <= moment(at_s)).unwrap().1
    }
}

fn restart() -> InjectedFault {
    InjectedFault::CameraRestart { call: 0, span: TimeDelta::secs(2.0) }
}

fn of_camera(fault: CameraFault) -> InjectedFault {
    InjectedFault::Camera { call: 0, fault }
}

/// 100 s of this are more than a camera keeps in memory.
const LARGE: &str =
    "record = true\ncamera = { top_mbps = 60, uplink = { mbps = 400, rtt_ms = 30 } }";

#[test]
fn a_camera_that_is_cut_off_for_ten_minutes_and_restarted_meanwhile_saves_all_that_it_captured() {
    let faults = vec![(200.0, restart()), (400.0, restart())];
    let outcome = Story { duration_s: 780, outage: 10.0..610.0, faults, ..Story::default() }.run();
    assert_eq!(outcome.camera.takes.len(), 3);
    outcome.assert_whole();
    outcome.assert_live(612.0..780.0);
    // What is live is saved first, once each track has had a keyframe.
    assert!(outcome.longest_wait(620.0..780.0) < TimeDelta::secs(2.0));
}

#[test]
fn a_backlog_that_is_too_large_for_memory_is_saved_although_a_home_dies_under_it() {
    let events = "{ at_s = 135, fault = { kind = 'kill', relay = 'ingest:0' } }";
    let story =
        Story { duration_s: 190, call: LARGE, events, outage: 5.0..125.0, ..Story::default() };
    let outcome = story.run();
    outcome.assert_whole();
    outcome.assert_live(127.0..190.0);
}

#[test]
fn frames_outlast_minutes_of_full_disks_at_the_relays() {
    let set = |at_s, full| (0..3).map(move |relay| (at_s, InjectedFault::Disk { relay, full }));
    let faults = set(5.0, true).chain(set(185.0, false)).collect();
    let outcome = Story { duration_s: 260, faults, ..Story::default() }.run();
    outcome.assert_whole();
    outcome.assert_live(5.0..260.0);
}

#[test]
fn a_full_spool_keeps_what_it_has_and_only_what_memory_cannot_is_lost() {
    let faults = vec![(5.0, of_camera(CameraFault::SpoolFills(100_000_000)))];
    let story =
        Story { duration_s: 140, call: LARGE, outage: 5.0..105.0, faults, ..Story::default() };
    let outcome = story.run();
    let missing = outcome.missing();
    let (first, last) = (missing[0].1, missing[missing.len() - 1].1);
    assert!(first > 15 * 30 && last < 60 * 30, "frames {first} to {last}");
    outcome.assert_live(107.0..140.0);
}

#[test]
fn a_spool_that_hangs_holds_up_neither_the_picture_nor_saving() {
    let faults = vec![(2.0, of_camera(CameraFault::SpoolHangs(TimeDelta::secs(100.0))))];
    let outcome = Story { outage: 10.0..20.0, faults, ..Story::default() }.run();
    outcome.assert_whole();
    outcome.assert_live(22.0..60.0);
}

#[test]
fn a_frame_that_the_spool_loses_costs_only_the_chains_through_it() {
    // Before the restart it is found to be missing, and after it to be unreadable.
    for lost_at_s in [29.0, 35.0] {
        let faults = vec![(30.0, restart()), (lost_at_s, of_camera(CameraFault::SpoolLoses(300)))];
        let missing = Story { outage: 5.0..40.0, faults, ..Story::default() }.run().missing();
        assert!(missing[0].1 == 300 && missing.len() <= 129, "{missing:?}");
    }
}

#[test]
fn after_a_burst_from_the_encoder_viewers_are_live_and_the_recording_has_the_backlog() {
    for stall_s in [2.0, 20.0, 120.0] {
        let faults = vec![(10.0, of_camera(CameraFault::EncoderStalls(TimeDelta::secs(stall_s))))];
        let end_s = 60.0 + stall_s;
        let outcome = Story { duration_s: end_s as u32, faults, ..Story::default() }.run();
        outcome.assert_whole();
        outcome.assert_live(11.0 + stall_s..end_s);
    }
}

#[test]
fn earlier_takes_are_saved_while_the_live_one_has_no_frame() {
    let stall = of_camera(CameraFault::EncoderStalls(TimeDelta::secs(30.0)));
    let faults = vec![(15.0, restart()), (16.0, stall)];
    let outcome = Story { outage: 10.0..16.0, faults, ..Story::default() }.run();
    outcome.assert_whole();
    let wait = outcome.longest_wait(10.0..15.0);
    assert!((TimeDelta::secs(6.0)..TimeDelta::secs(15.0)).contains(&wait), "{wait:?}");
}

#[test]
fn frames_are_held_through_an_outage_of_the_catalog_and_changes_of_homes_and_then_confirmed() {
    let events = "{ at_s = 5, catalog = { kind = 'outage', for_s = 120 } },
        { at_s = 30, fault = { kind = 'kill', relay = 'ingest:0', for_s = 20 } },
        { at_s = 70, fault = { kind = 'kill', relay = 'ingest:0', for_s = 20 } }";
    let outcome =
        Story { duration_s: 130, cluster: "relays = 4", events, ..Story::default() }.run();
    outcome.assert_whole();
    let CameraLog { held, saved, .. } = &outcome.camera;
    assert!(held.windows(2).all(|pair| pair[1].0 - pair[0].0 < TimeDelta::secs(2.0)));
    let saved_by = |at: Time| saved.partition_point(|it| it.at <= at);
    assert_eq!(saved_by(moment(6.0)), saved_by(moment(125.0)));
    assert!(saved_by(moment(127.0)) > 125 * 30);
}

#[test]
fn homes_are_in_two_zones_whenever_two_are_up() {
    let events = "{ at_s = 5, fault = { kind = 'kill', relay = 'recorder:0', for_s = 5 } },
        { at_s = 20, fault = { kind = 'kill', relay = 'zone:0', for_s = 15 } }";
    for (cluster, zones) in [("relays = 8, zones = 2", 2), ("relays = 9, zones = 3", 3)] {
        let outcome = Story { duration_s: 45, cluster, events, ..Story::default() }.run();
        let are_apart =
            |at_s| matches!(outcome.homes_at(at_s), [one, other] if one % zones != other % zones);
        assert_eq!([2.0, 7.0, 23.0, 38.0].map(are_apart), [true, true, zones == 3, true]);
        outcome.assert_whole();
        outcome.assert_live(5.0..45.0);
        // One of two zones confirms nothing alone, so its frames are due when the other is back.
        let outage = moment(19.0)..moment(35.0);
        for saved in &outcome.camera.saved {
            let captured = outcome.camera.captured(saved.take, saved.frames.start).unwrap();
            let due_from =
                if zones == 2 && outage.contains(&captured) { outage.end } else { captured };
            let wait = saved.at - due_from;
            assert!(
                captured < moment(2.0) || wait < TimeDelta::secs(2.5),
                "{wait:?} at {captured}"
            );
        }
    }
}
