//! A plan and the scheduler together, on a link without delay or loss.

use std::ops::Range;
use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::Catalog;
use panorelay_proto::sample;
use panorelay_proto::sphere::{Gaze, Tile};
use panorelay_proto::units::Rate;
use panorelay_proto::wire::{Due, Limits, View};

use super::*;
use crate::feed::Strategy;
use crate::feed::burst::Burst;
use crate::feed::history::SendHistory;
use crate::feed::plan::gaze::Target;
use crate::feed::plan::{Plan, Predictor};
use crate::feed::schedule::Scheduler;
use crate::feed::window::PlayoutWindow;
use Level::{Low, Middle, Top};

/// A gaze at yaw 0 and pitch 0 has these four tiles in its focus, and one at yaw 180 the others.
const FOCUS: [Tile; 4] = [Tile(11), Tile(12), Tile(19), Tile(20)];
const BEHIND: [Tile; 4] = [Tile(8), Tile(15), Tile(16), Tile(23)];
/// Where a crowd is sure to turn.
const BEHIND_TARGET: Target =
    Target { gaze: Gaze { yaw_deg: -180.0, pitch_deg: 0.0 }, spread_deg: 3.0, chance: 0.9 };
/// How many frames the playout is behind the newest.
const PLAYOUT_FRAMES: Frame = 6;
const BURSTS_PER_FRAME: i64 = 4;
/// Each level's units are so many times those of [`sample::unit`], which come to 0.245 Mbit/s.
const SCALES: [u32; 3] = [1, 3, 9];

type Picture = [Option<Level>; 32];

struct Viewer {
    plan: Plan,
    cache: Cache,
    history: SendHistory,
    view: View,
    /// The frame at which its last fast turn ended, and where the crowd turns.
    turned: Option<Frame>,
    target: Option<Target>,
    budget: Rate,
    burst_bytes: usize,
    /// Each picture that it has shown, and the bytes that it has been sent of each track.
    shown: Vec<Picture>,
    bytes: Vec<usize>,
}

impl Viewer {
    /// A viewer of pictures in which each level has a third of the error of the one below.
    fn new() -> Self {
        Self::with_detail(|_| 1.0)
    }

    fn with_detail(detail: impl Fn(Tile) -> f32) -> Self {
        let take = sample::take();
        let base_mse = take.layout.tiles().map(|tile| 100.0 * detail(tile)).collect();
        let mut catalog = Catalog { version: 1, base_mse, ..Catalog::nominal(&take) };
        for track in take.tracks() {
            let info = &mut catalog.tracks[track.index()];
            let scale = track.tile().map_or(1, |(_, level)| SCALES[level.index()]);
            info.bitrate = Rate::mbps(0.245 * f64::from(scale));
            info.mse = track.tile().map(|(tile, _)| 18.0 * detail(tile) / scale as f32);
        }
        let (plan, history) = (Plan::new(Time(0), &take), SendHistory::new(take.track_count()));
        let (bytes, mut cache) = (vec![0; take.track_count()], Cache::new(take));
        assert!(cache.set_catalog(Arc::new(catalog)));
        let view = View { fov_deg: [80, 80], ..View::default() };
        let (budget, burst_bytes) = (Rate::UNLIMITED, usize::MAX);
        let (turned, target, shown) = Default::default();
        Self { plan, cache, history, view, turned, target, budget, burst_bytes, shown, bytes }
    }

    /// Watches so many frames on a link of this rate, and returns their pictures.
    fn watch(&mut self, mbps: f64, frames: usize) -> &[Picture] {
        for _ in 0..frames {
            let newest = self.capture();
            (0..BURSTS_PER_FRAME).for_each(|burst| self.send(Rate::mbps(mbps), newest, burst));
            let frame = newest.saturating_sub(PLAYOUT_FRAMES - 1);
            self.shown.push(std::array::from_fn(|tile| {
                let id = |level| UnitId { track: Track::of(Tile(tile as u8), level), frame };
                let is_whole =
                    |&level: &Level| self.history.lacking_bytes(id(level), &self.cache) == 0;
                Level::ALL.into_iter().rfind(is_whole)
            }));
        }
        &self.shown[self.shown.len() - frames..]
    }

