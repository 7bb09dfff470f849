//! What a viewer's link has to spare beside the base. Voices come first in that, and then tiles.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::flow::Flow;
use super::recovery::params;
use super::{Feed, JOINING};

/// Signals of up to this share of the base's bitrate are hardly in its way. They go on for so long
/// after the link last seemed to have room for them, since jitter makes its estimate waver.
const SLIGHT_SHARE: f64 = 0.25;
const SLIGHT_HOLD: TimeDelta = TimeDelta::ms(5000);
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
        let link = match flow.seen_rate {
            _ if self.sender.is_measured() => self.sender.share_rate(),
            Rate::ZERO if is_joining && self.first_shown.is_none() => return Rate::ZERO,
            Rate::ZERO => return Rate::UNLIMITED,
            seen => seen,
        };
        let spare = link - flow.base_room * if is_joining { 2.0 } else { 1.0 };
        if now < flow.roomy_until { spare.max(flow.base_rate * SLIGHT_SHARE) } else { spare }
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
