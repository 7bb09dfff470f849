//! What a viewer needs while its clock stands at one frame, after a seek or in a pause.

use panorelay_proto::cache::Cache;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Frame, Level, Track, UnitId};
use panorelay_proto::units::Rate;
use panorelay_proto::wire::View;

use crate::params::replay::params;

/// The tiles that come this near to the gaze cover 95% of the focus.
const FOCUS_DEG: f32 = 25.0;
/// On a link of up to this multiple of the base, no tile goes ahead of the next frames.
const SPARE_RATE: f64 = 2.0;

/// The units whose chains to send on a link of this `rate`, in order: a picture, a sharp one, what it takes
/// to play on, the view as sharp as it was recorded, and what a turn or a step would need.
pub(super) fn wanted(frame: Frame, view: &View, rate: Rate, cache: &Cache) -> Vec<UnitId> {
    let mut tiles =
        Vec::from_iter(cache.take().layout.tiles().map(|it| (angle_deg(it, view, cache), it)));
    tiles.sort_by(|a, b| a.0.total_cmp(&b.0));
    let [wide, tall] = view.fov_deg.map(|fov| (f32::from(fov) / 2.0).to_radians().tan());
    let corner_deg = wide.hypot(tall).atan().to_degrees();
    let (seen, unseen) = tiles.split_at(tiles.partition_point(|&(angle, _)| angle <= corner_deg));
    let levels = |tile, frame| {
        let all = Level::ALL
            .into_iter()
            .map(move |level| UnitId { track: Track::of(tile, level), frame });
        all.filter(|&id| cache.get(id).is_some())
    };
    let lowest = |&(_, tile): &(f32, Tile)| levels(tile, frame).next();
    let best = |frame| seen.iter().filter_map(move |&(_, tile)| levels(tile, frame).next_back());

    let mut wanted = vec![UnitId { track: Track::BASE, frame }];
    let (focus, around) = seen.split_at(seen.partition_point(|&(angle, _)| angle <= FOCUS_DEG));
    let bytes = |id| cache.steps(id).map(|step| step.size as usize).sum::<usize>();
    // On a thin link the clock stands again and again, and tiles would take the base's time at each stop.
    let has_spare = rate > cache.take().base_rate * SPARE_RATE;
    let mut room = if has_spare { rate.bytes_in(params().sharpen_for) } else { 0 };
    let mut add_if_all_fit = |units: &[UnitId]| {
        if let Some(left) = room.checked_sub(units.iter().copied().map(bytes).sum()) {
            wanted.extend(units);
            room = left;
        }
    };
    focus.iter().filter_map(lowest).for_each(|id| add_if_all_fit(&[id]));
    let above_lowest = |&(_, tile): &(f32, Tile)| levels(tile, frame).skip(1).last();
    add_if_all_fit(&Vec::from_iter(focus.iter().filter_map(above_lowest)));
    around.iter().filter_map(lowest).for_each(|id| add_if_all_fit(&[id]));
    for frame in frame..=cache.newest().unwrap_or(frame) {
        wanted.extend([Track::SOUND, Track::BASE].map(|track| UnitId { track, frame }));
    }
    if view.limits.tiles() > 0 {
        wanted.extend(seen.iter().filter_map(lowest).chain(best(frame)));
        wanted.extend(unseen.iter().filter_map(lowest).chain(best(frame + 1)));
    }
    wanted
}

/// About how far from the gaze the nearest part of a tile is.
fn angle_deg(tile: Tile, view: &View, cache: &Cache) -> f32 {
    let (layout, gaze) = (cache.take().layout, view.gaze.direction());
    if layout.tile_at(gaze) == tile {
        return 0.0;
    }
    let [left, top, right, bottom] = layout.rect(tile).map(|edge| edge as f32);
    let [across, down] = layout.projection.place(gaze);
    // A point on a tile's very edge may belong to another face of a cube.
    let samples = |from: f32, to: f32, near: f32| {
        let (from, to) = (from.next_up() + f32::EPSILON, to - f32::EPSILON);
        [from, from.midpoint(to), to, near.clamp(from, to)]
    };
    let rows = samples(top, bottom, down);
    let places = samples(left, right, across).into_iter().flat_map(|x| rows.map(|y| [x, y]));
    let nearest = places.map(|it| layout.projection.direction(it).dot(gaze)).fold(-1.0, f32::max);
    nearest.min(1.0).acos().to_degrees()
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;

    use super::*;

    #[test]
    fn the_sharp_focus_goes_before_the_next_frames_unless_the_link_is_thin() {
        let (cache, view) = (sample::cache(8), View { fov_deg: [100, 60], ..View::default() });
        let tile = cache.take().layout.tile_at(view.gaze.direction());
        let is_sharp_first = |mbps| {
            let wanted = wanted(3, &view, Rate::mbps(mbps), &cache);
            let place = |id| wanted.iter().position(|&it| it == id).unwrap();
            place(UnitId { track: Track::of(tile, Level::Top), frame: 3 })
                < place(UnitId { track: Track::BASE, frame: 4 })
        };
        assert_eq!([1.0, 25.0].map(is_sharp_first), [false, true]);
    }
}
