//! What a shard does when its core is short: first fewer bursts, then fewer tiles.

use panorelay_proto::units::{Rate, TimeDelta};

use super::egress::Usage;
use crate::params::egress::params;

/// The least gaps between a viewer's bursts, from no shortage to the worst: a burst for each
/// report, every second one, or every third. A burst costs more CPU than its bytes do, so bursts
/// are thinned before tiles are. With a longer gap, one lost burst would look like a failure to the
/// viewer. A gap just short of a frame would fall in step with the camera, and age the picture.
const GAPS: [TimeDelta; 3] = [TimeDelta::ZERO, TimeDelta::ms(20), TimeDelta::ms(45)];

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

    /// Adjusts the gap between a viewer's bursts toward what the core affords, and returns it.
    pub fn step_gap(&mut self) -> TimeDelta {
        if self.busy > params().widen_above_cpu {
            self.pressure = (self.pressure + params().widen_ticks)
                .min(params().narrow_ticks * (GAPS.len() - 1));
        } else if self.busy < params().narrow_below_cpu {
            self.pressure = self.pressure.saturating_sub(1);
        }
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

    #[test]
    fn the_gap_widens_at_once_holds_at_a_fair_load_and_narrows_slowly() {
        let mut throttle = Throttle::default();
        let gaps =
            [(0.7, 50), (0.8, 1), (0.8, 2), (0.8, 50), (0.7, 50), (0.5, 10), (0.5, 10), (0.5, 20)];
        let gaps = gaps.map(|(busy, ticks)| {
            throttle.busy = busy;
            (0..ticks).map(|_| throttle.step_gap().0 / 1000).last().unwrap()
        });
        assert_eq!(gaps, [0, 20, 45, 45, 45, 45, 20, 0]);
    }
}
