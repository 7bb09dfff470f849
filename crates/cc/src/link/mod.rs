//! The one model of a link, which all of a sender's decisions read.
//!
//! A link is a bottleneck with a capacity (`train`, `bandwidth`) and a buffer or a token bucket (`drops`,
//! `policer`), which other flows may be using too. After it come a fixed delay (`delay`), random loss, and
//! a varying delay that is no queue, from packet to packet (`jitter`) or more slowly (`wander`). Each is
//! measured by a sign that only it can cause.

pub(crate) mod bandwidth;
mod delay;
mod drops;
mod jitter;
mod neighbours;
mod policer;
mod receive_queue;
#[cfg(test)]
mod tests;
pub(crate) mod train;
mod wander;

use panorelay_proto::units::{Rate, Time, TimeDelta};

use self::bandwidth::{BandwidthEstimator, Change};
use self::delay::DelayTracker;
use self::drops::DropDetector;
pub(crate) use self::drops::Dropping;
use self::jitter::JitterEstimator;
use self::policer::Policer;
use self::receive_queue::ReceiveQueueDetector;
use self::train::{Delivery, TrainSampler};
use self::wander::{Arrival, WanderEstimator};
use crate::MTU_BYTES;
use crate::history::{LOST_RUN, SentPacket};
use crate::params::params;

/// The weight of one burst in the mean cross traffic, and the least time that a burst stands for there.
const CROSS_WEIGHT: f64 = 0.06;
const MIN_BURST_SPACING: TimeDelta = TimeDelta::ms(10);
/// What is known of the buffer fades by this share with each burst.
const BUFFER_FADING: f64 = 0.004;
/// A packet that met under this share of the longest recent queue did not find the buffer full.
const NEARLY_FULL: f64 = 0.6;
/// A trunk keeps to what passes a full buffer, if that is under this share of its rate. Where jitter is as long
/// as the buffer, the queue never closes its window, and the gaps that drops leave make the link seem faster.
const OVERFLOWING: f64 = 0.9;

/// What one packet met at the bottleneck.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Passage {
    pub sent: Time,
    /// Its one-way delay, between the two clocks.
    pub delay: TimeDelta,
    /// The part of that which jitter and wander cannot explain.
    pub queue: TimeDelta,
    /// The time in which it was the first of ours that was waiting or being served.
    pub occupied: TimeDelta,
    /// The time that the link needed to serve it.
    pub service: TimeDelta,
}

#[derive(Debug)]
pub(crate) struct LinkModel {
    pub capacity: BandwidthEstimator,
    pub trains: TrainSampler,
    pub delays: DelayTracker,
    pub drops: DropDetector,
    pub receive_queue: ReceiveQueueDetector,
    jitter: JitterEstimator,
    pub wander: WanderEstimator,
    pub policer: Policer,
    /// When the newest packet to arrive would have left the bottleneck, by the capacity alone.
    expected_to_leave: Time,
    /// Whether the sender has given up part of the link to other flows.
    pub has_yielded: bool,
    /// The queue at which the buffer last dropped a packet, unless it has since held a longer one.
    pub buffer: Option<TimeDelta>,
    /// When the capacity was last found to have fallen.
    pub fell_at: Time,
    /// The share of the link's time that other flows have lately taken, between our bursts.
    cross_traffic: f64,
    /// The bytes that were lost or not timed since the last packet that was.
    lost_bytes: usize,
    /// The longest queue that the buffer has lately held.
    peak_queue: TimeDelta,
}

impl LinkModel {
    pub fn new(capacity: Rate) -> Self {
        Self {
            capacity: BandwidthEstimator::new(capacity),
            trains: TrainSampler::default(),
            delays: DelayTracker::new(),
            drops: DropDetector::default(),
            receive_queue: ReceiveQueueDetector::default(),
            jitter: JitterEstimator::default(),
            wander: WanderEstimator::default(),
            policer: Policer::default(),
            expected_to_leave: Time(i64::MIN),
            has_yielded: false,
            buffer: None,
            fell_at: Time(i64::MIN),
            cross_traffic: params().shared_from * 2.0,
            lost_bytes: 0,
            peak_queue: TimeDelta::ZERO,
        }
    }

    /// How much longer than on a clean path a packet may be held after the bottleneck.
    pub fn jitter(&self) -> TimeDelta {
        self.jitter.excess()
    }

