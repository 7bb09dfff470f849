use std::collections::BTreeSet;

use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::{Catalog, TrackInfo};
use panorelay_proto::sample;
use panorelay_proto::sphere::Gaze;
use panorelay_proto::wire::{Limits, Stop, View};

use super::*;
use crate::feed::history::SendHistory;
use crate::feed::window::PlayoutWindow;
use Level::{Low, Middle, Top};

/// A gaze that rests at yaw 0 and pitch 0 has these four tiles in its focus.
const FOCUS: [Tile; 4] = [Tile(11), Tile(12), Tile(19), Tile(20)];
/// Every tile is a square with this many pixels on each side, at each level.
const SIDES: [u16; 3] = [320, 640, 960];

/// A viewer at rest, and its plan.
struct Viewer {
    plan: Plan,
    cache: Cache,
    history: SendHistory,
    view: View,
    now: Time,
    gross_gain: f32,
    cap: Rate,
}

impl Viewer {
    fn new(limits: Limits) -> Self {
        let view = View { fov_deg: [110, 100], limits, ..View::default() };
        let (plan, cache) = (Plan::new(Time(0), &sample::take()), sample::cache(8));
        let history = SendHistory::new(sample::take().track_count());
        let mut viewer = Self {
            plan,
            cache,
            history,
            view,
            gross_gain: 1.06,
            now: Time(0),
            cap: Rate::UNLIMITED,
        };
        viewer.describe(|_, level, info| info.size = Some([SIDES[level.index()]; 2]));
        viewer
    }

    /// Changes what the catalog says of each tile's tracks.
    fn describe(&mut self, change: impl Fn(Tile, Level, &mut TrackInfo)) {
        self.edit_catalog(|catalog| {
            for (track, info) in catalog.tracks.iter_mut().enumerate() {
                if let Some((tile, level)) = Track(track as u16).tile() {
                    change(tile, level, info);
                }
            }
        });
    }

    fn edit_catalog(&mut self, edit: impl FnOnce(&mut Catalog)) {
        let mut catalog = Catalog::clone(self.cache.catalog());
        catalog.version += 1;
        edit(&mut catalog);
        assert!(self.cache.set_catalog(Arc::new(catalog)));
    }

    /// Gives every track a keyframe of so many bytes.
    fn add_keyframes(&mut self, frame: u32, size: u32) {
        for track in sample::take().tracks() {
            let mut keyframe = sample::unit(track, frame);
            keyframe.header.size = size;
            assert!(self.cache.insert(Arc::new(keyframe)));
        }
    }

    /// Plans for so long on a link of this bandwidth.
    fn watch(&mut self, mbps: f64, ms: i64) -> &mut Self {
        for _ in 0..ms / 20 {
            self.now += TimeDelta::ms(20);
            let (mut predictor, view) = (Predictor::default(), View { at: self.now, ..self.view });
            predictor.observe(view);
            predictor.note_rate(Rate::mbps(mbps), self.cache.take());
            self.plan.follow_gaze(&Situation {
                now: self.now,
                cache: &self.cache,
                history: &self.history,
                view: &view,
                forecast: predictor.forecast(TimeDelta::ms(40)),
                bandwidth: Rate::mbps(mbps),
                gross_gain: self.gross_gain,
                is_measured: true,
                cap: self.cap,
                budget: Rate::UNLIMITED,
                burst_bytes: usize::MAX,
                window: PlayoutWindow::new(&self.cache, 8, None, self.now),
            });
        }
        self
    }

    fn level(&self, tile: Tile) -> Option<Level> {
        self.plan.levels.iter().find(|it| it.0 == tile).map(|it| it.1)
    }

    fn focus(&self) -> [Option<Level>; 4] {
        FOCUS.map(|tile| self.level(tile))
    }

    fn sum(&self, of: impl Fn(Track) -> f64) -> f64 {
        self.plan.levels.iter().map(|&(tile, level)| of(Track::of(tile, level))).sum()
    }

    fn mbps(&self) -> f64 {
        1.0 + self.sum(|track| self.cache.catalog().track(track).bitrate.as_mbps())
    }
}

