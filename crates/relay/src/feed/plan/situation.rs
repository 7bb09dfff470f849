//! What a plan is made from.

use panorelay_proto::cache::Cache;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::View;

use super::gaze::Forecast;
use super::params::params;
use crate::feed::history::SendHistory;

/// One viewer and its call, at one moment.
pub struct Situation<'a> {
    pub now: Time,
    pub cache: &'a Cache,
    pub history: &'a SendHistory,
    pub view: &'a View,
    pub forecast: Forecast,
    /// The rate at which the link carries units, and whether that has been measured.
    pub bandwidth: Rate,
    pub is_measured: bool,
    /// The link's whole rate over `bandwidth`. The rest goes to headers and parity.
    pub gross_gain: f32,
    /// The viewer's share of its relay's egress.
    pub cap: Rate,
    /// The rate of units that its operator allows on average. A burst may go as fast as the link.
    pub budget: Rate,
}

/// How the planner divides a link between the focus, the rest of the viewport and what lies beside it.
#[derive(Clone, Copy, Debug)]
pub struct Weights {
    /// The share of the link that may go to one level for the whole focus.
    pub focus_fill: f32,
    /// The highest level that the whole focus is given.
    pub highest_focus: Level,
    /// The share of a steady link that may be filled with higher levels. The rest is left for turns.
    pub spare_fill: f32,
    /// What a tile in the viewport is worth where it would otherwise show the base.
    pub cover: f32,
    /// What the view a second or two from now counts for, beside the view over the forecast.
    pub later: f32,
    /// How many times a level that a tile has counts, beside one that it has not.
    pub held: f32,
    /// What frames that only make a tile better are worth, beside those that it needs.
    pub optional: f32,
    /// How long a bandwidth must last before it is spent on anything but the focus's level.
    pub trust_after: TimeDelta,
}

impl Situation<'_> {
    /// Whether the camera measures each track's error. Every real encoder does.
    pub fn has_errors(&self) -> bool {
        !self.cache.catalog().base_mse.is_empty()
    }

    /// Whether there is a top level and has been no middle one, as in a recording.
    fn lacks_middle_level(&self) -> bool {
        let [middle, top] = [Level::Middle, Level::Top].map(|level| Track::of(Tile(0), level));
        self.cache.end_of(middle) == 0 && self.cache.end_of(top) > 0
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

    /// With measured errors, bits go wherever they save the most. Without, only a level that the whole
    /// focus has is known to look sharp, so most of the link goes to that.
    pub fn weights(&self) -> Weights {
        let params = params();
        if self.has_errors() {
            Weights {
                focus_fill: params.measured_focus_fill,
                // Keyframes of the top level would crowd out the rest of the view. But with no level
                // between, each turn would fall from the top to the lowest.
                highest_focus: if self.lacks_middle_level() { Level::Top } else { Level::Middle },
                // Tiles out of view hold the room for turns: they are the first to give way.
                spare_fill: params.cover_fill,
                cover: params.measured_cover_worth,
                later: params.later_weight,
                held: params.measured_held_gain,
                optional: params.measured_optional_worth,
                trust_after: params.measured_trust_after,
            }
        } else {
            let is_fine = self.cache.take().layout.tile_count() >= params.fine_tiles;
            Weights {
                focus_fill: params.focus_fill,
                highest_focus: Level::Top,
                spare_fill: params.spare_fill,
                cover: if is_fine { params.fine_cover_worth } else { params.cover_worth },
                later: 0.0,
                held: 2.0,
                optional: params.optional_worth,
                trust_after: params.trust_after,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use panorelay_proto::catalog::Catalog;
    use panorelay_proto::sample;

    use super::*;
    use crate::feed::plan::Predictor;

    /// The highest level that the whole focus is assured, of real pictures that have these levels.
    fn highest_focus(levels: &[Level]) -> Level {
        let (take, view) = (sample::take(), View::default());
        let mut cache = Cache::new(take.clone());
        let base_mse = vec![0.0; take.layout.tile_count()];
        cache.set_catalog(Arc::new(Catalog { version: 9, base_mse, ..Catalog::nominal(&take) }));
        for track in take.tracks().filter(|it| it.tile().is_none_or(|it| levels.contains(&it.1))) {
            cache.insert(Arc::new(sample::unit(track, 0)));
        }
        let situation = Situation {
            now: Time(0),
            cache: &cache,
            history: &SendHistory::new(take.track_count()),
            view: &view,
            forecast: Predictor::default().forecast(Default::default()),
            bandwidth: Rate::UNLIMITED,
            is_measured: true,
            gross_gain: 1.0,
            cap: Rate::UNLIMITED,
            budget: Rate::UNLIMITED,
        };
        situation.weights().highest_focus
    }

    #[test]
    fn the_focus_is_assured_the_top_level_only_if_there_is_no_middle_one() {
        assert_eq!(highest_focus(&Level::ALL), Level::Middle);
        assert_eq!(highest_focus(&[Level::Low, Level::Top]), Level::Top);
    }
}
