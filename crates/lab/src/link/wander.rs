//! A delay that wanders whatever is sent, as on radio, through a VPN or on a busy host.

use fastrand::Rng;
use panorelay_proto::units::{Time, TimeDelta};

/// The time between two draws.
const STEP: TimeDelta = TimeDelta::ms(50);
/// No draw is longer. It is under [`STEP`], so that a falling delay keeps packets in order.
const MOST: TimeDelta = TimeDelta(47_500);
/// An odd number that spreads consecutive draws over all seeds (2^64 over the golden ratio).
const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;

/// One direction's extra delay, which moves evenly from one exponential draw to the next.
#[derive(Clone, Copy, Debug)]
pub struct Wander {
    /// The mean of the distribution, before it is capped.
    pub mean: TimeDelta,
    /// Decides the draws.
    pub seed: u64,
}

impl Wander {
    /// The extra delay of a packet that sets out at a moment.
    pub fn at(self, time: Time) -> TimeDelta {
        if self.mean == TimeDelta::ZERO {
            return TimeDelta::ZERO;
        }
        let (step, within) = (time.0.div_euclid(STEP.0), time.0.rem_euclid(STEP.0));
        let (from, to) = (self.draw(step), self.draw(step + 1));
        from + TimeDelta(((to - from).0 * within).div_euclid(STEP.0))
    }

    /// The draws that cover a period, each with its moment. There are none if the mean is zero.
    pub fn draws(self, [from, until]: [Time; 2]) -> Vec<(Time, TimeDelta)> {
        if self.mean == TimeDelta::ZERO {
            return Vec::new();
        }
        let steps = from.0.div_euclid(STEP.0)..=until.0.div_euclid(STEP.0) + 1;
        steps.map(|step| (Time(step * STEP.0), self.draw(step))).collect()
    }

    fn draw(self, step: i64) -> TimeDelta {
        let uniform = Rng::with_seed(self.seed ^ (step as u64).wrapping_mul(SPREAD)).f64();
        (self.mean * -(1.0 - uniform).ln()).min(MOST)
    }
}

/// The extra delay at a moment, given [`Wander::draws`].
pub fn wander_at(draws: &[(Time, TimeDelta)], at: Time) -> TimeDelta {
    let next = draws.partition_point(|&(drawn, _)| drawn <= at);
    match draws.get(next.saturating_sub(1)..=next) {
        Some(&[(began, from), (ends, to)]) => from + (to - from) * ((at - began) / (ends - began)),
        _ => TimeDelta::ZERO,
    }
}