    /// Caches a frame. The tiles' keyframes are staggered, as an encoder's are.
    fn capture(&mut self) -> Frame {
        let frame = self.cache.newest().map_or(0, |newest| newest + 1);
        for track in sample::take().tracks() {
            let (tile, scale) = track.tile().map_or((0, 1), |it| (it.0.0, SCALES[it.1.index()]));
            let shift = if frame == 0 { 0 } else { 12 * Frame::from(tile) % 32 };
            let mut unit = sample::unit(track, frame + shift);
            unit.header.frame = frame;
            unit.header.parent = unit.header.parent.map(|parent| parent - shift);
            unit.header.size *= scale;
            assert!(self.cache.insert(Arc::new(unit)));
        }
        frame
    }

    fn send(&mut self, rate: Rate, newest: Frame, burst: i64) {
        let (take, cache) = (self.cache.take(), &self.cache);
        let step = TimeDelta(take.frame_interval().0 / BURSTS_PER_FRAME);
        let captured = Time(take.frame_interval().0 * i64::from(newest));
        let now = captured + TimeDelta(step.0 * burst);
        let frame = newest.saturating_sub(PLAYOUT_FRAMES - 1);
        let due =
            Due { take: take.id, frame, at: captured + take.frame_interval(), has_shown: true };
        let window = PlayoutWindow::new(cache, newest, Some(due), now);
        let (mut predictor, view) = (Predictor::default(), View { at: now, ..self.view });
        predictor.observe(view);
        let mut forecast = predictor.forecast(TimeDelta::ZERO);
        forecast.target = self.target;
        if let Some(turned) = self.turned {
            forecast.calm_s = (now - captured + take.frame_interval() * f64::from(newest - turned))
                .as_secs() as f32;
        }
        self.history.expire(window.first, None, cache);
        self.plan.follow_gaze(&Situation {
            now,
            cache,
            history: &self.history,
            view: &view,
            forecast,
            window,
            bandwidth: rate,
            is_measured: true,
            gross_gain: 1.06,
            cap: Rate::UNLIMITED,
            budget: self.budget,
            burst_bytes: self.burst_bytes,
        });
        let mut burst = Burst::default();
        let mut scheduler = Scheduler {
            cache,
            history: &mut self.history,
            window,
            rate,
            strategy: Strategy::Chain,
            legs: &self.plan.courses.legs,
            precedence: &self.plan.precedence,
            is_roomy: true,
            rtt: TimeDelta::ZERO,
            burst: &mut burst,
        };
        scheduler.fill(&[], &self.plan.keyframes, rate.bytes_in(step), 0);
        burst.fragments().for_each(|(id, it)| self.bytes[id.track.index()] += it.len as usize);
    }

    /// Turns to yaw 180 at once.
    fn turn_round(&mut self) {
        (self.view.gaze, self.turned) = (Gaze::new(180.0, 0.0), self.cache.newest());
    }

    fn focus(&self) -> [Option<Level>; 4] {
        FOCUS.map(|tile| self.shown[self.shown.len() - 1][tile.index()])
    }

    fn mbps(&self) -> f64 {
        let watched = self.cache.take().frame_interval() * self.shown.len() as f64;
        Rate::of(self.bytes.iter().sum(), watched).as_mbps()
    }

    fn bytes_of(&self, tile: Tile, level: Level) -> usize {
        self.bytes[Track::of(tile, level).index()]
    }
}

/// How many times one of `tiles` has a lower level than in the picture before.
fn falls(pictures: &[Picture], tiles: [Tile; 4]) -> usize {
    let falls = |pair: &[Picture]| {
        tiles.iter().filter(|it| pair[1][it.index()] < pair[0][it.index()]).count()
    };
    pictures.windows(2).map(falls).sum()
}