#[test]
fn a_slow_device_on_a_fast_link_is_sent_each_tile_at_one_level() {
    let requests = |mbps| {
        let mut viewer = Viewer::new(Limits { levels: 2, ..Limits::default() });
        viewer.watch(mbps * 2.0, 2000);
        viewer.watch(mbps, 200).plan.requests.clone()
    };
    let enough = 2.0 * sample::take().level_rates[Middle.index()].as_mbps();
    let [thinner, fast] = [enough - 1.0, enough + 1.0].map(requests);
    let tiles = |all: &[TileRequest]| BTreeSet::from_iter(all.iter().map(|it| it.tile)).len();
    let tracks =
        |all: &[TileRequest]| BTreeSet::from_iter(all.iter().map(|it| (it.tile, it.level))).len();
    assert_eq!(tracks(&fast), tiles(&fast));
    assert!(tracks(&thinner) > tiles(&thinner));
}

#[test]
fn levels_are_mixed_to_use_any_link_without_overfilling_it() {
    for mbps in [3.0, 5.0, 8.0, 11.0, 14.0, 18.0] {
        let mut viewer = Viewer::new(Limits::default());
        let used = viewer.watch(mbps, 3000).mbps();
        assert!((0.55 * mbps..=1.1 * mbps).contains(&used), "{used} of {mbps}");
        assert!(viewer.focus().iter().all(Option::is_some));
    }
    let mut viewer = Viewer::new(Limits::default());
    let levels: BTreeSet<_> =
        viewer.watch(12.0, 30_000).plan.levels.iter().map(|it| it.1).collect();
    assert_eq!(levels.len(), 3);
}

#[test]
fn the_focus_goes_first_and_alone_on_a_thin_link() {
    let mut viewer = Viewer::new(Limits::default());
    assert_eq!(viewer.watch(2.1, 500).plan.levels.len(), FOCUS.len());
    let requests = &viewer.watch(25.0, 3000).plan.requests;
    let first: BTreeSet<_> = requests[..4].iter().map(|it| (it.tile, it.level)).collect();
    assert_eq!(first, FOCUS.map(|tile| (tile, Top)).into());
}

#[test]
fn after_a_rise_the_old_level_stays_first_while_the_new_one_is_fetched() {
    let mut viewer = Viewer::new(Limits::default());
    let first_entry = |viewer: &Viewer| {
        viewer.plan.requests.iter().find(|it| it.purpose == Purpose::Enter).map(|it| it.level)
    };
    viewer.watch(4.0, 2000).watch(25.0, 400);
    assert_eq!((viewer.focus(), first_entry(&viewer)), ([Some(Top); 4], Some(Low)));
    assert_eq!(first_entry(viewer.watch(25.0, 600)), Some(Top));
}

#[test]
fn a_bandwidth_that_wavers_changes_no_level_twice() {
    for mbps in [2.0, 3.0, 4.5, 6.5, 10.0, 15.0] {
        let mut viewer = Viewer::new(Limits::default());
        let mut plans = Vec::new();
        for step in 0..40 {
            let wavering = mbps * if step % 2 == 0 { 0.96 } else { 1.04 };
            plans.push(viewer.watch(wavering, 140).plan.levels.clone());
        }
        assert!(plans[20..].iter().all(|plan| *plan == plans[20]), "{mbps}");
    }
}

#[test]
fn a_link_that_swings_far_above_the_whole_sphere_is_planned_for_like_a_steady_one() {
    let [steady, swinging] = [400.0, 200.0].map(|mbps| {
        let mut viewer = Viewer::new(Limits::default());
        viewer.watch(400.0, 3000).view.gaze.yaw_deg = 180.0;
        viewer.watch(mbps, 200).plan.requests.clone()
    });
    assert_eq!(steady, swinging);
}

#[test]
fn the_focuss_low_chains_are_kept_short_until_a_link_has_proved_steady() {
    let is_kept = |viewer: &Viewer| {
        let fallback = (FOCUS[0], Low, Purpose::Prefetch);
        viewer.plan.requests.iter().any(|it| (it.tile, it.level, it.purpose) == fallback)
    };
    for (interval, expected) in [(32, [true, false, true]), (512, [false; 3])] {
        let mut viewer = Viewer::new(Limits::default());
        viewer.add_keyframes(interval, 10_000);
        let periods = [(25.0, 3000), (25.0, 20_000), (12.0, 3000)];
        assert_eq!(periods.map(|(mbps, ms)| is_kept(viewer.watch(mbps, ms))), expected);
    }
}

