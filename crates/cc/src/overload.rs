//! Notices that a link which is shared has been overloaded, and measures our true share of it.
//!
//! On a link with room every sender's share is 1. When that link falls, or its buffer is shallow,
//! the controller's intervals would take a second to divide it, and essential data would be lost
//! meanwhile. But a long queue serves each sender at its true share, so that can be taken at once.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::params::params;
use crate::random_loss::RandomLoss;

/// A flood has lost this many packets beyond its ratio. On a thin link one or two are a high ratio.
const FLOOD_PACKETS: f64 = 3.0;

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

/// What an overload is judged by, beside the packets.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Standing {
    pub share: f64,
    /// Whether our share is small, and only a few times what essential data needs.
    pub is_crowded: bool,
    pub is_competing: bool,
}

/// Says when an overload begins and ends.
#[derive(Debug, Default)]
pub(crate) struct OverloadDetector {
    pub current: Option<Overload>,
    /// The queue that the last packet met. None for a sender that heeds no overload.
    last_queue: Option<TimeDelta>,
    /// The packets of the last few intervals that were lost, and that arrived.
    recent_lost: f64,
    recent_arrived: f64,
    pub random_loss: RandomLoss,
    has_made_way: bool,
}

impl OverloadDetector {
    /// Lets the packets so far count for less, by this factor.
    pub fn fade(&mut self, kept: f64) {
        self.recent_lost *= kept;
        self.recent_arrived *= kept;
    }

    /// Stops all but essential data for a moment, once, if this packet has waited for others'.
    ///
    /// A newcomer takes a queue that it meets for the path's length. It would keep that queue up with
    /// its own data while all who know better yield, so it lets the queue drain first.
    pub fn make_way(&mut self, packet: Passage, share: f64) {
        // The first packet may have waited behind ones of our own that were not counted.
        let most = if self.last_queue.is_some() { packet.queue } else { TimeDelta::ZERO };
        let behind_others = (packet.occupied - packet.service).min(most);
        if behind_others > params().newcomer_wait
            && !std::mem::replace(&mut self.has_made_way, true)
        {
            let is_first = self.current.is_none();
            let overload = self.begin(packet.sent, packet.queue, share);
            (overload.is_held, overload.may_be_jitter) = (true, is_first);
        }
    }

    /// Takes in a packet. Returns whether it shows that a flood has drained once we held back, which
    /// a download's queue would not have done.
    pub fn on_delivered(&mut self, packet: Passage, standing: Standing) -> bool {
        let before = self.last_queue.replace(packet.queue).unwrap_or_default();
        self.random_loss.on_delivered(before.max(packet.queue) < params().overload_loss_queue);
        self.recent_arrived += 1.0;
        let ended = self
            .current
            .take_if(|it| (standing.is_competing && !it.is_flood) || it.ends_with(packet));
        let limit =
            if standing.is_crowded { params().crowded_queue } else { params().overload_queue };
        if packet.queue >= limit && !standing.is_competing {
            self.begin(packet.sent, packet.queue, standing.share);
        }
        ended.is_some_and(|it| it.is_flood) && packet.queue < params().overload_queue * 0.5
    }

    /// Takes in the loss of a packet that was `sent` then.
    pub fn on_lost(&mut self, sent: Time, standing: Standing) {
        let Some(queue) = self.last_queue else { return };
        self.recent_lost += 1.0;
        self.random_loss.on_lost();
        // On a crowded link we may never have seen the queue empty, nor a loss that was truly random.
        let usual = if standing.is_crowded { 0.0 } else { self.random_loss.allowance() };
        let is_heavy = self.recent_lost > self.recent_arrived * (params().overload_loss + usual);
        let is_flood = self.is_flooded(usual);
        let is_queued = standing.is_crowded || queue > params().overload_loss_queue;
        let is_overload = match standing.is_competing {
            true => is_flood && standing.is_crowded,
            false => is_heavy && is_queued,
        };
        if is_overload {
            self.begin(sent, queue, standing.share).is_flood |= standing.is_competing;
        }
        if let Some(overload) = self.current.as_mut().filter(|_| is_heavy) {
            (overload.has_overflowed, overload.is_held) = (true, true);
        }
    }

    /// Whether recent losses are a flood, on a link that loses this `usual` ratio at random.
    pub fn is_flooded(&self, usual: f64) -> bool {
        self.recent_lost > FLOOD_PACKETS + self.recent_arrived * (params().flood_loss + usual)
    }

    fn begin(&mut self, sent: Time, queue: TimeDelta, share: f64) -> &mut Overload {
        self.current.get_or_insert(Overload::new(
            sent,
            queue.max(params().overload_loss_queue),
            share,
        ))
    }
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
    /// Whether it lasts for a while however short the queue.
    is_held: bool,
    /// Whether only a newcomer's short wait has shown it so far.
    may_be_jitter: bool,
    /// Whether heavy loss showed it to a sender that was competing.
    is_flood: bool,
    /// What the bottleneck has passed of ours, and in what time.
    bytes: usize,
    occupied: TimeDelta,
}

impl Overload {
    /// An overload that begins with the packet `sent` then, which met this `queue`.
    fn new(sent: Time, queue: TimeDelta, share_before: f64) -> Self {
        Self {
            share_before,
            began: sent,
            ends_below: queue.min(params().overload_queue) * 0.5,
            shortest_queue: queue,
            has_grown: false,
            has_overflowed: false,
            is_held: false,
            may_be_jitter: false,
            is_flood: false,
            bytes: 0,
            occupied: TimeDelta::ZERO,
        }
    }

    /// Whether this packet shows that it is over. A queue that outlasts it is not of our making.
    fn ends_with(&self, packet: Passage) -> bool {
        let age = packet.sent - self.began;
        let is_held = self.is_held && age < params().min_overload;
        (packet.queue < self.ends_below && !is_held) || age > params().max_overload
    }

    /// Takes in a packet, and returns the rate at which ours are getting through, once that is known.
    pub fn on_delivered(&mut self, packet: Passage) -> Option<Rate> {
        let behind_others =
            (packet.occupied - packet.service).min(packet.queue - self.shortest_queue);
        self.has_grown |= behind_others > params().target_delay;
        self.shortest_queue = self.shortest_queue.min(packet.queue);
        self.bytes += packet.bytes;
        self.occupied += packet.occupied;
        self.may_be_jitter &= packet.queue < params().newcomer_queue;
        let is_known = ((self.has_grown && !self.may_be_jitter) || self.has_overflowed)
            && self.occupied >= params().overload_queue * 0.5;
        is_known.then(|| Rate::of(self.bytes, self.occupied))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a newcomer cuts its share if every second packet is held up for so long.
    fn cuts_share(wait_ms: i64) -> bool {
        let standing = Standing { share: 1.0, is_crowded: false, is_competing: false };
        let (mut detector, service) = (OverloadDetector::default(), TimeDelta::ms(1));
        (0..20).any(|index| {
            let queue = TimeDelta::ms(wait_ms * (index % 2));
            let (sent, occupied) = (Time(index * 10_000), queue + service);
            let packet = Passage { sent, bytes: 1400, queue, occupied, service };
            detector.make_way(packet, 1.0);
            detector.on_delivered(packet, standing);
            detector.current.as_mut().and_then(|it| it.on_delivered(packet)).is_some()
        })
    }

    #[test]
    fn a_newcomer_cuts_its_share_for_a_queue_and_not_for_jitter() {
        assert_eq!([15, 45].map(cuts_share), [false, true]);
    }
}
