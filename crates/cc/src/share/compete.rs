//! Holds a share beside a loss-based flow such as TCP, which fills the queue however far we back off.
//!
//! The controller then *competes*, as Copa does: it ignores delay and does AIMD on loss.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::path::Path;
use super::{CALM_INTERVALS, Controller, USED_WEIGHT};
use crate::MTU_BYTES;
use crate::params::params;

/// A queue that has overflowed, and that so many drains have not emptied, is a loss-based flow's.
const FAILED_DRAINS: u32 = 2;
/// Senders with less than this share are so many that their drains may fail without such a flow.
const DRAINING_SHARE: f64 = 0.3;
/// A share is usual after this many intervals without a lasting queue.
const SETTLING_INTERVALS: usize = 30;
/// The part of its usual share that a sender on a crowded link competes for.
const CROWDED_COMPETING: f64 = 0.7;

impl Controller {
    /// Begins to compete if the queue has proved to be a loss-based flow's, and says whether it has.
    pub(super) fn begins_to_compete(&mut self, now: Time, path: &Path) -> bool {
        if let Some(congestion) = self.congestion {
            let is_wary = path.min_rate > Rate::ZERO && now > self.sole_until;
            let patience = match is_wary {
                true => params().essential_compete_after,
                false => params().compete_after,
            };
            let is_lasting = now - congestion.began > patience + path.rtt * 4.0;
            if is_lasting && self.suspects_loss_based_flow(now) && !self.is_draining(path) {
                self.is_competing = true;
                // It takes back only what it was using. On a link with room, every sender's share is 1.
                let before = congestion.share_before.min(self.used_share.max(self.share));
                let share = if congestion.was_calm { before } else { self.share };
                // What it gave up in overloads has gone to a flow that will not give it back.
                let share = share.max(self.share * std::mem::replace(&mut self.yielded, 1.0));
                self.share = share.min(self.competing_limit(path));
                return true;
            }
        }
        // Senders like this one empty the queue when they drain. In a shallow buffer a download
        // may keep it near the target, and take the link from them bit by bit.
        let is_undrainable = self.queued_intervals > params().drain_every * FAILED_DRAINS;
        let is_large = self.share >= DRAINING_SHARE || now < self.sole_until;
        if is_undrainable && is_large && now < self.overflow_until {
            (self.is_competing, self.share) = (true, self.share.min(params().compete_share));
            return true;
        }
        false
    }

    /// Whether the queue is longer than senders like this one keep it, or has lately overflowed.
    fn suspects_loss_based_flow(&self, now: Time) -> bool {
        // Senders like this one keep a crowded link's queue at half the length.
        let longest = params().compete_queue * if self.is_crowded { 0.5 } else { 1.0 };
        self.recent_queues.iter().all(|&queue| queue > longest) || now < self.overflow_until
    }

    fn is_draining(&self, path: &Path) -> bool {
        let [newest, .., oldest] = self.recent_queues;
        newest < oldest - params().jitter - path.wander * 0.5
    }

    /// Behind a download the queue seems empty now and then too, but not for long.
    pub(super) fn learn_usual_share(&mut self, now: Time) {
        let is_sole = self.settled_intervals > SETTLING_INTERVALS && self.used_share > 0.5;
        if is_sole || (self.is_competing && now < self.sole_until) {
            self.sole_until = now + params().compete_memory;
        }
        let congested = self.congestion.map_or(0, |it| it.intervals);
        if self.is_competing || congested > SETTLING_INTERVALS / 3 {
            self.settled_intervals = 0;
        } else if congested == 0 && !self.is_overloaded() {
            self.settled_intervals += 1;
            if self.settled_intervals > SETTLING_INTERVALS {
                self.usual_share += (self.share - self.usual_share) * USED_WEIGHT;
            }
        }
    }

    /// The largest share beside a loss-based flow. Senders that found the link crowded without one
    /// stay under what they had then, so that the queue drains once it has gone.
    fn competing_limit(&self, path: &Path) -> f64 {
        match path.is_crowded_at(self.usual_share) {
            true => self.usual_share * CROWDED_COMPETING,
            false => params().compete_share,
        }
    }

    /// The increase of AIMD over `span`, until the queue has drained.
    pub(super) fn compete(&mut self, now: Time, span: TimeDelta, path: &Path) {
        if self.calm_intervals >= CALM_INTERVALS || !self.suspects_loss_based_flow(now) {
            self.is_competing = false;
            self.floor = self.share * params().compete_backoff;
            return;
        }
        if self.is_draining(path) || self.calm_intervals > 0 {
            // A download would refill the queue. Senders like this one leave it to drain.
            return;
        }
        let rtt = (path.rtt + self.queue).max(params().max_burst);
        let packet_each_rtt = Rate::of(MTU_BYTES, rtt) / path.capacity;
        let additive = params().compete_increase * packet_each_rtt * (span / rtt);
        let growth = if self.has_backed_off {
            params().compete_growth
        } else {
            params().compete_start_growth
        };
        let multiplicative = self.share * growth * span.as_secs();
        self.share = (self.share + additive + multiplicative).min(self.competing_limit(path));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::{Dropping, Passage};

    /// The share that a sender begins to compete with, having `used` so much of a link with no queue.
    fn first_competing_share(used: f64) -> f64 {
        let (capacity, base_delay) = (Rate::mbps(25.0), TimeDelta::ms(20));
        let path = Path {
            capacity,
            base_delay,
            rtt: base_delay * 2.0,
            jitter: params().jitter,
            wander: TimeDelta::ZERO,
            is_shared: true,
            dropping: Dropping::Unlikely,
            heeds_overload: false,
            min_rate: Rate::ZERO,
            is_new: true,
        };
        let (mut controller, service) = (Controller::new(capacity), capacity.time_for(1250));
        let (mut sent, queued_from) = (Time(0), Time(3_000_000));
        while !controller.is_competing() {
            assert!(sent < Time(10_000_000), "it never competed");
            // A queue that did not vary would be taken for a longer route.
            let queue = TimeDelta::ms(100) + (sent - queued_from) * 0.05;
            let queue = if sent < queued_from { TimeDelta::ZERO } else { queue };
            let occupied = if sent < queued_from { service } else { service * used.recip() };
            let delay = base_delay + service + queue;
            controller.on_delivered(&Passage { sent, delay, queue, occupied, service }, &path);
            sent += service * used.recip();
        }
        controller.share()
    }

    /// Eight viewers whose link falls may take one another for downloads, and cannot all have half.
    #[test]
    fn a_sender_that_begins_to_compete_takes_back_only_what_it_was_using() {
        let (light, heavy) = (first_competing_share(0.1), first_competing_share(0.7));
        // It keeps what backing off has left it, if that is more.
        assert!((0.09..0.25).contains(&light), "{light}");
        assert_eq!(heavy, params().compete_share);
    }
}
