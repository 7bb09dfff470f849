//! The rate of a token-bucket policer, much as in BBR's long-term estimate.
//!
//! A policer passes bursts at the line rate and queues nothing, so dispersion and delay both miss
//! it. What it passes between two drops is exactly its rate. A buffer that was full before the first
//! packet came looks the same.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::params::params;

/// Two measured rates that differ by less than this share are of the same policer.
const SAME_RATE: f64 = 0.15;
/// Each time that the same rate is found again, the limit holds this many times as long.
const HOLD_GROWTH: f64 = 4.0;
/// But it holds only this much longer for each second in which the rate has been steady, after a first hold.
const STEADY_GAIN: f64 = 3.0;

#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: Rate,
    measured_at: Time,
    hold: TimeDelta,
    /// The first of the latest measurements that have all found the same rate.
    first: (Time, Rate),
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Policer(Option<Limit>);

impl Policer {
    /// The highest rate to send at. To find out whether the policer is still there, it grows with
    /// the cube of the time since the last drop, as CUBIC's window does (RFC 9438).
    pub fn limit(&self, now: Time) -> Rate {
        let Some(Limit { rate, measured_at, hold, first }) = self.0 else { return Rate::UNLIMITED };
        let least = params().policer_hold;
        let hold = hold.min(((measured_at - first.0 - least) * STEADY_GAIN).max(least));
        (rate * (1.0 + ((now - measured_at) / hold).powi(3))).min(Rate::UNLIMITED)
    }

    /// Takes in the `rate` that has passed up to a drop at `measured_at`.
    pub fn on_measured(&mut self, measured_at: Time, rate: Rate) {
        let is_same = |old: Rate| (rate / old - 1.0).abs() < SAME_RATE;
        let hold = match self.0.filter(|old| is_same(old.rate)) {
            // The limit has hardly grown yet, so this is no new finding.
            Some(old) if measured_at - old.measured_at < params().policer_hold * 0.25 => old.hold,
            Some(old) => (old.hold * HOLD_GROWTH).min(params().max_policer_hold),
            None => params().policer_hold,
        };
        let first = self.0.map(|old| old.first).filter(|first| is_same(first.1));
        self.0 =
            Some(Limit { rate, measured_at, hold, first: first.unwrap_or((measured_at, rate)) });
    }
}