#[test]
fn a_resting_focus_has_the_levels_that_its_link_carries_and_keeps_them() {
    for (mbps, least) in [(2.5, Low), (6.0, Middle), (16.0, Top)] {
        let mut viewer = Viewer::new();
        viewer.watch(mbps, 100);
        assert_eq!(falls(viewer.watch(mbps, 200), FOCUS), 0, "{mbps}");
        assert!(viewer.focus().iter().all(|&level| level >= Some(least)), "{mbps}");
    }
}

#[test]
fn nothing_is_sent_of_what_lies_behind_a_resting_viewer_however_fast_its_link() {
    let mut viewer = Viewer::new();
    viewer.watch(100.0, 100);
    assert_eq!(viewer.focus(), [Some(Top); 4]);
    assert!(BEHIND.iter().all(|&tile| Level::ALL.iter().all(|&it| viewer.bytes_of(tile, it) == 0)));
}

#[test]
fn bits_go_to_the_tile_that_has_the_most_error_to_lose() {
    let mut viewer = Viewer::with_detail(|tile| if tile == FOCUS[2] { 100.0 } else { 1.0 });
    viewer.watch(5.0, 100);
    assert_eq!(viewer.focus()[2], Some(Top));
    assert!(viewer.focus()[1] < Some(Top));
}

#[test]
fn a_plain_tile_stays_at_a_low_level_although_the_link_has_room() {
    let mut viewer = Viewer::with_detail(|tile| if tile == FOCUS[0] { 0.001 } else { 1.0 });
    viewer.watch(30.0, 100);
    assert_eq!(viewer.focus(), [Low, Top, Top, Top].map(Some));
}

#[test]
fn after_a_turn_the_new_focus_is_covered_soon_and_then_only_rises() {
    for phase in (0..32).step_by(5) {
        let mut viewer = Viewer::new();
        viewer.watch(14.0, 100 + phase);
        viewer.view.gaze = Gaze::new(180.0, 0.0);
        let pictures = viewer.watch(14.0, 60);
        let softest =
            |picture: &Picture| BEHIND.map(|tile| picture[tile.index()]).into_iter().min();
        assert!(softest(&pictures[4]) >= Some(Some(Low)), "{phase}");
        assert_eq!(softest(&pictures[59]), Some(Some(Top)), "{phase}");
        assert_eq!(falls(pictures, BEHIND), 0, "{phase}");
    }
}

/// How many dB the error of [`BEHIND`] is below the base's in some `pictures` after a `turn`, on average
/// over all ages of the chains.
fn gain_db(mbps: f64, pictures: Range<usize>, turn: impl Fn(&mut Viewer)) -> f32 {
    let error = |level: Option<Level>| level.map_or(1.0, |it| 0.18 / SCALES[it.index()] as f32);
    let mut gains_db = Vec::new();
    for phase in 0..32 {
        let mut viewer = Viewer::new();
        viewer.watch(mbps, 64 + phase);
        turn(&mut viewer);
        for picture in &viewer.watch(mbps, pictures.end)[pictures.start..] {
            let errors = BEHIND.map(|tile| error(picture[tile.index()]));
            gains_db.push(-10.0 * (errors.iter().sum::<f32>() / 4.0).log10());
        }
    }
    gains_db.iter().sum::<f32>() / gains_db.len() as f32
}

#[test]
fn a_viewer_who_follows_the_crowd_finds_the_target_sharp() {
    let follow = |viewer: &mut Viewer| {
        viewer.target = Some(BEHIND_TARGET);
        viewer.watch(9.0, 8);
        viewer.turn_round();
    };
    let gain_db = gain_db(9.0, 0..5, follow);
    assert!(gain_db > 10.25, "{gain_db}");
}

#[test]
fn a_resting_viewer_takes_few_searches() {
    let mut viewer = Viewer::new();
    viewer.watch(14.0, 300);
    assert!(viewer.plan.steps < 2550 * SEARCH_STEPS, "{}", viewer.plan.steps / SEARCH_STEPS);
}

