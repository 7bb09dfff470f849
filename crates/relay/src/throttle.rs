//! What a shard does when its core is short: first fewer bursts, then fewer tiles.

use panorelay_proto::units::{Rate, TimeDelta};

use super::egress::Usage;
use crate::params::egress::params;

/// The gaps from no shortage to the worst. They allow a burst for each report, every second one, or
/// every third. A burst costs more CPU than its bytes do, so bursts are thinned before tiles are, and
/// those of a turning head last. With a longer gap, one lost burst would look like a failure to the
/// viewer. A gap just short of a frame would fall in step with the camera, and age the picture.
const GAPS: [Gaps; 4] = [Gaps::ms(0, 0), Gaps::ms(20, 0), Gaps::ms(45, 0), Gaps::ms(45, 45)];
/// A head that moves faster than this, in degrees a second, is turning.
const TURNING_DEG_S: f32 = 40.0;

/// The least time between two bursts to one viewer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Gaps {
    pub steady: TimeDelta,
    pub turning: TimeDelta,
}

impl Gaps {
    const fn ms(steady: i64, turning: i64) -> Self {
        Self { steady: TimeDelta::ms(steady), turning: TimeDelta::ms(turning) }
    }

    /// The gap for a viewer whose yaw and pitch change so fast.
    pub fn at(self, [yaw_deg_s, pitch_deg_s]: [f32; 2]) -> TimeDelta {
        let is_turning = yaw_deg_s.abs().max(pitch_deg_s.abs()) > TURNING_DEG_S;
        if is_turning { self.turning } else { self.steady }
    }
}

/// Limits a shard's bitrate and its rate of bursts to what its core can send.
#[derive(Debug, Default)]
pub(super) struct Throttle {
    pub busy: f64,
    budget: Option<Rate>,
    /// How many viewers have been served since the last step, and their lateness in all.
    served: (u32, TimeDelta),
    /// How many ticks of low load it takes until bursts need no gap.
    pressure: usize,
    /// The shard's viewers at the last step.
    viewers: u32,
}

impl Throttle {
    /// Notes how long after it was due a viewer was served.
    pub fn on_served(&mut self, lateness: TimeDelta) {
        self.served = (self.served.0 + 1, self.served.1 + lateness);
    }

    /// Adjusts the bitrate limit toward the one that keeps the core busy but not late, and returns
    /// it. A full core alone is no reason to shed: on thin links that saves next to nothing.
    pub fn step(&mut self, usage: &Usage) -> Rate {
        let present = self.budget.unwrap_or(usage.demand).min(usage.demand);
        let (served, lateness) = std::mem::take(&mut self.served);
        let tolerated = params().shed_after * f64::from(served);
        if self.busy <= params().shed_above_cpu || lateness < tolerated * 0.5 {
            let raised = self.budget.map(|_| present + usage.demand * 0.02);
            self.budget = raised.filter(|&raised| raised < usage.demand);
        } else if lateness >= tolerated {
            self.budget = Some((present * 0.95).max(usage.bases));
        }
        self.budget.unwrap_or(Rate::UNLIMITED)
    }

    /// Adjusts the gaps toward what the core affords. A relay admits viewers by their present cost, so
    /// the gaps also widen as its CPU `fullness` nears 1, and all the way while the shard gains viewers.
    pub fn step_gaps(&mut self, fullness: f64, usage: &Usage) {
        let is_filling = std::mem::replace(&mut self.viewers, usage.viewers) < usage.viewers;
        let (load, step) = (self.busy.max(fullness), params().narrow_ticks);
        let is_severe = self.busy > params().shed_above_cpu
            || is_filling && fullness > params().widen_above_cpu;
        let most = step * (GAPS.len() - if is_severe { 1 } else { 2 });
        if load < params().narrow_below_cpu.min(params().widen_above_cpu) || self.pressure > most {
            self.pressure = self.pressure.saturating_sub(1);
        } else if load > params().widen_above_cpu {
            self.pressure = (self.pressure + params().widen_ticks).min(most);
        }
    }

    pub fn gaps(&self) -> Gaps {
        GAPS[self.pressure.div_ceil(params().narrow_ticks)]
    }

    /// Whether it holds tiles back.
    pub fn sheds(&self) -> bool {
        self.budget.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_core_sheds_tiles_once_it_is_late_but_never_bases_and_recovers() {
        let usage =
            Usage { bases: Rate::mbps(100.0), demand: Rate::mbps(1500.0), ..Usage::default() };
        let mut throttle = Throttle { busy: 1.0, ..Throttle::default() };
        let budgets =
            [(1.0, 10), (1.0, 50), (1.0, 2), (1.0, 50), (0.5, 50)].map(|(busy, late_ms)| {
                throttle.busy = busy;
                let step = |_| {
                    throttle.on_served(TimeDelta::ms(late_ms));
                    throttle.step(&usage)
                };
                (0..100).map(step).last().unwrap()
            });
        let [all, bases] = [Rate::UNLIMITED, usage.bases];
        assert_eq!(budgets, [all, bases, all, bases, all]);
    }

    /// The gaps in milliseconds after so many ticks at a load.
    fn after(throttle: &mut Throttle, busy: f64, ticks: usize) -> (i64, i64) {
        throttle.busy = busy;
        (0..ticks).for_each(|_| throttle.step_gaps(0.0, &Usage::default()));
        let [steady, turning] = [0.0, -90.0].map(|speed| throttle.gaps().at([speed, 0.0]).0 / 1000);
        (steady, turning)
    }

    #[test]
    fn the_gap_widens_at_once_holds_at_a_fair_load_and_narrows_slowly() {
        let mut throttle = Throttle::default();
        let loads =
            [(0.7, 50), (0.8, 1), (0.8, 2), (0.8, 50), (0.7, 50), (0.5, 10), (0.5, 10), (0.5, 20)];
        let gaps = loads.map(|(busy, ticks)| after(&mut throttle, busy, ticks).0);
        assert_eq!(gaps, [0, 20, 45, 45, 45, 45, 20, 0]);
    }

    #[test]
    fn turning_heads_get_a_gap_only_while_the_shortage_is_severe() {
        let mut throttle = Throttle::default();
        let gaps = [(0.9, 50), (1.0, 2), (0.9, 10), (0.9, 10)]
            .map(|(busy, ticks)| after(&mut throttle, busy, ticks));
        assert_eq!(gaps, [(45, 0), (45, 45), (45, 45), (45, 0)]);
    }

    #[test]
    fn bursts_are_thinned_before_newcomers_are_refused() {
        let gaps = [0, 1].map(|joining| {
            let mut throttle = Throttle { busy: 0.4, ..Throttle::default() };
            for tick in 0..10 {
                throttle.step_gaps(0.8, &Usage { viewers: tick * joining, ..Usage::default() });
            }
            throttle.gaps()
        });
        assert_eq!(gaps, [Gaps::ms(45, 0), Gaps::ms(45, 45)]);
    }
}
