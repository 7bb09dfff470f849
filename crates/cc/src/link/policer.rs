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
    first: (Time, Rate),
    changes: f64,
}

#[derive(Debug, Default)]
pub(crate) struct Policer(Option<Limit>);

impl Policer {
    /// The highest rate to send at. To find out whether the policer is still there, it grows with
    /// the cube of the time since the last drop, as CUBIC's window does (RFC 9438).
    pub fn limit(&self, now: Time) -> Rate {
        let Some(Limit { rate, measured_at, mut hold, first, changes }) = self.0 else { return Rate::UNLIMITED };
        let p = params();
        if p.x12 > 0.0 {
            let least = p.policer_hold * (1.0 / (1.0 + p.x13 * changes));
            hold = hold.min(((measured_at - first.0 - p.policer_hold) * p.x12).max(least));
        }
        (rate * (1.0 + ((now - measured_at) / hold).powi(3))).min(Rate::UNLIMITED)
    }

    /// Takes in the `rate` that has passed up to a drop at `measured_at`.
    pub fn on_measured(&mut self, measured_at: Time, rate: Rate) {
        let hold = match self.0.filter(|old| (rate / old.rate - 1.0).abs() < SAME_RATE) {
            // The limit has hardly grown yet, so this is no new finding.
            Some(old) if measured_at - old.measured_at < params().policer_hold * 0.25 => old.hold,
            Some(old) => (old.hold * HOLD_GROWTH).min(params().max_policer_hold),
            None => params().policer_hold,
        };
        let is_same = |&(_, first): &(Time, Rate)| (rate / first - 1.0).abs() < SAME_RATE;
        let first = self.0.map(|old| old.first).filter(is_same).unwrap_or((measured_at, rate));
        let changes = self.0.map_or(0.0, |old| {
            let r = rate / old.rate;
            let kept = old.changes * (-(measured_at - old.measured_at).as_ms() / 20000.0).exp();
            (kept + f64::from(r > 1.3 + params().x14)).min(2.0)
        });
        self.0 = Some(Limit { rate, measured_at, hold, first, changes });
    }
}