    /// How much later still a packet may come because the path's delay wanders.
    pub fn wander(&self) -> TimeDelta {
        self.wander.reach()
    }

    /// The most that a packet which meets no queue is likely to take beyond the base delay.
    pub fn variation(&self) -> TimeDelta {
        params().jitter + self.jitter() + self.wander()
    }

    /// Takes in the one-way `delay` of a feedback that was `sent` then, for media that need `min_rate`.
    pub fn on_feedback(&mut self, sent: Time, delay: TimeDelta, min_rate: Rate) {
        // On a thinner link there is little rate to lose, and a hidden queue would hold up the base.
        let has_room = self.capacity.rate() > min_rate * params().modest_rate;
        self.wander.on_feedback(sent, delay, self.jitter(), has_room);
    }

    /// The one-way delay that a packet of a train typically has after the bottleneck.
    pub fn usual_delay(&self) -> Option<TimeDelta> {
        Some(self.delays.base()? + self.jitter() * params().usual_hold)
    }

    /// Whether other flows are using the bottleneck.
    pub fn is_shared(&self) -> bool {
        self.cross_traffic > params().shared_from
    }

    /// When the bottleneck had passed on the newest packet to arrive, on our clock. The capacity's word
    /// stands as far as wander can explain the arrival, so that wander neither idles the link nor fills it.
    pub fn confirmed_until(&self) -> Option<Time> {
        let latest = self.trains.last?.arrived - self.usual_delay()?;
        Some(self.expected_to_leave.max(latest - self.wander()).min(latest))
    }

    /// The highest rate that a policer or a small receive queue lets through.
    pub fn limit(&self, now: Time) -> Rate {
        let queue_bytes = self.receive_queue.capacity_bytes();
        // Any receiver may pause for as long as the usual jitter, and must lose nothing then.
        let readable = queue_bytes.map_or(Rate::UNLIMITED, |it| Rate::of(it, params().jitter));
        self.policer.limit(now).min(readable)
    }

    /// Takes in a packet that has arrived, at a time that says nothing about the bottleneck.
    pub fn on_untimed(&mut self, packet: &SentPacket) {
        self.receive_queue.on_packet(packet, false);
        self.drops.on_delivered(packet, || false);
        self.lost_bytes += usize::from(packet.bytes);
        self.trains.on_untimed(packet.sent, packet.bytes.into());
    }

    /// Takes in a loss, of a sender that may use `rate`. One that `is_trunk` heeds no overloads.
    pub fn on_lost(&mut self, packet: &SentPacket, rate: Rate, is_trunk: bool) {
        self.receive_queue.on_packet(packet, true);
        self.trains.on_lost();
        self.lost_bytes += usize::from(packet.bytes);
        let queue =
            self.trains.last.zip(self.confirmed_until()).map(|(last, left)| left - last.sent);
        // What was sent before a fall was known shows the size of the buffer, and nothing else.
        let is_of_fall = packet.sent <= self.fell_at && !self.is_shared();
        if is_of_fall && queue > Some(params().overload_queue) {
            if packet.is_tail && self.lost_bytes > LOST_RUN * MTU_BYTES {
                self.buffer = queue;
            }
            return;
        }
        let Some((tail, queue)) = self.drops.on_lost(packet).zip(queue) else { return };
        let shortest = params().min_burst;
        // A queue explains the loss, unless far less passes than the link seems to carry. So may bursts
        // that are too long, until shorter ones have been tried.
        let has_short_bursts = self.buffer.is_some_and(|it| it < shortest * 1.5);
        let most = match queue > params().overload_loss_queue {
            true if tail.is_flood => rate * 0.5,
            true if is_trunk => rate * OVERFLOWING,
            true => Rate::ZERO,
            false => self.capacity.rate() * if has_short_bursts { 0.8 } else { 0.5 },
        };
        if let Some(passed) = tail.passed.filter(|&passed| passed < most) {
            self.policer.on_measured(packet.sent, passed);
        }
        let may_be_full = queue + self.jitter() + shortest >= self.peak_queue * NEARLY_FULL;
        if may_be_full && self.drops.state() >= Dropping::Likely {
            self.buffer = Some(queue.max(shortest));
        }
    }

