//! Proves the judge on histories made by hand.
//!
//! Each test starts from a [`World`] in which nothing is wrong, spoils one thing, and expects the
//! judge to find that thing and no other.

mod eye;
mod fit;
mod guards;
mod promises;
mod stored;
mod turns;

use std::ops::Range;

use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Frame, Header, Level, TakeId, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::setting::PreparedRun;
use super::tally::Tally;
use super::{verdict, viewer};
use crate::history::{Kept, Note, ReadBack, Received, Run, Saved, Shown, Struck, ViewerHistory};
use crate::population::Population;
use crate::report::Report;
use crate::scenario::{FaultKind, Scenario};

const TAKE: TakeId = TakeId(7);
/// Frame f is captured at 40 f ms, arrives 100 ms later, and is displayed 200 ms after capture.
const FRAME_MS: i64 = 40;
const FRAMES: Frame = 1000;
const END_MS: i64 = 40_000;

const SCENARIO: &str = "
name = 'by hand'
duration_s = 40
[[calls]]
viewers = 1
join_over_s = 0
record = true
camera.fps = 25
";

fn ms(ms: i64) -> Time {
    Time(ms * 1000)
}

/// Every tenth frame is a keyframe, and each other is predicted from the one before.
fn header(track: Track, frame: Frame) -> Header {
    let parent = (!frame.is_multiple_of(10)).then(|| frame - 1);
    let (captured, checksum) = (ms(i64::from(frame) * FRAME_MS), frame << 10 | u32::from(track.0));
    Header { take: TAKE, track, frame, parent, captured, size: 1000, checksum }
}

fn tiles_at(level: Level) -> impl Iterator<Item = Track> {
    (0..32).map(move |tile| Track::of(Tile(tile), level))
}

/// One recorded call on an 8x4 grid, and one viewer of it.
struct World {
    run: Run,
    viewer: ViewerHistory,
}

impl World {
    /// The viewer has 25 Mbit/s, looks straight ahead, receives everything and shows the top level.
    fn new() -> Self {
        Self::with("")
    }

    /// Like [`Self::new`], with more lines in the scenario.
    fn with(more: &str) -> Self {
        let population =
            Population::new(Scenario::parse(&format!("{SCENARIO}{more}")).unwrap(), None).unwrap();
        let viewer = ViewerHistory {
            leave: ms(END_MS),
            fov_deg: population.fov_deg(0),
            rtt: TimeDelta::ms(20),
            gaze: vec![[0, 0]; END_MS as usize / 5 + 1],
            link: vec![(ms(0), Rate::mbps(25.0))],
            notes: vec![(ms(0), Note::Relay(2)), (ms(40), Note::Admitted)],
            ..ViewerHistory::default()
        };
        let mut world = Self { run: Run::new(&population, "test"), viewer };
        world.run.cameras[0].uses(ms(0), &[0, 1]);
        world.run.cameras[0].read_back =
            Some(ReadBack { at: ms(END_MS + 1000), ..ReadBack::default() });
        (0..FRAMES).for_each(|frame| world.deliver(frame));
        world
    }

    fn deliver(&mut self, frame: Frame) {
        let (camera, captured) = (&mut self.run.cameras[0], header(Track::BASE, frame).captured);
        let at = captured + TimeDelta::ms(100);
        for track in [Track::BASE].into_iter().chain(Level::ALL.into_iter().flat_map(tiles_at)) {
            let Header { take, parent, size, checksum, .. } = header(track, frame);
            camera.made(captured, &header(track, frame));
            camera.sent.add(captured, size as usize);
            self.viewer.received.push(Received { at, take, track, frame, parent, size, checksum });
        }
        let tracks = || [Track::BASE].into_iter().chain(tiles_at(Level::Top));
        for unit in tracks().map(|track| Kept::of_header(&header(track, frame))) {
            camera.synced.extend([(at, 0, unit), (at, 1, unit)]);
            camera.read_back.as_mut().unwrap().units.push(unit);
        }
        let at = captured + TimeDelta::ms(200);
        let (frames, level) = (frame..frame + 1, Some(Level::Top));
        camera.saved.push(Saved { at, take: TAKE, frames, level, holders: [0, 1] });
        let units = tracks().map(|track| (track, frame)).collect();
        self.viewer.shown.push(Shown { at, take: TAKE, frame, units });
    }

