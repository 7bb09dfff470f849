//! What a plan is made from.

use panorelay_proto::cache::Cache;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::View;

use super::gaze::Forecast;
use super::params::params;
use crate::feed::history::SendHistory;
use crate::feed::window::PlayoutWindow;

/// One viewer and its call, at one moment.
pub struct Situation<'a> {
    pub now: Time,
    pub cache: &'a Cache,
    pub history: &'a SendHistory,
    pub view: &'a View,
    pub forecast: Forecast,
    /// The frames that the next burst can still bring in time.
    pub window: PlayoutWindow,
    /// The rate at which the link carries units, and whether that has been measured.
    pub bandwidth: Rate,
    pub is_measured: bool,
    /// The link's whole rate over `bandwidth`. The rest goes to headers and parity.
    pub gross_gain: f32,
    /// The viewer's share of its relay's egress.
    pub cap: Rate,
    /// The rate of units that its operator allows on average. A burst may go as fast as the link.
    pub budget: Rate,
    /// The most bytes that such a burst may have now.
    pub burst_bytes: usize,
}

impl Situation<'_> {
    /// Whether the camera measures each track's error. Every real encoder does.
    pub fn has_errors(&self) -> bool {
        !self.cache.catalog().base_mse.is_empty()
    }

    /// Whether the viewer is short of CPU, and so pays for each packet and each chain.
    pub fn is_slow_device(&self) -> bool {
        self.view.limits.tiles() == 0 || self.view.limits.highest_level() < Level::Top
    }

    /// The most bytes that a track's keyframes may have for this viewer to be given it. The base
    /// shows while a larger one is on its way, which matters less the more seldom it happens.
    pub fn largest_keyframe(&self, tile: Tile, level: Level) -> usize {
        let [last, next] = self.cache.keyframes(Track::of(tile, level));
        let interval = self.cache.take().frame_interval() * f64::from(next - last);
        let usual = params().longest_keyframe;
        self.bandwidth.bytes_in((interval * params().rare_keyframe_share).clamp(usual, usual * 3.0))
    }
}
