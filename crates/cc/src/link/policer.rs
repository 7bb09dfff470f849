//! The rate of a token-bucket policer, much as in BBR's long-term estimate.
//!
//! A policer passes bursts at the line rate and queues nothing, so dispersion and delay both miss
//! it. What it passes between two drops is exactly its rate. A buffer that was full before the first
//! packet came looks the same.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use std::ops::Sub;
use crate::params::params;

/// Two measured rates that differ by less than this share are of the same policer.
const SAME_RATE: f64 = 0.15;
/// Each time that the same rate is found again, the limit holds this many times as long.
const HOLD_GROWTH: f64 = 4.0;

#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: Rate,
    measured_at: Time,
    hold: TimeDelta,
    changed_at: Time,
    swing: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Policer(Option<Limit>);

impl Policer {
    /// The highest rate to send at. To find out whether the policer is still there, it grows with
    /// the cube of the time since the last drop, as CUBIC's window does (RFC 9438).
    pub fn limit(&self, now: Time) -> Rate {
        let Some(Limit { rate, measured_at, hold, .. }) = self.0 else { return Rate::UNLIMITED };
        let (p, age) = (params(), (now - measured_at) / hold);
        let bias = (p.p_ref / rate.as_mbps().max(0.05)).powf(p.p_bias);
        (rate * (p.p_cut + bias * (age.max(0.0).powf(p.p_pow) + p.p_lin * age))).min(Rate::UNLIMITED)
    }

    /// Takes in the `rate` that has passed up to a drop at `measured_at`.
    pub fn on_measured(&mut self, measured_at: Time, rate: Rate) {
        let is_changed = self.0.is_some_and(|old| (rate / old.rate - 1.0).abs() >= params().p_same);
        let changed_at = if is_changed { measured_at } else { self.0.map_or(Time(i64::MIN / 2), |it| it.changed_at) };
        let hold = match self.0.filter(|old| (rate / old.rate - 1.0).abs() < params().p_same) {
            _ if params().p_mode == 1 && measured_at - changed_at < params().p_memory => params().policer_hold,
            // The limit has hardly grown yet, so this is no new finding.
            Some(old) if measured_at - old.measured_at < params().policer_hold * 0.25 => old.hold,
            Some(old) => (old.hold * params().p_growth).min(params().max_policer_hold),
            None => params().policer_hold,
        };
        let p = params();
        let swing = self.0.map_or(p.p_first, |old| (rate / old.rate).ln().abs().min(2.0).max(p.p_dead).sub(p.p_dead).max(old.swing * (-((measured_at - old.measured_at) / p.p_memory)).exp()));
        let hold = if p.p_mode == 2 { (p.p_k * swing.max(0.001).recip()).clamp(p.p_min, p.max_policer_hold) } else { hold };
        self.0 = Some(Limit { rate, measured_at, hold, changed_at, swing });
    }
}
