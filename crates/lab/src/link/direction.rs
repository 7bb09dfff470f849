//! One direction of a link: delay, jitter, loss, reordering, batching and gaps.

use std::collections::VecDeque;

use fastrand::Rng;
use panorelay_proto::units::{Time, TimeDelta};

use super::Bottleneck;
use super::bottleneck::Dropped;
use super::profile::{HEADER_BYTES, Link, MTU_BYTES, rtt_at};
use super::wander::Wander;

/// A reordered packet is held so much longer.
const REORDER_DELAY: TimeDelta = TimeDelta::ms(10);
/// The time in which an upload fills the queue on the way back.
const UPLOAD_CYCLE: TimeDelta = TimeDelta::ms(4000);

/// One direction of a link.
#[derive(Clone, Debug)]
pub struct LinkDirection {
    bottleneck: Option<Bottleneck>,
    rtt: TimeDelta,
    reroutes: Box<[(Time, TimeDelta)]>,
    jitter: TimeDelta,
    reorder: f64,
    batch: TimeDelta,
    wander: Wander,
    gaps: Box<[[Time; 2]]>,
    gap_loss: f64,
    /// The longest queue that an upload builds.
    upload_queue: TimeDelta,
    /// The chance of losing a packet after one that came through, and after one that was lost.
    loss_after: [f64; 2],
    losing: bool,
    /// When the last packet arrives, reordering and batching aside.
    last_arrival: Time,
    rng: Rng,
}

impl LinkDirection {
    pub(super) fn new(link: &Link, bottleneck: Option<Bottleneck>, seed: u64) -> Self {
        // Gilbert's model: two states, losing all and losing none, with the asked mean run and share.
        let recovers = (1.0 / link.loss_burst).min((1.0 - link.loss) / link.loss);
        let begins = if link.loss < 1.0 { recovers * link.loss / (1.0 - link.loss) } else { 1.0 };
        Self {
            bottleneck,
            rtt: link.rtt,
            reroutes: link.reroutes.as_slice().into(),
            jitter: link.jitter,
            reorder: link.reorder,
            batch: link.batch,
            wander: Wander { mean: link.wander, seed },
            gaps: link.gaps.as_slice().into(),
            gap_loss: link.gap_loss,
            upload_queue: TimeDelta::ZERO,
            loss_after: [begins, 1.0 - recovers],
            losing: false,
            last_arrival: Time(0),
            rng: Rng::with_seed(seed),
        }
    }

    /// When a UDP payload sent `now` arrives. `now` never goes back.
    pub fn send(&mut self, now: Time, payload_bytes: usize) -> Result<Time, Dropped> {
        let leaves = self.admit(now, payload_bytes)?;
        self.carry(leaves)
    }

    /// The first half of [`Self::send`]: when the payload leaves this link's own bottleneck.
    pub fn admit(&mut self, now: Time, payload_bytes: usize) -> Result<Time, Dropped> {
        match &mut self.bottleneck {
            Some(bottleneck) => bottleneck.admit(now, payload_bytes),
            None if payload_bytes + HEADER_BYTES > MTU_BYTES => Err(Dropped::Overflow),
            None => Ok(now),
        }
    }

    /// The second half of [`Self::send`]: when a packet arrives that left a bottleneck then.
    pub fn carry(&mut self, leaves: Time) -> Result<Time, Dropped> {
        self.losing = self.rng.f64() < self.loss_after[usize::from(self.losing)];
        if self.losing {
            return Err(Dropped::Loss);
        }
        let delay = TimeDelta(rtt_at(self.rtt, &self.reroutes, leaves).0 / 2);
        let delay = delay + self.wander.at(leaves) + self.wait_behind_upload(leaves);
        self.last_arrival = self.last_arrival.max(leaves + delay + self.jitter * self.rng.f64());
        let mut arrives = self.last_arrival;
        if self.reorder > 0.0 && self.rng.f64() < self.reorder {
            arrives += REORDER_DELAY;
        }
        let next_gap = self.gaps.get(self.gaps.partition_point(|&[_, ends]| ends <= arrives));
        if let Some(&[_, ends]) = next_gap.filter(|&&[begins, _]| begins <= arrives) {
            if self.rng.f64() < self.gap_loss {
                return Err(Dropped::Loss);
            }
            arrives = ends;
        }
        if self.batch > TimeDelta::ZERO {
            arrives += TimeDelta((-arrives.0).rem_euclid(self.batch.0));
        }
        Ok(arrives)
    }

