//! What a shard does when its core is short: first fewer bursts, then fewer tiles.

use panorelay_proto::units::{Rate, TimeDelta};

use super::egress::Usage;
use crate::params::egress::params;

/// In one tick a gap widens by this much for each whole core of excess load. It narrows by at most the second.
const WIDENING: TimeDelta = TimeDelta::ms(100);
const NARROWING: TimeDelta = TimeDelta::ms(2);
/// The first step by which a budget rises, as a share of the demand.
const RAISE: f64 = 0.02;
/// A head that moves faster than this, in degrees a second, is turning.
const TURNING_DEG_S: f32 = 40.0;

/// The least time between two bursts to one viewer. A burst costs more CPU than its bytes do, so bursts
/// are thinned before tiles are, and those of a turning head last.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Gaps {
    pub steady: TimeDelta,
    pub turning: TimeDelta,
}

impl Gaps {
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
    /// The steps in a row that have raised the budget.
    raises: u32,
    /// How many viewers have been served since the last step, and their lateness in all.
    served: (u32, TimeDelta),
    gaps: Gaps,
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
        // Gaps that can still widen will absorb as much lateness.
        let widening_left = params().max_gap - self.gaps.steady;
        let tolerated = (params().shed_after + widening_left) * f64::from(served);
        if self.busy <= params().shed_above_cpu || lateness < tolerated * 0.5 {
            // Feeds that are held back ask for little more than they get, so even steps would take ten seconds.
            let share = RAISE * (1.0 + f64::from(self.raises) * params().raise_growth);
            let raised = self.budget.map(|_| present + usage.demand * share);
            self.budget = raised.filter(|&raised| raised < usage.demand);
            self.raises = self.budget.map_or(0, |_| self.raises + 1);
        } else {
            self.raises = 0;
            if lateness >= tolerated {
                self.budget = Some((present * 0.95).max(usage.bases));
            }
        }
        self.budget.unwrap_or(Rate::UNLIMITED)
    }

    /// Adjusts the gaps toward what the core affords, and returns them. A relay is unsure how much
    /// wider gaps would save, so that of steady heads also widens as its CPU `fullness` nears 1.
    pub fn step_gaps(&mut self, fullness: f64) -> Gaps {
        let (params, Gaps { steady, turning }) = (params(), self.gaps);
        let step = |gap: TimeDelta, excess: f64, most: TimeDelta| {
            (gap + (WIDENING * excess).max(-NARROWING)).clamp(TimeDelta::ZERO, most)
        };
        let most = if steady < params.gap { turning } else { params.gap };
        let turning = step(turning, self.busy - params.shed_above_cpu, most);
        let most = (params.gap + turning).min(params.max_gap);
        let steady = step(steady, self.busy.max(fullness) - params.widen_above_cpu, most);
        self.gaps = Gaps { steady, turning };
        self.gaps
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
                    throttle.step_gaps(0.0);
                    throttle.step(&usage)
                };
                (0..100).map(step).last().unwrap()
            });
        let [all, bases] = [Rate::UNLIMITED, usage.bases];
        assert_eq!(budgets, [all, bases, all, bases, all]);
    }

    #[test]
    fn tiles_are_back_within_three_seconds_although_feeds_ask_for_little_more_than_they_get() {
        let (full, mut rate) = (Rate::mbps(1000.0), Rate::mbps(100.0));
        let mut throttle = Throttle { budget: Some(rate), ..Throttle::default() };
        for _ in 0..30 {
            let usage = Usage { demand: (rate * 1.3).min(full), ..Usage::default() };
            rate = throttle.step(&usage).min(usage.demand);
        }
        assert_eq!(rate, full);
    }

    /// The gaps in milliseconds after 10 s on a core whose `load` follows from them.
    fn settled(throttle: &mut Throttle, fullness: f64, load: impl Fn(f64, f64) -> f64) -> [i64; 2] {
        let ms = |gaps: Gaps| [0.0, -90.0].map(|speed| gaps.at([speed, 0.0]).as_ms());
        for _ in 0..100 {
            let [steady, turning] = ms(throttle.gaps);
            throttle.busy = load(steady, turning).min(1.0);
            throttle.step_gaps(fullness);
        }
        ms(throttle.gaps).map(|it| it.round() as i64)
    }

    #[test]
    fn the_gaps_are_as_wide_as_the_load_needs_and_turning_heads_get_one_last() {
        let mut throttle = Throttle::default();
        let gaps = [0.7, 0.98, 1.3, 1.67, 2.5, 1.3, 0.7].map(|load| {
            settled(&mut throttle, 0.0, |steady, turning| load - steady / 100.0 - turning / 200.0)
        });
        assert_eq!(gaps, [[0, 0], [20, 0], [45, 0], [65, 20], [78, 45], [45, 0], [0, 0]]);
    }

    #[test]
    fn steady_heads_get_a_gap_before_newcomers_are_refused() {
        assert_eq!(settled(&mut Throttle::default(), 0.95, |_, _| 0.4), [45, 0]);
    }
}
