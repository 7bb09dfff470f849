//! What our packets met at the bottleneck in one control interval.

use panorelay_proto::units::{Time, TimeDelta};

use crate::link::Passage;

/// A queue counts in full once this share of our packets' time at the bottleneck went to others.
const FOREIGN_SHARE: f64 = 0.1;
/// The mean queue counts for at most this many times the minimum, which jitter does not raise.
pub(super) const MEAN_OVER_MIN: f64 = 3.0;

/// The packets that were sent in one control interval and arrived.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Interval {
    pub began: Time,
    /// The base delay when it began.
    pub base_delay: TimeDelta,
    pub min_queue: TimeDelta,
    pub max_delay: TimeDelta,
    queue_sum: TimeDelta,
    packets: u32,
    /// The time in which one of them was waiting or being served.
    occupied: TimeDelta,
    /// The time that the link needed to serve them.
    pub served: TimeDelta,
}

impl Interval {
    /// One that begins with this packet, which has yet to be added.
    pub fn new(first: &Passage, base_delay: TimeDelta) -> Self {
        let (began, min_queue, max_delay) = (first.sent, first.queue, first.delay);
        Self { began, base_delay, min_queue, max_delay, ..Self::default() }
    }

    pub fn add(&mut self, packet: &Passage) {
        self.min_queue = self.min_queue.min(packet.queue);
        self.max_delay = self.max_delay.max(packet.delay);
        self.queue_sum += packet.queue;
        self.packets += 1;
        self.occupied += packet.occupied;
        self.served += packet.service;
    }

    /// The standing queue, as far as it is not our own. Ours is the congestion window's concern.
    ///
    /// All flows see the same mean, while the largest sees the lowest minimum. But the mean may hold some
    /// jitter, so beyond what the minimum vouches for, only the share `trust` of it counts.
    pub fn foreign_queue(&self, trust: f64) -> TimeDelta {
        let foreign = 1.0 - self.served / self.occupied.max(TimeDelta(1));
        let mean = self.queue_sum * f64::from(self.packets).recip();
        let queue = mean.min(self.min_queue * MEAN_OVER_MIN + mean * trust);
        queue * (foreign / FOREIGN_SHARE).clamp(0.0, 1.0)
    }
}
