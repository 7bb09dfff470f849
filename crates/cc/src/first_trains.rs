//! Tests a guessed rate against the first few packets, before anything is staked on it.
//!
//! The estimator needs trains that take a millisecond at the rate it believes. On a link a hundred
//! times thinner than the guess, one such train overflows the buffer.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::link::train::Delivery;
use crate::params::params;
use crate::{MIN_FULL_PACKET_BYTES, MTU_BYTES};

/// A train has four packets, or what the safe rate carries in this long, which jitter does not hide.
const MIN_TRAIN_BYTES: usize = 5400;
const TRAIN_SPAN: TimeDelta = TimeDelta::ms(80);
/// The guess stands if the link has shown nothing within this long of the first arrival.
const TIMEOUT: TimeDelta = TimeDelta::ms(1500);

/// What the link has shown so far.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FirstTrains {
    /// The rate that the link is sure to carry, and the one from which on the guess will do.
    safe: Rate,
    ample: Rate,
    paced_until: Time,
    first_arrival: Option<Time>,
    /// The last packet, if it arrived.
    last: Option<Delivery>,
    has_lost: bool,
    gaps: u32,
    bytes: usize,
    busy: TimeDelta,
}

impl FirstTrains {
    pub fn new(now: Time, safe: Rate, ample: Rate) -> Self {
        Self {
            safe,
            ample,
            paced_until: now,
            first_arrival: None,
            last: None,
            has_lost: false,
            gaps: 0,
            bytes: 0,
            busy: TimeDelta::ZERO,
        }
    }

    /// How many bytes may be sent now.
    pub fn room(&self, now: Time) -> usize {
        if now >= self.paced_until { self.train_bytes() } else { 0 }
    }

    fn train_bytes(&self) -> usize {
        self.safe.bytes_in(TRAIN_SPAN).max(MIN_TRAIN_BYTES)
    }

    pub fn on_sent(&mut self, now: Time, bytes: usize) {
        self.paced_until = self.paced_until.max(now) + self.safe.time_for(bytes);
    }

    pub fn on_lost(&mut self) {
        (self.last, self.has_lost) = (None, true);
    }

    /// Takes in a packet. Once that is known, returns the most that the link is to be taken to carry.
    pub fn on_delivered(&mut self, packet: Delivery) -> Option<Rate> {
        let first_arrival = *self.first_arrival.get_or_insert(packet.arrived);
        let before = self.last.replace(packet);
        let follows = before.filter(|before| before.sent == packet.sent);
        if let Some(before) = follows {
            self.gaps += 1;
            self.bytes += packet.bytes;
            self.busy += packet.arrived - before.arrived;
        }
        let is_short_train = self.gaps > 0 && packet.bytes < MIN_FULL_PACKET_BYTES;
        let is_over = self.bytes + MTU_BYTES >= self.train_bytes()
            || is_short_train
            || (before.is_some() && follows.is_none() && !self.has_lost && self.gaps == 0)
            || packet.arrived - first_arrival > TIMEOUT;
        is_over.then(|| self.verdict())
    }

    /// The most that the link is to be taken to carry, by what it has shown so far.
    pub fn verdict(&self) -> Rate {
        let busy = self.busy - params().jitter;
        let shown = (busy > TimeDelta::ZERO).then(|| Rate::of(self.bytes, busy));
        let thin = shown.filter(|&rate| rate < self.ample);
        thin.map_or(Rate::UNLIMITED, |rate| rate.max(self.safe))
    }
}