    /// In the frames displayed within a period, these tiles show a level, or the base: their higher
    /// levels come just too late.
    fn show(
        &mut self,
        period_ms: Range<i64>,
        tiles: impl IntoIterator<Item = u8>,
        level: Option<Level>,
    ) {
        let tiles: Vec<_> = tiles.into_iter().map(Tile).collect();
        for shown in self.viewer.shown.iter_mut().filter(|s| period_ms.contains(&(s.at.0 / 1000))) {
            shown
                .units
                .retain(|(track, _)| track.tile().is_none_or(|(tile, _)| !tiles.contains(&tile)));
            for (tile, above) in tiles.iter().flat_map(|&tile| Level::ALL.map(|it| (tile, it))) {
                let unit = (shown.frame, Track::of(tile, above));
                let first = self.viewer.received.partition_point(|it| it.frame < shown.frame);
                let mut received = self.viewer.received[first..].iter_mut().take(97);
                if let Some(unit) = received.find(|it| (it.frame, it.track) == unit) {
                    let is_late = Some(above) > level;
                    unit.at = shown.at + if is_late { TimeDelta(1) } else { TimeDelta::ms(-100) };
                }
            }
            shown.units.extend(
                tiles.iter().filter_map(|&tile| Some((Track::of(tile, level?), shown.frame))),
            );
        }
    }

    /// The frames displayed within a period show only the base.
    fn blur(&mut self, period_ms: Range<i64>) {
        self.show(period_ms, 0..32, None);
    }

    /// No frame is displayed within a period.
    fn skip(&mut self, period_ms: Range<i64>) {
        self.viewer.shown.retain(|shown| !period_ms.contains(&(shown.at.0 / 1000)));
    }

    /// The head turns at an even speed from where it is to a yaw and pitch, and stays there.
    fn turn(&mut self, period_ms: Range<i64>, to_deg: [f64; 2]) {
        let (first, last) = (period_ms.start as usize / 5, period_ms.end as usize / 5);
        let from = self.viewer.gaze[first].map(f64::from);
        for (step, gaze) in self.viewer.gaze[first..].iter_mut().enumerate() {
            let done = (step as f64 / (last - first) as f64).min(1.0);
            *gaze =
                [0, 1].map(|axis| (from[axis] + (to_deg[axis] * 100.0 - from[axis]) * done) as i16);
        }
    }

    /// The link has this rate from a moment on.
    fn link(&mut self, from_ms: i64, mbps: f64) {
        self.viewer.link.retain(|&(at, _)| at < ms(from_ms));
        self.viewer.link.push((ms(from_ms), Rate::mbps(mbps)));
    }

    fn strike(&mut self, kind: FaultKind, relay: usize, at_ms: i64, until_ms: Option<i64>) {
        self.run.faults.push(Struck { at: ms(at_ms), kind, relay, until: until_ms.map(ms) });
    }

    fn report(&self) -> Report {
        let mut tally = Tally::new(&self.run);
        viewer::judge(&PreparedRun::new(&self.run), &self.viewer, true, &mut tally);
        verdict::reach(&self.run, &tally, None)
    }

    /// Expects just these violations and just these measures of guards to fail.
    #[track_caller]
    fn expect(&self, violations: &[(&str, u64)], measures: &[&str]) -> Report {
        let report = self.report();
        let broken: Vec<_> =
            report.violations.counts().into_iter().filter(|&(_, n)| n > 0).collect();
        let all = report.guards.0.iter().flat_map(|(_, guard)| &guard.measures);
        let failed: Vec<_> =
            all.filter(|measure| !measure.ok).map(|measure| measure.name).collect();
        assert_eq!((&broken[..], &failed[..]), (violations, measures), "\n{}", report.summary());
        assert_eq!(report.exit_code(), u8::from(!violations.is_empty()));
        report
    }
}

#[test]
fn a_flawless_history_is_found_flawless() {
    let mut world = World::new();
    world.viewer.received.push(world.viewer.received[0]);
    world.run.cost.relay_cpu_s = 2.0;
    let report = world.expect(&[], &[]);
    assert_eq!((report.viewers.admitted, report.longest_freeze_ms), (1, 40));
    // 200 ms, less 10 ms on each link.
    assert_eq!(report.guards.0[0].1.value, 180.0);
    // 998 frames of 97 units of 8,000 bits arrive before the end. The duplicate does not count.
    assert!((report.cost.egress_gbit - 0.774_448).abs() < 1e-9);
    assert!((report.cost.viewers_per_core - 19.98).abs() < 1e-9);
}

#[test]
fn a_late_driver_voids_the_run() {
    let mut world = World::new();
    world.run.lateness.record_many(TimeDelta::ms(5), 99);
    world.run.lateness.record(TimeDelta::ms(6));
    assert!(!world.report().void);
    world.run.lateness.record(TimeDelta::ms(6));
    assert_eq!(world.report().exit_code(), 3);
}
