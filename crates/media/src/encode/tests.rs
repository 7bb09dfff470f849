use panorelay_proto::sphere::{Layout, Projection};

use super::*;
use crate::Scene;

#[test]
fn tracks_that_rest_add_nothing_to_the_time_that_a_frame_is_judged_to_take() {
    let layout = Layout::grid(Projection::Erp, 2, 1);
    let format = Format { layout, width: 384, fps: 30.0, top_rate: None };
    let mut scene = Scene::new(format.fps);
    let mut encoder =
        SphereEncoder::new(TakeId(1), &format, &mut scene, Settings::default()).unwrap();
    for (has_tiles, timed_tracks) in [(true, 7), (false, 1), (true, 7)] {
        encoder.set_budget(Rate::UNLIMITED, |_| has_tiles);
        scene.advance().unwrap();
        encoder.encode(&scene, Time(0)).unwrap();
        assert_eq!(encoder.slots.iter().filter(|it| it.work_s.value > 0.0).count(), timed_tracks);
    }
}

#[test]
fn every_track_soon_has_one_keyframe_when_its_chain_is_to_be_renewed() {
    let format = Format {
        layout: Layout::grid(Projection::Erp, 2, 1),
        width: 384,
        fps: 30.0,
        top_rate: None,
    };
    let mut scene = Scene::new(format.fps);
    let mut encoder =
        SphereEncoder::new(TakeId(1), &format, &mut scene, Settings::default()).unwrap();
    scene.advance().unwrap();
    let mut renewed = std::collections::BTreeSet::new();
    for frame in 0..96 {
        encoder.renew_chains(80);
        let units = encoder.encode(&scene, Time(0)).unwrap();
        let keyframes = units.iter().filter(|it| frame >= 80 && it.header.parent.is_none());
        renewed.extend(keyframes.map(|it| it.header.track).filter(|&it| it != Track::SOUND));
    }
    assert_eq!(renewed.len(), 7);
}

/// The sizes of a walk's units once it has settled, by track and frame, each with its whole chain's.
struct Walk {
    take: Take,
    units: Vec<Vec<(f64, f64)>>,
}

impl Walk {
    const SETTLING_FRAMES: usize = 120;
    const FRAMES: usize = 240;

    fn new(budget_share: f64) -> Self {
        let top_rate = Some(Rate::mbps(2.0));
        let format = Format { layout: Layout::DEFAULT, width: 960, fps: 30.0, top_rate };
        let mut scene = Scene::new(format.fps);
        let mut encoder =
            SphereEncoder::new(TakeId(1), &format, &mut scene, Settings::default()).unwrap();
        let take = encoder.take().clone();
        encoder.set_budget(take.full_rate() * budget_share, |_| true);
        let mut units = vec![Vec::<(f64, f64)>::new(); take.track_count()];
        for _ in 0..Self::SETTLING_FRAMES + Self::FRAMES {
            scene.advance().unwrap();
            for Unit { header, bytes } in encoder.encode(&scene, Time(0)).unwrap() {
                let (track, size) = (&mut units[header.track.index()], bytes.len() as f64);
                track.push((size, size + header.parent.map_or(0.0, |it| track[it as usize].1)));
            }
        }
        Self { take, units }
    }

    fn track(&self, tile: u8, level: Level) -> &[(f64, f64)] {
        &self.units[Track::of(Tile(tile), level).index()][Self::SETTLING_FRAMES..]
    }

    /// The share of the bytes of the tiles on the horizon that are keyframes.
    fn keyframe_share(&self, level: Level) -> f64 {
        let units = || (6..18).flat_map(|tile| self.track(tile, level));
        let keyframes = units().filter(|(size, chain)| size == chain);
        keyframes.map(|it| it.0).sum::<f64>() / units().map(|it| it.0).sum::<f64>()
    }

    /// The most bytes that entering three neighbours on the horizon ever takes, in frames of their bitrate.
    fn dearest_entry(&self, level: Level) -> f64 {
        let dearest = |first: u8| {
            let tracks = [0, 1, 2].map(|nth| self.track(6 + (first + nth) % 12, level));
            let entry = |frame: usize| tracks.iter().map(|units| units[frame].1).sum();
            let bytes: f64 = tracks.iter().copied().flatten().map(|it| it.0).sum();
            (0..Self::FRAMES).map(entry).fold(0.0, f64::max) / bytes * Self::FRAMES as f64
        };
        (0..12).map(dearest).sum::<f64>() / 12.0
    }
}

#[test]
fn the_upper_levels_of_a_walk_are_always_cheap_to_enter_and_have_their_bitrates() {
    let walk = Walk::new(2.0);
    let [middle, top] = [Level::Middle, Level::Top].map(|level| walk.dearest_entry(level));
    assert!(middle < 18.5 && top < 18.0, "{middle} {top}");
    assert!((0.38..0.46).contains(&walk.keyframe_share(Level::Middle)));
    for level in Level::ALL {
        let bytes: f64 = (0..24).flat_map(|tile| walk.track(tile, level)).map(|it| it.0).sum();
        let due = frame_bytes(walk.take.level_rates[level.index()], &walk.take);
        let share = bytes / (due * Walk::FRAMES as f64);
        assert!((0.96..1.04).contains(&share), "{level:?}: {share}");
    }
}

#[test]
fn the_middle_level_spends_less_on_keyframes_when_it_is_the_highest_that_is_sent() {
    let share = Walk::new(0.35).keyframe_share(Level::Middle);
    assert!((0.26..0.34).contains(&share), "{share}");
}