    /// Takes in a packet that arrived in order.
    pub fn on_delivered(
        &mut self,
        now: Time,
        packet: &SentPacket,
        arrived: Time,
    ) -> Option<Passage> {
        let (sent, bytes) = (packet.sent, usize::from(packet.bytes));
        let (before, base, jitter) = (self.trains.last, self.delays.base(), self.jitter());
        let began = self.confirmed_until().map_or(sent, |it| it.max(sent));
        self.receive_queue.on_packet(packet, false);
        self.measure(now, packet, arrived);
        let (service, lost_bytes) =
            (self.capacity.time_for(bytes), std::mem::take(&mut self.lost_bytes));
        self.expected_to_leave = began + self.capacity.time_for(bytes + lost_bytes);
        let Some((before, base)) = before.zip(base) else {
            self.drops.on_delivered(packet, || false);
            return None;
        };
        let (delay, gap) = (arrived - sent, arrived - before.arrived);
        let (spacing, follows_loss) = (sent - before.sent, lost_bytes > 0);
        let follows = sent == before.sent && !follows_loss;
        self.jitter.on_arrival(delay - base, gap, service, follows, self.wander.reach_in_trains());
        self.wander.on_arrival(Arrival {
            sent,
            arrived: arrived - base,
            spacing,
            gap,
            service,
            follows_loss,
        });
        let unqueued = base + jitter + self.wander();
        let queue = (delay - unqueued - service).max(TimeDelta::ZERO);
        let occupied = gap.min(delay - unqueued).max(TimeDelta::ZERO);
        self.drops.on_delivered(packet, || {
            let queue_before = before.arrived - before.sent - unqueued - service;
            queue.max(queue_before)
                < params().overload_loss_queue.max(self.peak_queue * NEARLY_FULL)
        });
        if sent != before.sent {
            self.on_burst(spacing, gap - service, queue, lost_bytes);
        }
        self.buffer = self.buffer.map(|it| it.max(queue));
        self.peak_queue = self.peak_queue.max(queue);
        Some(Passage { sent, delay, queue, occupied, service })
    }

    /// Revises the capacity by a packet that has arrived.
    fn measure(&mut self, now: Time, packet: &SentPacket, arrived: Time) {
        let delivery = Delivery { sent: packet.sent, arrived, bytes: packet.bytes.into() };
        let (base, jitter) = (self.delays.base(), self.jitter());
        // Other flows' packets lie between two of our bursts, and their time would count as ours.
        let is_sole = !self.has_yielded && !self.is_shared();
        let sample = self.trains.add(delivery, &self.capacity, jitter, base.filter(|_| is_sole));
        let wander = self.wander.reach_in_trains();
        let change =
            sample.and_then(|(bytes, busy)| self.capacity.sample(bytes, busy, jitter, wander));
        let bound = base
            .filter(|_| packet.is_tail && jitter > params().jitter)
            .and_then(|it| self.trains.longest_service(it));
        match change.or_else(|| bound.and_then(|(bytes, busy)| self.capacity.bound(bytes, busy))) {
            Some(Change::Faster) => self.jitter.on_rise(),
            Some(Change::Slower) => self.fell_at = now,
            None => {}
        }
    }

    /// Takes in the first packet of a burst, which was sent `spacing` after the last burst and met this `queue`.
    /// What it waited beyond our own packets went to other flows.
    fn on_burst(
        &mut self,
        spacing: TimeDelta,
        wait: TimeDelta,
        queue: TimeDelta,
        lost_bytes: usize,
    ) {
        // A packet that is lost at random may have had its time at the bottleneck.
        let served_bytes = if self.drops.state() == Dropping::Unlikely { lost_bytes } else { 0 };
        let wait = (wait - self.capacity.time_for(served_bytes)).max(wait.min(TimeDelta::ZERO));
        // The link may also have been idle.
        let wait = wait.min((queue - params().jitter).max(TimeDelta::ZERO));
        let taken = (wait / spacing.max(MIN_BURST_SPACING)).clamp(-1.0, 1.0);
        self.cross_traffic += (taken - self.cross_traffic) * CROSS_WEIGHT;
        self.peak_queue = self.peak_queue * (1.0 - BUFFER_FADING);
        // A deep buffer holds no burst back, so there is nothing to find out by doubting it.
        self.buffer = self.buffer.and_then(|it| match it > params().strain_queue {
            true => Some(it),
            false => Some(it * (1.0 + BUFFER_FADING)).filter(|&it| it <= params().strain_queue),
        });
    }
}
