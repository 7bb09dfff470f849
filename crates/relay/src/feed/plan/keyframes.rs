//! The keyframes that a link's idle moments carry, so that a later turn needs only the rest of a chain.
//!
//! A keyframe is worth the chance that its tile is looked at before the next one comes. That is
//! high all round the horizon on still footage, whose keyframes last long, and for a viewer who turns fast.

use panorelay_proto::unit::{Level, Track, UnitId};
use panorelay_proto::units::TimeDelta;
use smallvec::SmallVec;

use super::attention::TilePoints;
use super::focus::Focus;
use super::offers::is_usable;
use super::params::params;
use super::request::deadline_offset;
use super::situation::Situation;

/// Few links send more between two plans.
const MOST: usize = 6;

/// A keyframe that is worth sending ahead.
#[derive(Clone, Copy, Debug)]
pub struct Keyframe {
    pub id: UnitId,
    /// It counts as due this much later than the newest frame.
    pub deadline_offset: TimeDelta,
}

pub type Keyframes = SmallVec<[Keyframe; MOST]>;

/// The keyframes that the viewer lacks and is most likely to need, the likeliest first. Each
/// has at least its track's `least_chance`.
pub fn likeliest(
    it: &Situation<'_>,
    points: &TilePoints,
    focus: &Focus,
    is_unsteady: bool,
    least_chance: impl Fn(Track) -> f32,
) -> Keyframes {
    let params = params();
    let shown = it.cache.newest().unwrap_or(0).saturating_sub(it.cache.reach() / 3);
    let fps = it.cache.take().fps as f32;
    let gain = if it.forecast.is_jumpy { params.jumpy_gain } else { 1.0 };
    let speed_deg_s = params.stray_deg_s + gain * it.forecast.activity_deg_s;
    let levels = match is_unsteady {
        _ if it.is_slow_device() => &[],
        true => &Level::ALL[..=focus.level.index()],
        false => std::slice::from_ref(&focus.level),
    };
    let mut found: SmallVec<[Keyframe; 32]> = SmallVec::new();
    for (tile, [aside_deg, above_deg]) in points.gaps_deg(it.forecast.estimates[2].gaze) {
        let in_reach = chance_beyond(above_deg, params.stray_deg_s);
        if in_reach < params.keyframe_chance {
            continue;
        }
        for &level in levels {
            let track = Track::of(tile, level);
            let [last, next] = it.cache.keyframes(track);
            let life_s = next.saturating_sub(shown) as f32 / fps;
            // The view strays like a random walk.
            let mut worth = in_reach * chance_beyond(aside_deg, speed_deg_s * life_s.sqrt());
            if level == focus.level {
                // A link that carries a whole focus's keyframes quickly can wait until they are needed.
                let takes = it.bandwidth.time_for(it.cache.keyframe_bytes(track) as usize);
                worth *= ((takes / params.quick_entry) as f32 * focus.tiles()).min(1.0).powi(2);
            } else {
                worth *= life_s / (life_s + params.level_change_s);
            }
            let id = UnitId { track, frame: last };
            if worth >= least_chance(track)
                && it.history.lacking_bytes(id, it.cache) > 0
                && is_usable(track, it)
            {
                // One that has been begun is of no use until it is finished.
                let worth = if it.history.has(id) { 2.0 * worth } else { worth };
                found.push(Keyframe {
                    id,
                    deadline_offset: deadline_offset(worth * params.optional_worth / 2.0),
                });
            }
        }
    }
    found.sort_unstable_by_key(|it| it.deadline_offset);
    found.into_iter().take(MOST).collect()
}

/// The chance of an error of over `gap` in one direction, by Student's t with two degrees of freedom.
fn chance_beyond(gap: f32, spread: f32) -> f32 {
    0.5 - 0.5 * gap / (gap * gap + spread * spread).sqrt()
}
