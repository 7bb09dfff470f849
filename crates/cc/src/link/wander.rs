//! Measures how far a path's delay wanders by itself, as on radio, through a VPN or on a busy host.
//!
//! On the way forth such a delay looks like other flows' queue, or like a capacity that changes. But our
//! media do not load the way back. So a delay that varies *both* ways is the path's own, and backing off
//! would not shorten it. So is one on the way forth alone, if no other flow is there to make it (`neighbours`),
//! and if it comes *between* our bursts: a rate that changes can only stretch the bursts themselves.
//! Only falls are counted, so that a queue which builds up is never taken for it.

use panorelay_proto::units::{Time, TimeDelta};

use super::neighbours::{Cycle, Neighbours};
use crate::params::params;

/// Delays are compared over at least this time, in which a wander moves further than jitter does.
const LAG: TimeDelta = TimeDelta::ms(45);
/// The mean fall begins as if it had the first number of samples, and is over at most the second.
const FIRST_SAMPLES: u32 = 4;
const MOST_SAMPLES: u32 = 100;
/// One fall counts for no more than this multiple of the mean. The end of an outage is no wander.
const OUTLIER: f64 = 6.0;
/// The way forth shows only part of its wander, since the rest passes for changes of the capacity.
const FORTH_GAIN: f64 = 2.0;
/// The same where the way forth is the only witness.
const SOLE_GAIN: f64 = 1.5;
/// Rarer falls on the way forth are single events, such as another relay's packets during a failover.
const LEAST_FREQUENCY: f64 = 0.12;
/// This share of the jitter's longest hold shows up as wander too, and is not allowed for twice.
const JITTER_OVERLAP: f64 = 0.6;

/// The mean amount by which one direction's delay falls within [`LAG`].
#[derive(Clone, Copy, Debug, Default)]
struct Falls {
    last: Option<(Time, TimeDelta)>,
    samples: u32,
    mean: TimeDelta,
    /// The share of the samples that fell by more than jitter explains.
    frequency: f64,
}

impl Falls {
    fn on_delay(&mut self, sent: Time, delay: TimeDelta) {
        if self.last.is_some_and(|(then, _)| sent - then < LAG) {
            return;
        }
        let Some((_, before)) = self.last.replace((sent, delay)) else { return };
        let most = self.mean * OUTLIER + params().jitter * 2.0;
        let fall = (before - delay).max(TimeDelta::ZERO).min(most);
        self.samples = (self.samples + 1).min(MOST_SAMPLES);
        let weight = f64::from(self.samples.max(FIRST_SAMPLES)).recip();
        self.mean += (fall - self.mean) * weight;
        self.frequency += (f64::from(fall > params().jitter) - self.frequency) * weight;
    }
}

/// A packet that has arrived, on our clock and less the base delay.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    pub sent: Time,
    pub arrived: Time,
    /// How long after the packet before it was sent, and arrived.
    pub spacing: TimeDelta,
    pub gap: TimeDelta,
    /// The time that the link needed for it.
    pub service: TimeDelta,
    pub follows_loss: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WanderEstimator {
    /// The delay that the capacity does not explain, and the part of it that has come between bursts.
    forth: Falls,
    between_bursts: Falls,
    back: Falls,
    /// When the newest packet would have left a bottleneck that carried only ours: by the capacity, and
    /// if each burst took as long as it did.
    left_alone: Time,
    left_as_timed: Time,
    /// When the newest burst began to arrive.
    burst_began: Time,
    neighbours: Neighbours,
    /// Whether another of our senders may be on the link.
    pub has_sibling: bool,
    reach: TimeDelta,
    reach_in_trains: TimeDelta,
}

impl WanderEstimator {
    /// The delay that the wander seldom exceeds. It is zero on a steady path.
    pub fn reach(&self) -> TimeDelta {
        self.reach
    }

    /// The same of a wander that may stretch and squeeze trains, as one between bursts does not.
    pub fn reach_in_trains(&self) -> TimeDelta {
        self.reach_in_trains
    }

    pub(super) fn on_arrival(&mut self, packet: Arrival) {
        let Arrival { sent, arrived, spacing, gap, service, follows_loss } = packet;
        if spacing > TimeDelta::ZERO && !follows_loss {
            self.neighbours.on_cycle(Cycle {
                spacing,
                idle: sent - self.left_alone,
                length: arrived - gap - self.burst_began,
                gap: gap - service,
                wait: arrived - sent - service,
            });
        }
        self.left_alone = (self.left_alone.max(sent) + service).min(arrived);
        self.forth.on_delay(sent, arrived - self.left_alone);
        if spacing == TimeDelta::ZERO {
            self.left_as_timed = (self.left_as_timed + gap).min(arrived);
        } else {
            self.burst_began = arrived - service;
            self.left_as_timed = (self.left_as_timed.max(sent) + service).min(arrived);
            self.between_bursts.on_delay(sent, arrived - self.left_as_timed);
        }
    }

    /// Takes in the one-way `delay` of a feedback, on a path with so much `jitter` beyond the usual.
    /// The way forth is an unsure witness by itself, and is heard only on a link that `has_room`.
    pub fn on_feedback(&mut self, sent: Time, delay: TimeDelta, jitter: TimeDelta, has_room: bool) {
        let params = params();
        self.back.on_delay(sent, delay);
        let reach = |fall: TimeDelta| {
            let reach = fall * params.wander_gain - params.jitter - jitter * JITTER_OVERLAP;
            // Less is only the noise of measuring a steady path.
            if reach > params.jitter { reach.min(params.max_wander) } else { TimeDelta::ZERO }
        };
        self.reach_in_trains = reach(self.back.mean.min(self.forth.mean * FORTH_GAIN));
        self.reach = self.reach_in_trains;
        if has_room && self.between_bursts.frequency > LEAST_FREQUENCY {
            let fall =
                self.between_bursts.mean * (SOLE_GAIN * self.neighbours.absence(self.has_sibling));
            self.reach = self.reach.max(reach(fall));
        }
    }
}
