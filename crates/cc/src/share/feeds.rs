//! How the feeds of a few viewers divide a link that has room for all their tiles.
//!
//! By the delay target alone, unequal shares take over ten seconds to meet. Meanwhile one viewer is sent
//! tiles that it does not look at, and another lacks those that it does.

use super::path::Path;
use super::{Controller, EVEN_SHARE};
use crate::params::params;

impl Controller {
    /// What becomes of one interval's `growth` of the share: a large feed gives way sooner, and a small one later.
    pub(super) fn feeds_growth(&self, growth: f64, path: &Path) -> f64 {
        if path.capacity * self.share < path.min_rate * params().modest_rate {
            if self.congestion.is_none() { growth.max(0.0) } else { growth }
        } else if self.shared_at.is_some() && self.queue >= path.jitter {
            growth - params().large_feed_decay * (self.share / EVEN_SHARE).ln().max(0.0)
        } else {
            growth
        }
    }

    /// The multiple of our share that a feed can have for its worthiest data. Large feeds give way so
    /// soon that their shares add up to less than the link.
    pub fn claim(&self) -> f64 {
        let is_large = self.share >= EVEN_SHARE && !self.is_crowded && !self.is_competing;
        if is_large { params().large_feed_claim.min(self.share.recip()) } else { 1.0 }
    }
}
