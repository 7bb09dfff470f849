//! Which tracks a viewer may soon want, so that its camera need not encode the others.
//!
//! That follows from its link and its device, and never from where it looks: a camera cannot start a track
//! in the time that a head takes to turn. See journal/encoding-on-demand.md.

use std::cell::LazyCell;

use panorelay_proto::cache::Cache;
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::unit::{Level, Track, Tracks};
use panorelay_proto::units::Rate;

use super::Feed;
use super::plan::offers::{has_stopped, is_too_fine};

impl Feed {
    /// Prefetches what [`Self::demand`] reads.
    pub fn prefetch_demand(&self) {
        self.flow.as_deref().into_iter().for_each(prefetch);
    }

    /// Prefetches what [`Self::watched`] reads beyond that.
    pub fn prefetch_watched(&self) {
        self.flow.iter().for_each(|flow| prefetch(&flow.plan.requests[..]));
    }

    /// Adds the tracks above the low level that it may want, whether or not they are being sent. `cap` is
    /// its share of the relay's egress.
    ///
    /// A view is about a sixth of the sphere, and the top level has six to nine times the low one's bitrate.
    /// So the top level is of use once a link could carry the whole low level. One that could carry the
    /// whole top level has no use for the middle.
    pub fn add_wanted(&self, cache: &Cache, cap: Rate, wanted: &mut Tracks) {
        let limits = self.predictor.view().limits;
        let rate = self.sender.rate().min(cap).min(self.budget.rate());
        if limits.tiles() == 0 || limits.highest_level() == Level::Low {
            return;
        }
        let carries = LazyCell::new(|| {
            let bitrate = |level| cache.catalog().level(level).map(|info| info.bitrate).sum();
            [Level::Low, Level::Top].map(|level| rate >= bitrate(level))
        });
        for tile in cache.take().layout.tiles() {
            let [low, middle, top] = Level::ALL.map(|level| Track::of(tile, level));
            if wanted.contains(middle) && wanted.contains(top)
                || is_too_fine(middle, low, cache, limits)
            {
                continue;
            }
            let [carries_low, carries_top] = *carries;
            let wants_top = carries_low
                && limits.highest_level() == Level::Top
                && !is_too_fine(top, middle, cache, limits);
            if wants_top {
                wanted.insert(top);
            }
            let gets_top =
                wants_top && cache.catalog().is_sent(top) && !has_stopped(top, low, cache);
            if !(gets_top && carries_top) {
                wanted.insert(middle);
            }
        }
    }
}
