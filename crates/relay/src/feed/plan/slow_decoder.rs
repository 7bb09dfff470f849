//! The highest level that a viewer's device can decode, wherever it turns.
//!
//! It holds for every tile, in view or not. To share the pixels out tile by tile would change levels
//! with each turn, and every change is a chain to decode just when the device is busiest.

use panorelay_proto::cache::Cache;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::wire::View;

use super::attention::TilePoints;
use super::offers::pixel_rate;

/// The highest level at which a view's tiles and the base fit its pixel rate, or else the lowest.
pub fn highest_level(view: &View, points: &TilePoints, cache: &Cache) -> Level {
    if view.limits.pixel_rate == 0 {
        return Level::Top;
    }
    let tiles = points.tiles_in_view(view.fov_deg).min(view.limits.tiles() as f32);
    let spare = view.limits.pixel_rate as f32 - pixel_rate(Track::BASE, cache);
    let fits = |&level: &Level| {
        let typical = points.like_horizon();
        let sum: f32 = typical.iter().map(|&tile| pixel_rate(Track::of(tile, level), cache)).sum();
        tiles * sum / typical.len() as f32 <= spare
    };
    [Level::Middle, Level::Top].into_iter().take_while(fits).last().unwrap_or(Level::Low)
}
