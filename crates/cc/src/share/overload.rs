//! One overload of a link: when it ends, and what share of the link it leaves us.

use panorelay_proto::units::{Time, TimeDelta};

use super::path::Path;
use crate::link::Passage;
use crate::params::params;

/// Packets that fill this share of the link's time have it to themselves.
const SOLE_USE: f64 = 0.8;

/// A time in which the queue is so long that only essential data should go.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Overload {
    /// Our share when it began.
    pub share_before: f64,
    began: Time,
    /// It is over once the queue is shorter than this.
    ends_below: TimeDelta,
    /// Whether it lasts for a while however short the queue.
    pub is_held: bool,
    /// Whether drops or a long queue have shown that it is more than a precaution.
    pub is_proven: bool,
    /// Whether drops showed it to a sender that was competing.
    pub is_flood: bool,
    /// The least that it cuts the share to. Once we hold back, little passes because little is sent.
    pub least_share: Option<f64>,
    /// About when it first cut the share.
    pub cut_at: Option<Time>,
    /// The time in which our packets were at the bottleneck, and the part of it in which they were served.
    occupied: TimeDelta,
    served: TimeDelta,
}

impl Overload {
    /// One that a packet shows, which was sent when it `began` and met this `queue`.
    pub fn new(began: Time, queue: TimeDelta, share_before: f64) -> Self {
        let ends_below = queue.max(params().overload_loss_queue).min(params().overload_queue) * 0.5;
        Self { share_before, began, ends_below, ..Self::default() }
    }

    /// Whether this packet shows that it is over. A queue that outlasts it is not of our making.
    pub fn ends_with(&self, packet: &Passage, path: &Path) -> bool {
        let age = packet.sent - self.began;
        let is_held = self.is_held && age < params().min_overload;
        let is_relieved = packet.queue < self.ends_below || !path.can_be_overloaded();
        (is_relieved && !is_held) || age > params().max_overload
    }

    /// Takes in a packet, and returns the share of the link that ours are getting, once that is known.
    pub fn passed_share(&mut self, packet: &Passage) -> Option<f64> {
        self.occupied += packet.occupied;
        self.served += packet.service;
        self.is_proven |= packet.queue >= params().overload_queue;
        let is_known = self.is_proven && self.occupied >= params().overload_queue * 0.5;
        is_known.then(|| self.served / self.occupied)
    }
}

/// Tests whether an overload that has ended was one, as the Eifel algorithm (RFC 3522) does for a timeout.
///
/// The packets that left before the share was cut show what the link carries at the old rate. If they have
/// it to themselves, the queue was only left over, as from the relay that a viewer has just come from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hindsight {
    /// The overload.
    pub overload: Overload,
    /// When the first packet without its queue arrived, and the link's time on ours since then.
    began: Time,
    served: TimeDelta,
}

impl Hindsight {
    /// Begins with the `packet` that has ended an overload.
    pub fn new(overload: Overload, packet: &Passage) -> Self {
        Self { overload, began: packet.sent + packet.delay, served: TimeDelta::ZERO }
    }

    /// Takes in a packet. Returns whether the overload was spurious, once that is known.
    pub fn verdict(&mut self, packet: &Passage) -> Option<bool> {
        let Overload { cut_at, ends_below, .. } = self.overload;
        if Some(packet.sent) >= cut_at || packet.queue >= ends_below {
            return Some(false);
        }
        self.served += packet.service;
        let span = packet.sent + packet.delay - self.began;
        let is_known = self.served >= params().overload_queue * 0.5;
        is_known.then(|| self.served > span * SOLE_USE)
    }
}
