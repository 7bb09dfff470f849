//! Keeps long chains of large pictures away from a viewer whose decoder is busy with a turn.
//!
//! Entering a track means decoding its whole chain, several times the work of one frame. A device that
//! just keeps up with a level at rest would spend each turn on chains, and show the base meanwhile. So
//! it enters tiles at a level that it decodes quickly, and they are raised one by one afterwards.

use panorelay_proto::unit::Level;
use panorelay_proto::units::{Time, TimeDelta};

use super::knapsack::Item;
use super::params::params;

/// A track is quick to enter if it takes at most this share of the viewer's pixel rate.
const QUICK_SHARE: f32 = 0.125;
/// A slow track is entered only this long after the view has stopped, or after the last was entered.
const PAUSE: TimeDelta = TimeDelta::ms(250);

/// Spaces out the slow entries of one viewer.
#[derive(Debug)]
pub struct EntryLimiter {
    /// When the viewer's decoder was last given a turn or a slow entry.
    busy_at: Time,
}

impl EntryLimiter {
    pub fn new(now: Time) -> Self {
        Self { busy_at: now - PAUSE }
    }

    /// Lowers the tiles that would enter a slow track too soon. A `pixel_limit` of 0 is none.
    pub fn apply(&mut self, now: Time, items: &mut [Item], pixel_limit: u32, is_resting: bool) {
        if pixel_limit == 0 {
            return;
        }
        if !is_resting {
            self.busy_at = now;
        }
        let allowed = |item: &Item| {
            // A tile out of view is not being decoded, whatever level it is sent at.
            let decoding = if is_visible(item) { item.held } else { None };
            quick_level(item, pixel_limit).max(decoding)
        };
        let mut raised = None;
        if now - self.busy_at >= PAUSE {
            let waiting = items.iter().filter(|it| is_visible(it) && it.level > allowed(it));
            let largest =
                waiting.max_by(|a, b| a.attention.share[0].total_cmp(&b.attention.share[0]));
            raised = largest.map(|item| item.attention.tile);
        }
        for item in items {
            if Some(item.attention.tile) == raised {
                self.busy_at = now;
            } else {
                item.level = item.level.min(allowed(item));
            }
        }
    }
}

fn is_visible(item: &Item) -> bool {
    item.attention.seen[0] >= params().least_seen
}

/// The highest level of a tile that is quick to enter, or else its lowest.
fn quick_level(item: &Item, pixel_limit: u32) -> Option<Level> {
    let mut quick = None;
    for level in Level::ALL {
        if let Some(offer) = item.offers.levels[level.index()]
            && (quick.is_none() || offer.pixel_rate <= pixel_limit as f32 * QUICK_SHARE)
        {
            quick = Some(level);
        }
    }
    quick
}
