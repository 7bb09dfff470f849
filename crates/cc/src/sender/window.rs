//! The congestion window: how much may be sent now, and when more may.
//!
//! The sender replays its packets in flight through a link of its own rate, and has room for a
//! burst when no more of that modelled queue is left than jitter may hide. This amounts to a
//! congestion window of one bandwidth-delay product and one burst.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::{PAYLOAD_SHARE, Sender};
use crate::params::params;

/// A burst has at least two packets, since one alone says nothing about the link's capacity.
const MIN_BURST_BYTES: usize = 2500;
/// However fast the link, a burst is no larger, so that it fits the receiver's socket buffer.
const MAX_BURST_BYTES: usize = 256 << 10;
/// A burst must last for the enforced gap between bursts and this wait for the next feedback.
const FEEDBACK_WAIT: TimeDelta = TimeDelta::ms(12);
/// No burst is sent until this share of the burst length is free.
const MIN_FREE_SHARE: f64 = 0.25;

impl<T: Clone> Sender<T> {
    /// How many bytes of units may be sent now.
    pub fn room(&self, now: Time) -> usize {
        if now < self.held_until {
            return 0;
        }
        self.room_after(now, self.drained_at(), self.payload_rate())
    }

    /// How many bytes of essential data may be sent now: the little that a viewer cannot do without.
    pub fn essential_room(&self, now: Time) -> usize {
        if !self.essentials_may_overtake() {
            return self.room(now);
        }
        let drained_at = self.busy_until - self.controller.tolerated_queue().max(TimeDelta::ZERO);
        self.room_after(now, drained_at, self.link_rate() * PAYLOAD_SHARE)
    }

    /// Whether essential data may go faster than [`Self::rate`].
    fn essentials_may_overtake(&self) -> bool {
        self.is_borrowing() || (self.controller.is_starting(self.capacity()) && !self.is_limited())
    }

    /// Whether it is a feed, which can hold back all else for its essential data.
    pub(super) fn has_essentials(&self) -> bool {
        self.heeds_overload && self.min_rate > Rate::ZERO
    }

    fn is_borrowing(&self) -> bool {
        self.link_rate() > self.share_rate()
    }

    fn room_after(&self, now: Time, drained_at: Time, rate: Rate) -> usize {
        let length = self.burst_length();
        let free = length - (drained_at - now).max(TimeDelta::ZERO);
        if self.is_stalled(now)
            || free < (length * MIN_FREE_SHARE - self.burst_gap).max(TimeDelta::ZERO)
        {
            return 0;
        }
        // On a thin link the least burst is longer than a burst should be, and must not queue behind another.
        let is_thin = self.has_essentials() && rate.bytes_in(length) < MIN_BURST_BYTES;
        if is_thin && drained_at - now > params().jitter + self.burst_gap {
            return 0;
        }
        // Two packets from each of many senders are more than a shallow buffer holds.
        let is_shallow = self.is_crowded() && self.controller.has_overflowed(now);
        // With a gap most bursts have two packets anyway, and one that is rounded up lengthens a long queue.
        let is_spaced = self.burst_gap > TimeDelta::ZERO && rate.bytes_in(length) > MIN_BURST_BYTES;
        let least = if is_shallow || is_spaced { MIN_BURST_BYTES / 2 } else { MIN_BURST_BYTES };
        rate.bytes_in(free).max(least)
    }

    /// When to come back for more [`Self::room`], having used all there was.
    pub fn refill_at(&self, now: Time) -> Time {
        if self.is_stalled(now) {
            return Time::NEVER;
        }
        let earliest = self.held_until.max(now + TimeDelta(250));
        (self.drained_at() - params().jitter.min(self.burst_length() * 0.5)).max(earliest)
    }

    /// When to come back for more [`Self::essential_room`], having used all there was.
    pub fn essential_refill_at(&self, now: Time) -> Time {
        let refill_at = self.refill_at(now);
        if self.essentials_may_overtake() && !self.is_stalled(now) {
            return refill_at.min((self.busy_until - params().jitter).max(now + params().jitter));
        }
        refill_at
    }

    /// When the queue will be down to what the controller tolerates.
    fn drained_at(&self) -> Time {
        let tolerated = self.controller.tolerated_queue();
        let drained = self.busy_until - tolerated;
        if self.is_paced() { drained.max(self.paced_until) } else { drained }
    }

    /// Whether the queue says nothing about our own rate, so that a pacer must keep to it.
    pub(super) fn is_paced(&self) -> bool {
        self.controller.is_competing()
            || self.controller.is_starting(self.capacity())
            || self.is_limited()
            || self.is_borrowing()
    }

    /// Whether a policer or a small receive queue is what limits our rate.
    pub fn is_limited(&self) -> bool {
        self.rate_limit <= self.share_rate()
    }

    pub(super) fn burst_length(&self) -> TimeDelta {
        let length = params().max_burst + self.link.jitter() * 0.25;
        let length =
            self.link.buffer.map_or(length, |it| length.min(it * 0.9)).max(params().min_burst);
        let length = length * ((self.burst_gap + FEEDBACK_WAIT) / params().max_burst).max(1.0);
        // Flows that share a policer get its tokens by turns, and a long burst can keep falling just after another's.
        let length = if self.is_limited() {
            length.min(self.burst_gap + params().min_burst)
        } else {
            length
        };
        // Half of a small queue, so that a receiver which reads two bursts at once loses none.
        let max_bytes =
            self.link.receive_queue.capacity_bytes().map_or(MAX_BURST_BYTES, |it| it / 2);
        length.min(self.rate().time_for(max_bytes))
    }
}