#[test]
fn the_crowds_target_changes_nothing_for_a_viewer_who_has_turned_to_it() {
    let [alone, in_crowd] = [None, Some(BEHIND_TARGET)].map(|target| {
        let mut viewer = Viewer::new();
        viewer.watch(9.0, 100);
        viewer.turn_round();
        viewer.target = target;
        viewer.watch(9.0, 30).to_vec()
    });
    assert_eq!(alone, in_crowd);
}

#[test]
fn a_link_that_falls_to_a_third_bares_the_focus_for_a_moment_at_most() {
    for phase in (0..32).step_by(5) {
        let mut viewer = Viewer::new();
        viewer.watch(15.0, 100 + phase);
        let is_covered =
            |picture: &Picture| FOCUS.iter().all(|tile| picture[tile.index()].is_some());
        let covered = viewer.watch(5.0, 75).iter().filter(|it| is_covered(it)).count();
        assert!(covered >= 70, "{phase}: {covered}");
        assert!(viewer.focus().iter().any(|&level| level < Some(Top)));
    }
}

#[test]
fn the_low_levels_keyframes_are_sent_until_a_link_has_proved_steady() {
    let mut viewer = Viewer::new();
    viewer.watch(20.0, 100);
    let sent_in = |frames| {
        let before = viewer.bytes_of(FOCUS[0], Low);
        viewer.watch(20.0, frames);
        viewer.bytes_of(FOCUS[0], Low) - before
    };
    let [young, _, proved] = [96, 400, 96].map(sent_in);
    assert_eq!([young, proved], [30_000, 0]);
}

#[test]
fn a_link_that_has_fallen_once_carries_the_low_levels_chains_unless_a_budget_pays_for_them() {
    let [free, paid] = [Rate::UNLIMITED, Rate::mbps(19.0)].map(|budget| {
        let mut viewer = Viewer { budget, ..Viewer::new() };
        viewer.watch(20.0, 60);
        viewer.watch(12.0, 10);
        viewer.watch(20.0, 200);
        let before = viewer.bytes_of(FOCUS[0], Low);
        viewer.watch(20.0, 96);
        viewer.bytes_of(FOCUS[0], Low) - before
    });
    assert!(paid <= 30_000 && free > 45_000, "{paid} {free}");
}

#[test]
fn a_link_that_keeps_falling_is_not_trusted_at_its_peaks() {
    let mut viewer = Viewer::new();
    for _ in 0..12 {
        viewer.watch(5.0, 30);
        viewer.watch(20.0, 11);
    }
    assert!(falls(&viewer.shown[250..], FOCUS) <= 2);
}

#[test]
fn a_budget_on_a_fast_link_is_used_and_more_so_while_it_has_room_for_a_burst() {
    let [short, ample] = [30_000, 350_000].map(|burst_bytes| {
        let mut viewer = Viewer { budget: Rate::mbps(5.0), burst_bytes, ..Viewer::new() };
        viewer.watch(100.0, 200);
        viewer.mbps()
    });
    assert!(short < 4.0 && (4.0..5.0).contains(&ample), "{short} {ample}");
}

#[test]
fn a_slow_device_is_sent_only_its_highest_level_and_only_of_tiles_in_view() {
    let mut viewer = Viewer::new();
    viewer.view.limits = Limits { levels: 2, ..Limits::default() };
    viewer.watch(50.0, 100);
    assert_eq!(viewer.focus(), [Some(Middle); 4]);
    assert_eq!([Low, Top].map(|level| viewer.bytes_of(FOCUS[0], level)), [0, 0]);
    assert_eq!(viewer.bytes_of(Tile(9), Middle), 0);
}

#[test]
fn a_device_that_decodes_only_the_base_is_sent_no_tile() {
    let mut viewer = Viewer::new();
    viewer.view.limits = Limits { decoders: 1, ..Limits::default() };
    viewer.watch(50.0, 50);
    assert_eq!(viewer.bytes[1..].iter().sum::<usize>(), 0);
}
