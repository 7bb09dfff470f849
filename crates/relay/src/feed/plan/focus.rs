//! The one level that the link affords the whole focus.
//!
//! It goes by the bitrates that the camera declares, and by the widest focus on the horizon. A level that
//! fitted only while the scene stood still, or only four tiles of six, would be given up in mid-turn.

use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::attention::TilePoints;
use super::knapsack::{Budget, Item};
use super::params::params;
use super::situation::Situation;

/// For each tile of the focus, this many others are counted at the lowest level, for the viewport.
const SURROUND: f32 = 1.0 / 3.0;
/// The time constant of the mean number of tiles that are looked at.
const LOOKED_SPAN: TimeDelta = TimeDelta::ms(500);

/// The focus's level, and what is remembered to choose the next.
#[derive(Debug)]
pub struct Focus {
    pub level: Level,
    /// Whether that level leaves too little of the link for the chains of a turn.
    pub is_tight: bool,
    /// About what the viewer would take of a link without limit.
    pub appetite: Rate,
    /// The level before it last rose, and until when that is still sent first.
    before_rise: (Level, Time),
    /// A field of view, and the most tiles that its focus has on the horizon.
    widest: Option<([u8; 2], usize)>,
    /// How many tiles have lately been looked at, and when that was counted. Toward a pole it is more.
    looked: Option<(f32, Time)>,
}

impl Focus {
    pub fn new(now: Time, appetite: Rate) -> Self {
        let level = Level::Low;
        Self {
            level,
            is_tight: false,
            appetite,
            before_rise: (level, now),
            widest: None,
            looked: None,
        }
    }

    /// Finds the highest level that the whole focus can keep wherever it turns.
    pub fn choose(
        &mut self,
        it: &Situation<'_>,
        points: &TilePoints,
        items: &[Item],
        budget: &Budget,
    ) {
        let (params, is_first) = (params(), self.looked.is_none());
        let tiles = self.count_tiles(it, points, items);
        let of_tile = |level: Level| {
            it.cache.take().level_rates[level.index()].0 as f32 * points.picture_share()
        };
        let bitrate =
            |level| budget.bitrate + tiles * (of_tile(level) + SURROUND * of_tile(Level::Low));
        let Budget { link, weights, .. } = *budget;
        let fits = |&level: &Level| {
            let (bandwidth, hysteresis) = match level <= self.level {
                true => (link.present, params.hysteresis),
                false => (link.lasting, 0.0),
            };
            // The estimate of a bandwidth is far steadier than the load of a turn.
            level <= weights.highest_focus.min(it.view.limits.highest_level())
                && bitrate(level) <= bandwidth * (weights.focus_fill + hysteresis / 5.0)
        };
        let level = [Level::Middle, Level::Top].into_iter().rfind(fits).unwrap_or(Level::Low);
        if level > self.level && !is_first {
            self.before_rise = (self.urgent_level(it.now), it.now + params.rise_takes);
        }
        self.level = level;
        self.appetite = Rate((budget.bitrate + 2.0 * tiles * of_tile(Level::Top)) as i64);
        let typical = points.like_horizon().iter().map(|&tile| Track::of(tile, level));
        let keyframe_bits =
            typical.map(|track| 8.0 * it.cache.keyframe_bytes(track) as f32).sum::<f32>()
                / points.like_horizon().len() as f32;
        let entering = tiles * params.entry_rate * keyframe_bits;
        self.is_tight =
            weights.prefers_cover || bitrate(level) + entering > link.present * weights.focus_fill;
    }

    /// The focus's level, or the one before while a rise has yet to prove lasting.
    pub fn urgent_level(&self, now: Time) -> Level {
        let (before, until) = self.before_rise;
        if now < until { before.min(self.level) } else { self.level }
    }

    /// How many tiles the focus must have room for.
    fn count_tiles(&mut self, it: &Situation<'_>, points: &TilePoints, items: &[Item]) -> f32 {
        let fov_deg = it.view.fov_deg;
        let widest = match self.widest {
            Some((fov, tiles)) if fov == fov_deg => tiles,
            _ => self.widest.insert((fov_deg, points.widest_focus(fov_deg))).1,
        };
        let present: f32 =
            items.iter().map(|item| item.attention.look[0].max(item.attention.look[1])).sum();
        let looked = self.looked.map_or(present, |(mean, at)| {
            mean + (present - mean) * ((it.now - at) / (it.now - at + LOOKED_SPAN)) as f32
        });
        self.looked = Some((looked, it.now));
        (widest as f32).max(looked * params().looked_gain).min(it.view.limits.tiles() as f32)
    }
}
