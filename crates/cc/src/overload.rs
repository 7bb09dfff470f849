//! Notices that a link which is shared has been overloaded, and measures our true share of it.
//!
//! On a link with room every sender's share is 1. When that link falls, or its buffer is shallow,
//! the controller's intervals would take a second to divide it, and essential data would be lost
//! meanwhile. But a long queue serves each sender at its true share, so that can be taken at once.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::params::params;

/// What one packet met at the bottleneck.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Passage {
    pub sent: Time,
    pub bytes: usize,
    pub queue: TimeDelta,
    /// The time in which it was the first of ours that was waiting or being served.
    pub occupied: TimeDelta,
    /// The time that the link needed to serve it.
    pub service: TimeDelta,
}

/// A time in which the queue is so long that only essential data should go.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Overload {
    /// Our share when it began.
    pub share_before: f64,
    began: Time,
    /// It is over once the queue is shorter than this.
    ends_below: TimeDelta,
    shortest_queue: TimeDelta,
    /// Whether the queue has grown by others' packets, and whether it has overflowed. Until either,
    /// it may be a longer route.
    has_grown: bool,
    has_overflowed: bool,
    /// What the bottleneck has passed of ours, and in what time.
    bytes: usize,
    occupied: TimeDelta,
}

impl Overload {
    /// An overload that begins with the packet `sent` then, which met this `queue`.
    pub fn new(sent: Time, queue: TimeDelta, share_before: f64) -> Self {
        Self {
            share_before,
            began: sent,
            ends_below: queue.min(params().overload_queue) * 0.5,
            shortest_queue: queue,
            has_grown: false,
            has_overflowed: false,
            bytes: 0,
            occupied: TimeDelta::ZERO,
        }
    }

    pub fn on_lost(&mut self) {
        self.has_overflowed = true;
    }

    /// Whether this packet shows that it is over. A queue that outlasts it is not of our making.
    pub fn ends_with(&self, packet: Passage) -> bool {
        let age = packet.sent - self.began;
        let is_repairing = self.has_overflowed && age < params().min_overload;
        (packet.queue < self.ends_below && !is_repairing) || age > params().max_overload
    }

    /// Takes in a packet, and returns the rate at which ours are getting through, once that is known.
    pub fn on_delivered(&mut self, packet: Passage) -> Option<Rate> {
        let behind_others =
            (packet.occupied - packet.service).min(packet.queue - self.shortest_queue);
        self.has_grown |= behind_others > params().target_delay;
        self.shortest_queue = self.shortest_queue.min(packet.queue);
        self.bytes += packet.bytes;
        self.occupied += packet.occupied;
        let is_known = (self.has_grown || self.has_overflowed)
            && self.occupied >= params().overload_queue * 0.5;
        is_known.then(|| Rate::of(self.bytes, self.occupied))
    }
}
