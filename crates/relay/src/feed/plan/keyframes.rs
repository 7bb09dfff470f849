//! The keyframes that a link's idle moments carry, so that a later turn needs only the rest of a chain.
//!
//! A keyframe is worth the chance that its tile is looked at before the next one comes. That is
//! high all round the sphere on still footage, whose keyframes last long, and for a viewer who turns fast.

use panorelay_proto::unit::{Level, Track, UnitId};
use smallvec::SmallVec;

use super::attention::TilePoints;
use super::offers::is_usable;
use super::params::params;
use super::situation::Situation;

/// Few links send more between two plans.
const MOST: usize = 6;
/// Even a view that has long rested is expected to move this fast.
const LEAST_DEG_S: f32 = 5.0;
/// A jumpy viewer's speed counts this many times, since its turns leave no time to fetch anything.
const JUMPY_GAIN: f32 = 4.0;
/// An unsteady link is as likely as not to bring the focus to a given other level within this long.
const LEVEL_CHANGE_S: f32 = 4.0;
/// What is added to the chance of a keyframe that has been begun, so that it is finished.
const BEGUN: f32 = 0.1;

pub type Keyframes = SmallVec<[UnitId; MOST]>;

/// The keyframes that the viewer lacks and is most likely to need, the likeliest first.
pub fn likeliest(
    it: &Situation<'_>,
    points: &TilePoints,
    focus: Level,
    is_unsteady: bool,
) -> Keyframes {
    let (newest, fps) = (it.cache.newest().unwrap_or(0), it.cache.take().fps as f32);
    let gain = if it.forecast.is_jumpy { JUMPY_GAIN } else { 1.0 };
    let speed_deg_s = LEAST_DEG_S + gain * it.forecast.activity_deg_s;
    let levels = match is_unsteady {
        // A slow device pays for each packet.
        _ if it.view.limits.tiles() == 0 || it.view.limits.highest_level() < Level::Top => &[],
        true => &Level::ALL[..Level::ALL.len().min(focus.index() + 2)],
        false => std::slice::from_ref(&focus),
    };
    let mut chances: SmallVec<[(f32, UnitId); 32]> = SmallVec::new();
    for (tile, distance_deg) in points.distances_deg(it.forecast.estimates[2].gaze) {
        for &level in levels {
            let track = Track::of(tile, level);
            let [last, next] = it.cache.keyframes(track);
            let life_s = next.saturating_sub(newest) as f32 / fps;
            let reach_deg = speed_deg_s * life_s;
            let mut chance = (reach_deg / (reach_deg + distance_deg + 1.0)).powi(2);
            if level != focus {
                chance *= life_s / (life_s + LEVEL_CHANGE_S);
            }
            let id = UnitId { track, frame: last };
            if chance >= params().keyframe_chance
                && it.history.lacking_bytes(id, it.cache) > 0
                && is_usable(track, it)
            {
                chances.push((chance + if it.history.has(id) { BEGUN } else { 0.0 }, id));
            }
        }
    }
    chances.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
    chances.iter().take(MOST).map(|&(_, id)| id).collect()
}
