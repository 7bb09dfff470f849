//! What a viewer's link has to spare beside the base. Voices come first in that, and then tiles.
//!
//! Voices do not go by the feed's share of its link. A feed that sends little cannot know that share: it
//! grows while the link is calm, and collapses once every listener there has been sent more.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::Feed;
use super::flow::Flow;
use super::recovery::params;

/// Signals of up to this share of the base's bitrate are hardly in its way, and go on any link.
const SLIGHT_SHARE: f64 = 0.25;
/// Signals that are not bundled take at most this share of the feed's rate, as eight listeners may have one link.
const UNBUNDLED_SHARE: f64 = 0.12;
/// On under this multiple of the base, bundles are a large part of what a late base lacks.
const BRIMFUL: f64 = 5.0;
/// On such a link they pause while packets meet this much queue.
const LONG_QUEUE: TimeDelta = TimeDelta::ms(100);
/// A viewer is told that its link is crowded once that has lasted this long.
const CROWDED_AFTER: TimeDelta = TimeDelta::ms(500);
/// Voices stay in bundles for this long after their link was last crowded.
const CROWDED_MEMORY: TimeDelta = TimeDelta::ms(10_000);

impl Feed {
    /// Notes the bitrate of all the call's voices and pointers, whether or not they fit.
    pub fn expect_signals(&mut self, bitrate: Rate) {
        self.signals = bitrate;
    }

    /// What the link has for signals that go in a packet each.
    pub fn spare_rate(&self, now: Time) -> Rate {
        let Some(flow) = &self.flow else { return Rate::UNLIMITED };
        let rate = if was_crowded(flow, now) { Rate::ZERO } else { self.sender.rate() };
        (rate * UNBUNDLED_SHARE).max(flow.base_rate * SLIGHT_SHARE).min(self.spare_for_bundles(now))
    }

    /// What the link has for voices in bundles: all beyond the room that the base needs to catch up,
    /// except while they would hold it up.
    pub fn spare_for_bundles(&self, now: Time) -> Rate {
        let Some(flow) = &self.flow else { return Rate::UNLIMITED };
        let (sender, slight) = (&self.sender, flow.base_rate * SLIGHT_SHARE);
        let is_brimful = was_crowded(flow, now) || sender.share_rate() < flow.base_rate * BRIMFUL;
        if is_brimful && sender.last_queue() > LONG_QUEUE && self.signals > slight {
            Rate::ZERO
        } else if sender.is_measured() {
            (sender.capacity() - flow.base_rate * params().min_rate).max(slight)
        } else {
            Rate::UNLIMITED
        }
    }

    /// How many packets were confirmed or given up since the last call, and how many of those were lost.
    pub fn take_packet_counts(&mut self) -> (u32, u32) {
        self.sender.take_packet_counts()
    }

    /// Whether others use most of the link, and leave this viewer only a few times the base.
    pub fn is_crowded(&self, now: Time) -> bool {
        let since = self.flow.as_ref().and_then(|flow| flow.crowded_since);
        since.is_some_and(|since| now - since > CROWDED_AFTER)
    }

    /// Notes how much room the link has now, and returns the rate that signals leave to the units.
    pub(super) fn review_room(&self, now: Time, flow: &mut Flow) -> Rate {
        let link = self.sender.share_rate();
        let is_policed = self.sender.is_limited() && link < flow.base_rate * params().policed_rate;
        let is_crowded = is_policed || self.sender.is_crowded();
        flow.crowded_since = is_crowded.then(|| flow.crowded_since.unwrap_or(now));
        flow.crowded_at = is_crowded.then_some(now).or(flow.crowded_at);
        if is_crowded && self.signals > Rate::ZERO {
            return (link - self.signals).max(flow.base_rate);
        }
        Rate::UNLIMITED
    }
}

fn was_crowded(flow: &Flow, now: Time) -> bool {
    flow.crowded_at.is_some_and(|at| now - at < CROWDED_MEMORY)
}
