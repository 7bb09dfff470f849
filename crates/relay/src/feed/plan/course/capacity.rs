//! What it costs to have so many bytes due by each slot.
//!
//! Bytes go in the order of their deadlines, so those due by a slot say how early its frames arrive.
//! Arriving later than they could is a risk, since the link may fall or the view turn. Arriving
//! after they are due is of no use.

use glam::Vec4;

use super::slots::{SLOTS, Series, Slots};
use crate::feed::plan::Situation;
use crate::feed::plan::link::Bandwidth;
use crate::feed::plan::params::params as planner;
use crate::feed::plan::prices::params;

/// A *load* is bytes as seconds of the viewer's link, or of its budget if that is less.
#[derive(Clone, Debug)]
pub struct Capacity {
    /// The load of one byte.
    pub byte_s: f32,
    /// The load that delays nothing, the one that delays by `prices.deep_s`, and the most that arrives in time.
    limits: [Series; 3],
    /// What the square of a load beyond each of those costs.
    costs: [Series; 3],
}

impl Capacity {
    pub fn new(slots: &Slots, link: Bandwidth, it: &Situation<'_>) -> Self {
        let params = params();
        let [bandwidth, cap, budget] =
            [it.bandwidth, it.cap, it.budget].map(|it| it.0 as f32 / 8.0);
        let present = bandwidth.min(cap);
        let erratic = (link.fallen_share / params.erratic_share).min(1.0);
        let fill = between(params.fill, params.erratic_fill, erratic);
        let trusted = between(link.lasting[0], link.lasting[1], erratic * erratic) / 8.0;
        let lasting = (trusted.min(bandwidth) * fill).min(cap * planner().share_keep);
        let byte_s = 1.0 / present.min(budget).max(1.0);
        let is_turning = !it.forecast.is_resting() || it.forecast.calm_s < params.boost_s;
        let timely = if is_turning { present * params.turn_fill } else { present };
        let burst = it.burst_bytes as f32;
        let (mut easy, mut most) = ([0.0; SLOTS], [0.0; SLOTS]);
        for slot in 0..SLOTS {
            let due_s = slots.last_due_s[slot];
            // In how long the relay will have the slot's last frame. It is negative if it has that.
            let comes_s = due_s - slots.newest_due_s;
            let carried = comes_s * if comes_s > 0.0 { lasting } else { present };
            easy[slot] = byte_s * carried.min(burst + budget * (comes_s - params.budget_kept_s));
            let buffered = timely * (due_s.min(slots.newest_due_s) - params.margin_s);
            most[slot] = byte_s * (carried.max(0.0) + buffered).min(burst + budget * due_s);
        }
        let mut risk =
            slots.lasts_s.map(|it| it * between(params.risk, params.erratic_risk, erratic));
        risk[SLOTS - 1] = slots.lasts_s[SLOTS - 1] * params.last_risk;
        let (deep, wall) =
            (risk.map(|it| it * params.deep_risk), slots.lasts_s.map(|it| it * params.wall));
        Self {
            byte_s,
            limits: [easy, easy.map(|it| it + params.deep_s), most],
            costs: [risk, deep, wall],
        }
    }

    /// The same with this share of the cost of arriving too late.
    pub fn softened(&self, share: f32) -> Self {
        let [risk, deep, wall] = self.costs;
        Self { costs: [risk, deep, wall.map(|it| it * share)], ..*self }
    }

    /// Whether these `loads` use up more than the first part of the playout delay.
    pub fn is_strained(&self, loads: &Series) -> bool {
        (0..SLOTS).any(|slot| loads[slot] > self.limits[1][slot].max(0.0) + params().deep_s / 2.0)
    }

    /// With how many seconds to spare each slot's frames arrive, beside these `loads`.
    pub fn spare(&self, loads: &Series) -> Series {
        std::array::from_fn(|slot| self.limits[2][slot] - loads[slot])
    }

    /// The cost of each of four `loads` by a slot, `beside` that of the other tiles.
    #[inline(always)]
    pub fn cost(&self, slot: usize, loads: Vec4, beside: f32) -> Vec4 {
        let part = |part: usize| {
            let excess = loads + (beside - self.limits[part][slot]);
            excess.max(Vec4::ZERO) * (excess * self.costs[part][slot])
        };
        part(0) + part(1) + part(2)
    }

    /// The cost of the load by each slot, summed.
    pub fn total(&self, loads: &Series) -> f32 {
        let mut sums = Vec4::ZERO;
        for first in (0..SLOTS).step_by(4) {
            let four = |series: &Series| Vec4::from_slice(&series[first..]);
            let part = |part: usize| {
                let excess = (four(loads) - four(&self.limits[part])).max(Vec4::ZERO);
                excess * excess * four(&self.costs[part])
            };
            sums += part(0) + part(1) + part(2);
        }
        sums.element_sum()
    }

    /// What a little more would cost that is due by each slot, or after the last, beside these `loads`.
    pub fn prices(&self, loads: &Series) -> [f32; SLOTS + 1] {
        let mut prices = [0.0; SLOTS + 1];
        for first in (0..SLOTS).step_by(4) {
            let four = |series: &Series| Vec4::from_slice(&series[first..]);
            let part = |part: usize| {
                (four(loads) - four(&self.limits[part])).max(Vec4::ZERO) * four(&self.costs[part])
            };
            (2.0 * (part(0) + part(1) + part(2))).write_to_slice(&mut prices[first..]);
        }
        let mut sum = params().price;
        for price in prices.iter_mut().rev() {
            sum += *price;
            *price = sum;
        }
        prices
    }
}

fn between(from: f32, to: f32, part: f32) -> f32 {
    from + (to - from) * part
}