#[test]
fn the_middle_level_is_the_fallback_where_it_would_fit_even_after_a_deep_fall() {
    let fallbacks = [20.0, 40.0].map(|mbps| {
        let mut viewer = Viewer::new(Limits::default());
        let mut requests = viewer.watch(mbps, 1000).plan.requests.iter();
        requests.find(|it| (it.tile, it.purpose) == (FOCUS[0], Purpose::Prefetch)).unwrap().level
    });
    assert_eq!(fallbacks, [Low, Middle]);
}

#[test]
fn only_tracks_that_the_camera_sends_are_asked_for() {
    let mut viewer = Viewer::new(Limits::default());
    viewer.describe(|tile, level, info| {
        if level == Top && tile != FOCUS[0] {
            info.frames = TrackInfo::NEVER;
        }
    });
    assert_eq!(viewer.watch(25.0, 2000).focus(), [Top, Middle, Middle, Middle].map(Some));
    assert!(viewer.plan.tracks().all(|track| viewer.cache.catalog().is_sent(track)));
}

#[test]
fn no_more_tiles_are_asked_for_than_the_viewer_has_decoders_beside_the_base() {
    for decoders in [1, 5, 8] {
        let mut viewer = Viewer::new(Limits { decoders, ..Limits::default() });
        let requests = &viewer.watch(25.0, 2000).plan.requests;
        let tiles: BTreeSet<_> = requests.iter().map(|request| request.tile).collect();
        assert_eq!(tiles.len(), usize::from(decoders) - 1);
        assert!(decoders == 1 || viewer.focus() == [Some(Top); 4]);
    }
}

#[test]
fn a_slow_decoder_has_one_lower_level_for_all_tiles_and_loses_none() {
    let tiles = Viewer::new(Limits::default()).watch(25.0, 2000).plan.levels.len();
    for (levels, level) in [(1, Low), (2, Middle), (0, Top)] {
        let mut viewer = Viewer::new(Limits { levels, ..Limits::default() });
        assert_eq!(viewer.watch(25.0, 2000).plan.levels.len(), tiles);
        for yaw_deg in [0.0, 20.0, 180.0] {
            viewer.view.gaze.yaw_deg = yaw_deg;
            let requests = &viewer.watch(25.0, 200).plan.requests;
            assert_eq!(requests.iter().map(|request| request.level).max(), Some(level));
        }
    }
}

#[test]
fn a_small_window_gets_no_more_detail_than_it_can_show() {
    let levels = [3.0, 10.0, 20.0].map(|pixels_per_deg| {
        let mut viewer = Viewer::new(Limits { pixels_per_deg, ..Limits::default() });
        viewer.watch(25.0, 2000).plan.tracks().filter_map(|track| Some(track.tile()?.1)).max()
    });
    assert_eq!(levels, [Low, Middle, Top].map(Some));
}

#[test]
fn nothing_outside_a_narrow_view_is_sharper_than_a_tile_inside() {
    for (step, mbps) in (0..400).zip([2.0, 3.0, 6.0, 13.0, 25.0].into_iter().cycle()) {
        let mut viewer = Viewer::new(Limits::default());
        let gaze = Gaze::new(step as f32 * 0.37, (step % 29) as f32);
        viewer.view = View { gaze, fov_deg: [30, 20], ..viewer.view };
        viewer.watch(mbps, 200);
        let (forward, right) = (gaze.direction(), Gaze::new(gaze.yaw_deg + 90.0, 0.0).direction());
        let mut inside = BTreeSet::new();
        for (x, y) in (-15..=15).flat_map(|x| (-10..=10).map(move |y| (x, y))) {
            let [x, y] = [x, y].map(|deg| (deg as f32).to_radians().tan());
            let direction = forward + right * x + forward.cross(right) * y;
            inside.insert(sample::take().layout.tile_at(direction.normalize()));
        }
        let softest = inside.iter().map(|&tile| viewer.level(tile)).min().flatten();
        let mut outside = viewer.plan.levels.iter().filter(|it| !inside.contains(&it.0));
        assert!(outside.all(|it| Some(it.1) <= softest), "{gaze:?} at {mbps}");
    }
}

