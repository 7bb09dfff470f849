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
    /// How many ticks of low load it takes until bursts need no gap.
    pressure: usize,
}

impl Throttle {
    /// Adjusts the bitrate limit toward the one that keeps the core busy but not late, and returns
    /// it.
    pub fn step(&mut self, usage: &Usage) -> Rate {
        let present = self.budget.unwrap_or(usage.demand).min(usage.demand);
        if self.busy > params().shed_above_cpu {
            self.budget = Some((present * 0.95).max(usage.bases));
        } else if self.busy < params().restore_below_cpu {
            let raised = self.budget.map(|_| present + usage.demand * 0.02);
            self.budget = raised.filter(|&raised| raised < usage.demand);
        }
        self.budget.unwrap_or(Rate::UNLIMITED)
    }

    /// Adjusts the gaps toward what the core affords. They also widen as the relay's CPU `fullness`
    /// nears 1, where it would refuse newcomers, since it counts each viewer at its present cost.
    pub fn step_gaps(&mut self, fullness: f64) {
        let (load, step) = (self.busy.max(fullness), params().narrow_ticks);
        let is_severe = load > (params().widen_above_cpu + params().shed_above_cpu) / 2.0;
        let most = step * (GAPS.len() - if is_severe { 1 } else { 2 });
        if load > params().widen_above_cpu {
            self.pressure = self.pressure.max((self.pressure + params().widen_ticks).min(most));
        } else if load < params().narrow_below_cpu || self.pressure > most {
            self.pressure = self.pressure.saturating_sub(1);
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
    fn a_busy_core_sheds_tiles_but_never_bases_and_recovers() {
        let usage =
            Usage { bases: Rate::mbps(100.0), demand: Rate::mbps(1500.0), ..Usage::default() };
        let mut throttle = Throttle { busy: 1.0, ..Throttle::default() };
        assert!(throttle.step(&usage) < usage.demand);
        assert_eq!((0..100).map(|_| throttle.step(&usage)).last(), Some(usage.bases));
        throttle.busy = 0.5;
        assert_eq!((0..100).map(|_| throttle.step(&usage)).last(), Some(Rate::UNLIMITED));
    }

    /// The gaps in milliseconds after so many ticks at a load.
    fn after(throttle: &mut Throttle, busy: f64, fullness: f64, ticks: usize) -> (i64, i64) {
        throttle.busy = busy;
        (0..ticks).for_each(|_| throttle.step_gaps(fullness));
        let [steady, turning] = [0.0, -90.0].map(|speed| throttle.gaps().at([speed, 0.0]).0 / 1000);
        (steady, turning)
    }

    #[test]
    fn the_gap_widens_at_once_holds_at_a_fair_load_and_narrows_slowly() {
        let mut throttle = Throttle::default();
        let loads =
            [(0.7, 50), (0.8, 1), (0.8, 2), (0.8, 50), (0.7, 50), (0.5, 10), (0.5, 10), (0.5, 20)];
        let gaps = loads.map(|(busy, ticks)| after(&mut throttle, busy, 0.0, ticks).0);
        assert_eq!(gaps, [0, 20, 45, 45, 45, 45, 20, 0]);
    }

    #[test]
    fn turning_heads_get_a_gap_only_while_the_shortage_is_severe() {
        let mut throttle = Throttle::default();
        let gaps = [(0.8, 50), (0.9, 2), (0.8, 50), (0.7, 20)]
            .map(|(busy, ticks)| after(&mut throttle, busy, 0.0, ticks));
        assert_eq!(gaps, [(45, 0), (45, 45), (45, 45), (45, 0)]);
    }

    #[test]
    fn bursts_are_thinned_before_newcomers_are_refused() {
        assert_eq!(after(&mut Throttle::default(), 0.4, 0.8, 4), (45, 0));
    }
}
