//! What a plan may count on from a link whose bandwidth changes.

use std::cmp::Reverse;

use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;

use super::params::params;
use super::prices;
use super::situation::Situation;

/// A fall of the bandwidth by this factor is more than the estimate's noise.
const FALL: f64 = 1.25;
/// A link counts as unsteady for this long after a fall.
const UNSTEADY_FOR: TimeDelta = TimeDelta::ms(20_000);
/// The time constant of the share of time for which it has just fallen.
const FALLS_OVER: TimeDelta = TimeDelta::ms(8000);

/// A link's bandwidth, in bits a second, seen over several periods.
#[derive(Clone, Copy, Debug)]
pub struct Bandwidth {
    pub present: f32,
    /// What a rise of the focus may count on. That is less than `present` on a short relay.
    pub for_rises: f32,
    /// The least over `trust_after`, and 0 just after a fall.
    pub trusted: f32,
    /// The least of the link's own rate over `prices.trust_after`, and over `prices.erratic_trust_after`.
    pub lasting: [f32; 2],
    /// Whether it has fallen within `trust_after`.
    pub has_fallen: bool,
    /// For what share of the recent past it had just fallen.
    pub fallen_share: f32,
    /// Whether it has fallen lately, and so may well fall again.
    pub is_unsteady: bool,
    /// Whether it is unsteady, or too new to have shown that it is not.
    pub may_fall: bool,
}

/// The recent history of a link's bandwidth.
#[derive(Debug)]
pub struct LinkHistory {
    least: WindowedMin<Rate>,
    most: WindowedMin<Reverse<Rate>>,
    lasting: [WindowedMin<Rate>; 2],
    fallen_share: f32,
    observed_at: Time,
    began: Time,
    unsteady_until: Time,
    /// No plan can use more than this, so what the bandwidth does above it is no fall.
    ample: Rate,
}

impl LinkHistory {
    pub fn new(now: Time, ample: Rate) -> Self {
        Self {
            least: WindowedMin::new(params().trust_after),
            most: WindowedMin::new(params().trust_after),
            lasting: [prices::params().trust_after, prices::params().erratic_trust_after]
                .map(WindowedMin::new),
            fallen_share: 0.0,
            observed_at: now,
            began: now,
            unsteady_until: now,
            ample,
        }
    }

    /// Takes in the present bandwidth. One that is only a guess is not held against the link, and is
    /// trusted: a link that no burst has filled is never measured, and no tile would rise on it.
    pub fn observe(&mut self, it: &Situation<'_>, bandwidth: Rate) -> Bandwidth {
        let now = it.now;
        if it.is_measured && it.has_errors() {
            self.lasting.iter_mut().for_each(|least| least.push(now, it.bandwidth));
        }
        if it.is_measured {
            self.least.push(now, bandwidth);
            self.most.push(now, Reverse(bandwidth));
        }
        let has_fallen =
            self.most.get().is_some_and(|most| most.0.min(self.ample) > bandwidth * FALL);
        if has_fallen {
            self.unsteady_until = now + UNSTEADY_FOR;
        }
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        let weight = (elapsed / (elapsed + FALLS_OVER)) as f32;
        self.fallen_share += weight * (f32::from(has_fallen) - self.fallen_share);
        let least = self.least.get().unwrap_or(bandwidth).0 as f32;
        Bandwidth {
            present: bandwidth.0 as f32,
            for_rises: bandwidth.0 as f32,
            trusted: if has_fallen { 0.0 } else { least },
            lasting: self.lasting.each_ref().map(|least| {
                least.get().filter(|_| it.is_measured).unwrap_or(it.bandwidth).0 as f32
            }),
            has_fallen,
            fallen_share: self.fallen_share,
            is_unsteady: now < self.unsteady_until,
            may_fall: now < self.unsteady_until
                || (now - self.began < UNSTEADY_FOR && bandwidth < self.ample),
        }
    }
}
