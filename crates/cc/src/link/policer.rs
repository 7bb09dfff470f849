//! The rate of a token-bucket policer, much as in BBR's long-term estimate.
//!
//! A policer passes bursts at the line rate and queues nothing, so dispersion and delay both miss
//! it. What it passes between two drops is exactly its rate. A buffer that was full before the first
//! packet came looks the same.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::params::params;

/// Two measured rates that differ by less than this share are of the same policer.
const SAME_RATE: f64 = 0.15;
/// In one hold a limit grows by no more than this multiple of itself, which a thin link could not bear.
const MOST_GROWTH: f64 = 2.0;

#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: Rate,
    measured_at: Time,
    /// Since when the same rate has been found each time.
    steady_since: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Policer(Option<Limit>);

impl Policer {
    /// The highest rate to send at. To find out whether the policer is still there, it grows with the square
    /// of the time since the last drop, and the slower the longer the rate has been steady. As in AIMD, all
    /// flows gain the same bitrate, so that their shares of one policer meet.
    pub fn limit(&self, now: Time) -> Rate {
        let Some(Limit { rate, measured_at, steady_since }) = self.0 else {
            return Rate::UNLIMITED;
        };
        let params = params();
        let steady = measured_at - steady_since - params.policer_hold;
        let hold =
            (steady * params.policer_hold_gain).clamp(params.policer_hold, params.max_policer_hold);
        let growth = (params.policer_growth / rate.max(Rate(1))).min(MOST_GROWTH);
        (rate * (1.0 + growth * ((now - measured_at) / hold).powi(2))).min(Rate::UNLIMITED)
    }

    /// Takes in the `rate` that has passed up to a drop at `measured_at`.
    pub fn on_measured(&mut self, measured_at: Time, rate: Rate) {
        let same = self.0.filter(|old| (rate / old.rate - 1.0).abs() < SAME_RATE);
        let steady_since = same.map_or(measured_at, |old| old.steady_since);
        self.0 = Some(Limit { rate, measured_at, steady_since });
    }
}
