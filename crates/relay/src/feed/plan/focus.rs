//! The one level that the link affords the whole focus.
//!
//! It goes by the bitrates that the camera declares, and by the widest focus on the horizon. A level that
//! fitted only while the scene stood still, or only four tiles of six, would be given up in mid-turn.

use panorelay_proto::unit::{Level, Track, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::attention::TilePoints;
use super::knapsack::{Budget, Item};
use super::params::params;
use super::situation::Situation;

/// The focus's level, and what is remembered to choose the next.
#[derive(Debug)]
pub struct Focus {
    pub level: Level,
    /// About what the viewer would take of a link without limit.
    pub appetite: Rate,
    /// The level that would fit after a deep fall of the link.
    pub fallback: Level,
    began: Time,
    /// The level before it last rose, and until when that is still sent first.
    before_rise: (Level, Time),
    /// For each level, since when the link has afforded it.
    affordable_since: [Time; 3],
    /// A field of view, and the most tiles that its focus has on the horizon.
    widest: Option<([u8; 2], usize)>,
    /// How many tiles have lately been looked at, and when that was counted. Toward a pole it is more.
    looked: Option<(f32, Time)>,
}

impl Focus {
    pub fn new(now: Time, appetite: Rate) -> Self {
        Self {
            level: Level::Low,
            appetite,
            fallback: Level::Low,
            began: now,
            before_rise: (Level::Low, now),
            affordable_since: [now; 3],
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
        let params = params();
        // A new feed's rate grows by slow start, which is no rise of the link.
        let is_young = it.now - self.began < params.rise_takes;
        let [widest, looked] = self.count_tiles(it, points, items);
        let (take, link) = (it.cache.take(), budget.link);
        let base = budget.bitrate.max(take.base_rate.0 as f32);
        let bitrate = |tiles: f32, level: Level| {
            base + tiles * take.level_rates[level.index()].0 as f32 * points.picture_share
        };
        let mut chosen = Level::Low;
        for level in [Level::Middle, Level::Top] {
            let is_held = level <= self.level;
            // The estimate of a bandwidth is far steadier than the number of tiles that are looked at.
            let (bandwidth, hysteresis) =
                if is_held { (link.present, params.hysteresis) } else { (link.for_rises, 0.0) };
            // Parity comes and goes, and is no reason to change the level.
            let bandwidth = bandwidth * it.gross_gain;
            let [all_bits, lacking_bits] = keyframe_bits(it, items, level);
            // Only the top level must leave room for entering it. A fall from the middle is too plain to see.
            let entering = if level == Level::Top { all_bits * params.entry_rate } else { 0.0 };
            let is_affordable = level <= it.view.limits.highest_level()
                && bitrate(widest, level) <= bandwidth * (params.focus_fill + hysteresis / 7.0)
                && bitrate(looked, level) + entering
                    <= bandwidth * (params.spare_fill + hysteresis * 0.7);
            let since = &mut self.affordable_since[level.index()];
            *since = if is_affordable { it.now.min(*since) } else { Time::NEVER };
            // As in the ski rental problem, a rise waits as long as its keyframes would take.
            let takes = TimeDelta::secs(f64::from(lacking_bits / bandwidth.max(1.0)));
            let wait = (takes * params.rise_wait).max(params.rise_takes * 0.5);
            if is_affordable && (is_held || is_young || it.now - *since >= wait) {
                chosen = level;
            }
        }
        if chosen > self.level && !is_young {
            self.before_rise = (self.urgent_level(it.now), it.now + params.rise_takes);
        }
        self.level = chosen;
        let keeps_middle = bitrate(widest, Level::Middle) <= link.present * params.fallback_fill;
        self.fallback = if keeps_middle { Level::Middle } else { Level::Low };
        self.appetite = Rate(bitrate(2.0 * widest.max(looked), Level::Top) as i64);
    }

    /// How many tiles have lately been looked at.
    pub fn tiles(&self) -> f32 {
        self.looked.map_or(0.0, |(tiles, _)| tiles)
    }

    /// The focus's level, or the one before while a rise has yet to prove lasting.
    pub fn urgent_level(&self, now: Time) -> Level {
        let (before, until) = self.before_rise;
        if now < until { before.min(self.level) } else { self.level }
    }

    /// The most tiles that the focus has on the horizon, and how many it has lately had.
    fn count_tiles(&mut self, it: &Situation<'_>, points: &TilePoints, items: &[Item]) -> [f32; 2] {
        let fov_deg = it.view.fov_deg;
        let widest = match self.widest {
            Some((fov, tiles)) if fov == fov_deg => tiles,
            _ => self.widest.insert((fov_deg, points.widest_focus(fov_deg))).1,
        };
        let present: f32 = items.iter().map(|item| item.attention.look[0]).sum();
        let looked = self.looked.map_or(present, |(mean, at)| {
            mean + (present - mean) * ((it.now - at) / (it.now - at + params().rise_takes)) as f32
        });
        self.looked = Some((looked, it.now));
        [widest as f32, looked].map(|tiles| tiles.min(it.view.limits.tiles() as f32))
    }
}

/// The size of the focus's last keyframes at a level, and of what the viewer lacks of them.
fn keyframe_bits(it: &Situation<'_>, items: &[Item], level: Level) -> [f32; 2] {
    let mut sums = [0.0; 2];
    for item in items.iter().filter(|item| item.attention.look[0] >= params().least_chance) {
        let track = Track::of(item.attention.tile, level);
        let bits = item.attention.look[0] * 8.0 * it.cache.keyframe_bytes(track) as f32;
        let is_held = it.history.has(UnitId { track, frame: it.cache.keyframes(track)[0] });
        sums = [sums[0] + bits, sums[1] + if is_held { 0.0 } else { bits }];
    }
    sums
}