    fn wait_behind_upload(&self, now: Time) -> TimeDelta {
        // The seed gives each link's upload a phase of its own.
        let within = now.0.wrapping_add(self.wander.seed as i64).rem_euclid(UPLOAD_CYCLE.0);
        TimeDelta(self.upload_queue.0 * within / UPLOAD_CYCLE.0)
    }

    /// How long a packet sent `now` would wait in the queue.
    pub fn wait(&self, now: Time) -> TimeDelta {
        self.bottleneck.as_ref().map_or(TimeDelta::ZERO, |bottleneck| bottleneck.wait(now))
    }
}

/// One direction of a link with the packets that are on it, which its buffer and delay bound.
#[derive(Debug)]
pub struct Shaper<P> {
    /// What decides each packet's fate.
    pub link: LinkDirection,
    /// In order of arrival.
    flying: VecDeque<(Time, P)>,
}

impl<P> Shaper<P> {
    /// A shaper with no packets in flight.
    pub fn new(link: LinkDirection) -> Self {
        Self { link, flying: VecDeque::new() }
    }

    /// Takes in a UDP payload of so many bytes, and says when it will arrive.
    pub fn push(&mut self, now: Time, payload_bytes: usize, packet: P) -> Result<Time, Dropped> {
        let leaves = self.link.admit(now, payload_bytes)?;
        self.carry(leaves, packet)
    }

    /// Takes in a packet that leaves a bottleneck at a moment, and says when it will arrive.
    pub fn carry(&mut self, leaves: Time, packet: P) -> Result<Time, Dropped> {
        let arrives = self.link.carry(leaves)?;
        let passed = self.flying.iter().rev().take_while(|(other, _)| *other > arrives).count();
        self.flying.insert(self.flying.len() - passed, (arrives, packet));
        Ok(arrives)
    }

    /// The packets that will have arrived by a moment.
    pub fn due_by(&self, at: Time) -> impl Iterator<Item = &P> {
        self.flying.iter().take_while(move |(arrives, _)| *arrives <= at).map(|(_, packet)| packet)
    }

    /// The next packet that has arrived by `now`, with the moment it did.
    pub fn pop(&mut self, now: Time) -> Option<(Time, P)> {
        self.flying.pop_front_if(|(arrives, _)| *arrives <= now)
    }

    /// When the next packet arrives.
    pub fn deadline(&self) -> Time {
        self.flying.front().map_or(Time::NEVER, |(arrives, _)| *arrives)
    }
}

impl Link {
    /// The way that media flows: down to a viewer, or up from a camera. It has the bottleneck.
    pub fn forward(&self) -> LinkDirection {
        let mut forward = LinkDirection::new(self, Some(Bottleneck::new(self)), self.seed);
        if self.last_hop {
            // The delay has wandered before the bottleneck.
            forward.wander.mean = TimeDelta::ZERO;
        }
        forward
    }

    /// The way that reports flow: the same delay, jitter and loss, at any rate, and behind any upload.
    pub fn backward(&self) -> LinkDirection {
        let mean = if self.wanders_back { self.wander } else { TimeDelta::ZERO };
        LinkDirection {
            upload_queue: self.back_queue,
            wander: Wander { mean, seed: !self.seed },
            ..LinkDirection::new(self, None, !self.seed)
        }
    }
}
