//! What a viewer's link has to spare beside the base. Voices come first in that, and then tiles.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::flow::Flow;
use super::recovery::params;
use super::{Feed, JOINING};

/// Signals of up to this share of the base's bitrate are hardly in its way. They go on for so long
/// after the link last seemed to have room for them, since jitter makes its estimate waver.
const SLIGHT_SHARE: f64 = 0.25;
const SLIGHT_HOLD: TimeDelta = TimeDelta::ms(5000);
/// On under this multiple of the base's room, bundles are a large part of what a late base lacks.
const BRIMFUL: f64 = 2.5;
/// A viewer is told that its link is crowded once that has lasted this long.
const CROWDED_AFTER: TimeDelta = TimeDelta::ms(500);

impl Feed {
    /// Notes the bitrate of all the call's voices and pointers, whether or not they fit.
    pub fn expect_signals(&mut self, bitrate: Rate) {
        self.signals = bitrate;
    }

    /// What the link carries beyond the base and the room that it needs to catch up. A newcomer's
    /// base has a whole chain to make up for, and goes first until its link has been measured.
    pub fn spare_rate(&self, now: Time) -> Rate {
        let Some(flow) = &self.flow else { return Rate::UNLIMITED };
        let is_joining = self.first_shown.is_none_or(|at| now - at < JOINING)
            && now - flow.began < JOINING * 2.0;
        // The first samples move the estimate long before it counts as measured.
        let is_thin = self.sender.capacity() < flow.base_room * 2.0;
        let link = match flow.seen_rate {
            _ if self.sender.is_measured() => self.sender.share_rate(),
            Rate::ZERO if is_joining && self.first_shown.is_none() => return Rate::ZERO,
            Rate::ZERO if is_joining && is_thin => self.sender.share_rate(),
            Rate::ZERO => return Rate::UNLIMITED,
            seen => seen.max(self.sender.share_rate()),
        };
        let spare = link - flow.base_room * if is_joining { 2.0 } else { 1.0 };
        // A lossy or a busy relay makes a viewer see far too little, and a thin base is slow to show that.
        let is_misled = !self.sender.is_measured() && (flow.seen_rate < flow.base_room || !is_thin);
        if now < flow.roomy_until || is_misled {
            spare.max(flow.base_rate * SLIGHT_SHARE)
        } else {
            spare
        }
    }

    /// What the link has for voices in bundles, if it has this [`Self::spare_rate`].
    ///
    /// The sender takes the queue that voices add for another flow's and lowers its share, which
    /// counts them twice. So a link that is too thin for two viewers goes by its capacity. Bundles
    /// fill a thin link to the brim, and therefore stop while the base is late.
    pub fn spare_for_bundles(&self, now: Time, spare: Rate) -> Rate {
        let Some(flow) = &self.flow else { return spare };
        let (sender, capacity) = (&self.sender, self.sender.capacity());
        let has_joined = self.first_shown.is_some_and(|at| now - at >= JOINING);
        let is_free = sender.is_measured() && !sender.is_limited() && !sender.is_overloaded();
        if flow.is_late && capacity < flow.base_room * BRIMFUL {
            Rate::ZERO
        } else if has_joined && is_free && capacity < flow.base_room * 2.0 {
            spare.max(capacity - flow.base_room)
        } else {
            spare
        }
    }

    /// Whether others use most of the link, and leave this viewer only a few times the base.
    pub fn is_crowded(&self, now: Time) -> bool {
        let since = self.flow.as_ref().and_then(|flow| flow.crowded_since);
        since.is_some_and(|since| now - since > CROWDED_AFTER)
    }

    /// Notes how much room the link has now, and returns the rate that signals leave to the units.
    pub(super) fn review_room(&self, now: Time, flow: &mut Flow) -> Rate {
        let link = self.sender.share_rate();
        if self.sender.is_measured() && link >= flow.base_room + flow.base_rate * SLIGHT_SHARE {
            flow.roomy_until = now + SLIGHT_HOLD;
        }
        let is_policed = self.sender.is_limited() && link < flow.base_rate * params().policed_rate;
        let is_crowded = is_policed || self.sender.is_crowded();
        flow.crowded_since = is_crowded.then(|| flow.crowded_since.unwrap_or(now));
        if flow.crowded_since.is_some() && self.signals > Rate::ZERO {
            return (link - self.signals).max(flow.base_rate);
        }
        Rate::UNLIMITED
    }
}