#[test]
fn a_short_relay_covers_the_viewport_before_it_raises_the_focus() {
    let in_view = Viewer::new(Limits::default()).watch(6.0, 2000).plan.levels.len();
    let mut viewer = Viewer { cap: Rate::mbps(6.0), ..Viewer::new(Limits::default()) };
    assert_eq!(viewer.watch(25.0, 2000).plan.levels.len(), in_view);
    assert_eq!(viewer.focus(), [Some(Low); 4]);
}

#[test]
fn a_still_scene_does_not_raise_the_focus_beyond_what_its_declared_bitrates_allow() {
    let mut viewer = Viewer::new(Limits::default());
    viewer.describe(|_, _, info| info.bitrate = info.bitrate * 0.5);
    assert_eq!(viewer.watch(11.0, 3000).plan.focus.level, Middle);
}

#[test]
fn parity_does_not_lower_the_focuss_level() {
    let levels = [1.06, 1.2].map(|gross_gain| {
        let mut viewer = Viewer { gross_gain, ..Viewer::new(Limits::default()) };
        viewer.watch(15.0, 3000).plan.focus.level
    });
    assert_eq!(levels, [Middle, Top]);
}

#[test]
fn a_rise_waits_the_longer_the_larger_its_keyframes_are() {
    let levels = [20_000, 400_000].map(|size| {
        let mut viewer = Viewer::new(Limits::default());
        viewer.add_keyframes(32, size);
        viewer.watch(12.0, 2000);
        [600, 1000].map(|ms| viewer.watch(22.0, ms).plan.focus.level)
    });
    assert_eq!(levels, [[Top, Top], [Middle, Top]]);
}

#[test]
fn a_tile_that_the_view_is_leaving_is_urgent_only_until_then() {
    let mut viewer = Viewer::new(Limits::default());
    let stop = Stop { gaze: Gaze::new(50.0, 0.0), at: Time(1_400_000) };
    viewer.watch(25.0, 1000).view.stop = Some(stop);
    let requests = &viewer.watch(25.0, 20).plan.requests;
    let is_left = |tile| requests.iter().find(|it| it.tile == tile).unwrap().needed_until.is_some();
    assert_eq!(FOCUS.map(is_left), [true, false, true, false]);
}

#[test]
fn keyframes_are_fetched_the_farther_from_the_view_the_longer_they_last() {
    let fetched = |interval, mbps| {
        let (mut viewer, mut tiles) = (Viewer::new(Limits::default()), BTreeSet::new());
        viewer.add_keyframes(interval, 80_000);
        for _ in 0..10 {
            for Keyframe { id, .. } in viewer.watch(mbps, 300).plan.keyframes.clone() {
                viewer.history.mark(id);
                assert!(id.frame == interval && tiles.insert(id.track.tile().unwrap()));
            }
        }
        tiles
    };
    let [brief, lasting] = [32, 512].map(|interval| fetched(interval, 25.0));
    assert!(fetched(512, 500.0).is_empty(), "so fast a link can wait until they are needed");
    assert!(brief.is_subset(&lasting) && brief.len() < lasting.len(), "{brief:?} {lasting:?}");
    assert!(lasting.iter().all(|&(tile, level)| tile != Tile(8) && level == Top));
}

#[test]
fn a_tile_that_is_entering_the_focus_is_sent_before_a_decoder_is_free_for_it() {
    let mut viewer = Viewer::new(Limits { decoders: 5, ..Limits::default() });
    viewer.view = View { fov_deg: [60, 80], velocity_deg_s: [70.0, 0.0], ..viewer.view };
    viewer.view.gaze.yaw_deg = 12.0;
    assert!(viewer.watch(25.0, 2000).focus().iter().all(Option::is_some));
    assert!(viewer.level(Tile(13)).is_some());
}
