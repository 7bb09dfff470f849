//! Shows that no other flow is on a link, where the delay by itself could be their queue or a wander.
//!
//! A queue is first in, first out, so whatever other flows send between two of our bursts passes in the gap
//! between them. That gives two signs. Bursts that leave the link no idle time show how little the others take.
//! And the gap after a longer burst is shorter only if it was idle time: other flows need theirs whatever we send.

use panorelay_proto::units::TimeDelta;

use crate::params::params;

/// A burst that leaves the link idle for more than this share of the time says little about what others take.
const MOST_IDLE: f64 = 0.3;
/// Other feeds send once for each report, at 60 a second. Closer bursts may keep falling between theirs.
const LEAST_SPACING: TimeDelta = TimeDelta::ms(15);
/// What other flows take is a mean over the first time of dense bursts, and goes stale in the second.
const DENSE_MEMORY: TimeDelta = TimeDelta::ms(150);
const SPARSE_MEMORY: TimeDelta = TimeDelta::ms(40_000);
/// Bursts that are further apart are no steady flow, and count for no longer.
const MOST_SPACING: TimeDelta = TimeDelta::ms(45);
/// Between bursts that are closer together, the gap is mostly jitter.
const LEAST_FITTED_SPACING: TimeDelta = TimeDelta::ms(4);
/// How gaps give way is known after the first number of bursts, and is fitted over at most the second.
const FIRST_FITTED: u32 = 50;
const MOST_FITTED: u32 = 150;
/// Bursts must vary by more than the root of this to show it.
const LEAST_VARIANCE: f64 = 1e-4;
/// Each sign counts in full once it is this far beyond its threshold.
const DOUBT: f64 = 0.1;

/// One of our bursts, as the first packet of the next has ended it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cycle {
    /// The time from its sending to that of the next.
    pub spacing: TimeDelta,
    /// The part of that time in which a link that carried only our packets would have been idle.
    pub idle: TimeDelta,
    /// How long it took to arrive, and the gap after it.
    pub length: TimeDelta,
    pub gap: TimeDelta,
    /// How long the next was held up.
    pub wait: TimeDelta,
}

/// A least-squares line through recent points.
#[derive(Clone, Copy, Debug, Default)]
struct Line {
    points: u32,
    mean: [f64; 2],
    variance: f64,
    covariance: f64,
}

impl Line {
    fn add(&mut self, x: f64, y: f64) {
        self.points = (self.points + 1).min(MOST_FITTED);
        let (weight, [mean_x, mean_y]) = (f64::from(self.points).recip(), &mut self.mean);
        let beyond = x - *mean_x;
        *mean_x += beyond * weight;
        *mean_y += (y - *mean_y) * weight;
        self.variance += (beyond * (x - *mean_x) - self.variance) * weight;
        self.covariance += (beyond * (y - *mean_y) - self.covariance) * weight;
    }

    fn slope(&self) -> f64 {
        let is_known = self.points >= FIRST_FITTED;
        if is_known { self.covariance / (self.variance + LEAST_VARIANCE) } else { 0.0 }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Neighbours {
    /// The share of the link that other flows are known not to take.
    untaken: f64,
    /// The gap after a burst by the length of that burst, both as shares of the spacing.
    gaps: Line,
}

impl Neighbours {
    /// How sure it is that there are none, from 0 to 1. Gaps give way beside a light flow too, so they tell
    /// nothing to a sender that `has_sibling`, as a camera's trunks have on their uplink.
    pub fn absence(&self, has_sibling: bool) -> f64 {
        let by_dense_bursts = self.untaken - params().sole_from;
        let by_gaps = if has_sibling { 0.0 } else { -self.gaps.slope() - params().sole_give };
        (by_dense_bursts.max(by_gaps) / DOUBT).clamp(0.0, 1.0)
    }

    pub fn on_cycle(&mut self, Cycle { spacing, idle, length, gap, wait }: Cycle) {
        let share = |time: TimeDelta| (time / spacing).clamp(-1.0, 2.0);
        let is_dense = share(idle) < (1.0 - self.untaken).clamp(0.0, MOST_IDLE);
        let memory =
            if is_dense && spacing >= LEAST_SPACING { DENSE_MEMORY } else { SPARSE_MEMORY };
        self.untaken += (1.0 - share(gap) - self.untaken) * (spacing.min(MOST_SPACING) / memory);
        // Before a burst that met no delay, a shared link was idle too.
        if wait > params().jitter * 2.0 && (LEAST_FITTED_SPACING..MOST_SPACING).contains(&spacing) {
            self.gaps.add(share(length), share(gap));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_that_give_way_show_a_link_of_its_own_except_to_a_sender_with_a_sibling() {
        let after = |gap_ms: fn(i64) -> i64| {
            let mut neighbours = Neighbours::default();
            for length_ms in (4..12).cycle().take(200) {
                let [spacing, length, gap, wait] =
                    [20, length_ms, gap_ms(length_ms), 10].map(TimeDelta::ms);
                neighbours.on_cycle(Cycle { spacing, idle: spacing - length, length, gap, wait });
            }
            [false, true].map(|has_sibling| neighbours.absence(has_sibling))
        };
        assert_eq!([after(|length| 20 - length), after(|_| 12)], [[1.0, 0.0], [0.0, 0.0]]);
    }
}
