//! The rate of a token-bucket policer, much as in BBR's long-term estimate.
//!
//! A policer passes bursts at the line rate and queues nothing, so dispersion and delay both miss
//! it. What it passes between two drops is exactly its rate. A buffer that was full before the first
//! packet came looks the same.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::params::params;

/// Two measured rates that differ by less than this share are of the same policer.
const SAME_RATE: f64 = 0.15;
/// How much longer a limit holds for each second in which the rate has been steady, after a first hold.
const HOLD_GAIN: f64 = 3.0;

#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: Rate,
    measured_at: Time,
    /// The first of the latest measurements that have all found the same rate.
    first: (Time, Rate),
}

#[derive(Debug, Default)]
pub(crate) struct Policer(Option<Limit>);

impl Policer {
    /// The highest rate to send at. To find out whether the policer is still there, it grows with
    /// the cube of the time since the last drop, as CUBIC's window does (RFC 9438). It grows the slower
    /// the longer the rate has been steady, since each try costs a few packets.
    pub fn limit(&self, now: Time) -> Rate {
        let Some(Limit { rate, measured_at, first: (since, _) }) = self.0 else {
            return Rate::UNLIMITED;
        };
        let (least, most) = (params().policer_hold, params().max_policer_hold);
        let hold = ((measured_at - since - least) * HOLD_GAIN).min(most).max(least);
        (rate * (1.0 + ((now - measured_at) / hold).powi(3))).min(Rate::UNLIMITED)
    }

    /// Takes in the `rate` that has passed up to a drop at `measured_at`.
    pub fn on_measured(&mut self, measured_at: Time, rate: Rate) {
        let is_same = |&(_, first): &(Time, Rate)| (rate / first - 1.0).abs() < SAME_RATE;
        let first = self.0.map(|old| old.first).filter(is_same).unwrap_or((measured_at, rate));
        self.0 = Some(Limit { rate, measured_at, first });
    }
}
