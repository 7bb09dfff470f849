//! Keeps one call's viewers from taking a shard's core.
//!
//! A burst's room is counted in bytes, but its cost follows the units that it walks and sends, and a
//! camera chooses how many those are. So each viewer has an allowance of work, and each call one more
//! for all its viewers on a shard. A viewer that has used up both is sent the base alone.

use std::collections::BTreeMap;

use panorelay_proto::access::ViewerId;
use panorelay_proto::units::{Time, TimeDelta};

use super::limits::RateLimit;

/// Work is counted in steps along a chain, of which a core makes about so many in a microsecond.
const STEPS_A_MICROSECOND: f64 = 200.0;
/// The share of a core for one viewer: about ten times what a viewer of 8K takes.
const VIEWER_SHARE: f64 = 0.01;
/// What replaces it while the shard sheds tiles for lack of CPU, or is near that and has other calls.
const SCARCE_VIEWER_SHARE: f64 = 0.002;
const VIEWER_BURST: TimeDelta = TimeDelta::ms(200);
/// The share of a core for what a call's viewers take beyond their own, as when they join.
const CALL_SHARE: f64 = 0.1;
const CALL_BURST: TimeDelta = TimeDelta::ms(1000);
/// The longest that a viewer's base waits for the work of its last burst.
const MAX_PAUSE: TimeDelta = TimeDelta::ms(400);

/// One viewer's allowance.
#[derive(Clone, Copy)]
pub(super) struct ViewerWork {
    limit: RateLimit,
    /// When it may next be sent anything.
    pub resumes: Time,
}

/// One call's allowance on a shard.
pub(super) struct CallWork {
    limit: RateLimit,
    /// The allowances of viewers that have just left, which gain nothing by connecting anew.
    left: BTreeMap<ViewerId, RateLimit>,
}

impl ViewerWork {
    pub fn new(now: Time) -> Self {
        Self { limit: RateLimit::new(now, VIEWER_BURST), resumes: now }
    }
}

impl CallWork {
    pub fn new(now: Time) -> Self {
        Self { limit: RateLimit::new(now, CALL_BURST), left: BTreeMap::new() }
    }

    pub fn allows_tiles(&self, now: Time, viewer: &ViewerWork) -> bool {
        viewer.limit.free_at() <= now || self.limit.free_at() <= now
    }

    /// Counts a burst that took so many `steps`.
    pub fn charge(&mut self, now: Time, viewer: &mut ViewerWork, steps: u64, is_scarce: bool) {
        let cost = |share: f64| TimeDelta((steps as f64 / STEPS_A_MICROSECOND / share) as i64);
        let own = cost(if is_scarce { SCARCE_VIEWER_SHARE } else { VIEWER_SHARE });
        if viewer.limit.allows(now, own) {
            return;
        }
        if self.limit.free_at() <= now {
            self.limit.spend(now, cost(CALL_SHARE));
        } else if viewer.limit.free_at() <= now {
            viewer.limit.spend(now, own);
        } else {
            viewer.resumes = now + own.min(MAX_PAUSE);
        }
    }

    pub fn on_join(&mut self, id: ViewerId, viewer: &mut ViewerWork) {
        viewer.limit = self.left.get(&id).copied().unwrap_or(viewer.limit);
    }

    pub fn on_leave(&mut self, now: Time, id: ViewerId, viewer: &ViewerWork) {
        let known = self.left.get(&id).map_or(now - VIEWER_BURST, RateLimit::free_at);
        if viewer.limit.free_at() > known {
            self.left.insert(id, viewer.limit);
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.left.retain(|_, limit| !limit.is_rested(now));
    }
}
