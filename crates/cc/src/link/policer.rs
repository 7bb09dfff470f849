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

#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: Rate,
    measured_at: Time,
    hold: TimeDelta,
    /// Until when a swing of the rate is remembered.
    swings_until: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Policer(Option<Limit>);

impl Policer {
    /// The highest rate to send at. To find out whether the policer is still there, it grows with
    /// the cube of the time since the last drop, as CUBIC's window does (RFC 9438).
    pub fn limit(&self, now: Time) -> Rate {
        let Some(Limit { rate, measured_at, hold, .. }) = self.0 else { return Rate::UNLIMITED };
        (rate * (1.0 + ((now - measured_at) / hold).powi(3))).min(Rate::UNLIMITED)
    }

    /// Takes in the `rate` that has passed up to a drop at `measured_at`.
    pub fn on_measured(&mut self, measured_at: Time, rate: Rate) {
        let swings_until = self.0.map_or(measured_at, |old| {
            let has_swung = rate.max(old.rate) > rate.min(old.rate) * params().policer_swing;
            if has_swung { measured_at + params().policer_swing_memory } else { old.swings_until }
        });
        let hold = match self.0.filter(|old| (rate / old.rate - 1.0).abs() < SAME_RATE) {
            _ if measured_at < swings_until => params().swinging_policer_hold,
            // The limit has hardly grown yet, so this is no new finding.
            Some(old) if measured_at - old.measured_at < params().policer_hold * 0.25 => old.hold,
            Some(old) => (old.hold * HOLD_GROWTH).min(params().max_policer_hold),
            None => params().policer_hold,
        };
        self.0 = Some(Limit { rate, measured_at, hold, swings_until });
    }
}
