//! The cluster's wall clock, which is the median of its machines' clocks.
//!
//! A clock is given here by its *setting*: how far it is ahead of this node's monotonic clock. A setting stays
//! the same as time passes, so the last one carries the date through an outage, and through a step of one clock.
//!
//! The clocks that have been read place the median within an interval, as in Marzullo's algorithm. That is a
//! point if an odd number have all answered. It is wide if two clocks differ and no third one decides. Until it has
//! once been a point, a node goes by the date of another for which it has, or else by the median of the clocks that answer.

use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::units::TimeDelta;

/// A date, which is stored and sent as milliseconds since 1970. Unlike a [`Time`](crate::units::Time), it means the
/// same on every machine, and may jump either way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct WallTime(u64);

impl WallTime {
    /// So many milliseconds after 1970 began.
    pub const fn from_ms(ms: u64) -> Self {
        Self(ms)
    }

    /// So many seconds after 1970 began.
    pub const fn from_secs(secs: u64) -> Self {
        Self(secs.saturating_mul(1000))
    }

    /// Milliseconds since 1970.
    pub const fn ms(self) -> u64 {
        self.0
    }

    /// Whole seconds since 1970.
    pub const fn secs(self) -> u64 {
        self.0 / 1000
    }
}

impl Add<TimeDelta> for WallTime {
    type Output = Self;

    fn add(self, span: TimeDelta) -> Self {
        Self(self.0.saturating_add_signed(span.as_ms() as i64))
    }
}

impl Sub for WallTime {
    type Output = TimeDelta;

    /// Stored dates may be anything, so a span is cut off at about 270 years, which keeps sums from overflowing.
    fn sub(self, other: Self) -> TimeDelta {
        let ms = self.0.abs_diff(other.0).min(1 << 43) as i64;
        TimeDelta::ms(if self < other { -ms } else { ms })
    }
}

/// A clock that is no further than this from the median is left alone.
pub const TOLERANCE: TimeDelta = TimeDelta::ms(1000);

/// What a node knows of the cluster's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// The setting by which it dates things, and judges what has expired. A token must also outlast the `doubt`.
    pub setting: TimeDelta,
    /// Whether most clocks have ever agreed on it. It is then carried on while too few answer.
    pub is_borne_out: bool,
    /// Until they have, how far ahead the latest clock is that has answered. Its node may be going by that.
    pub lead: TimeDelta,
    /// Until they have, how far ahead the median of those that answer may be. That is more than 0 only in a tie.
    pub doubt: TimeDelta,
}

impl Estimate {
    /// The estimate of a node that has only this one clock to go by.
    pub fn of(setting: TimeDelta) -> Self {
        Self { setting, is_borne_out: false, lead: TimeDelta::ZERO, doubt: TimeDelta::ZERO }
    }

    /// The estimate of a node that knows most clocks to have agreed on this setting.
    pub fn agreed(setting: TimeDelta) -> Self {
        Self { is_borne_out: true, ..Self::of(setting) }
    }

    /// This one, unless no majority has borne it out and another node has `told` of a setting that one has. Two
    /// nodes that hear each other would otherwise go by different dates, and refuse each other's tokens.
    pub fn or_told(self, told: Option<TimeDelta>) -> Self {
        match told.filter(|_| !self.is_borne_out) {
            Some(told) if agree(told, self.setting) => Self::agreed(self.setting),
            Some(setting) => Self::agreed(setting),
            None => self,
        }
    }

    /// The estimate once the node has read its `own` machine's clock and has asked `others`, of which some may
    /// be silent.
    pub fn revised(self, own: TimeDelta, others: &[Option<TimeDelta>]) -> Self {
        let (bounds, heard) = (median_bounds(own, others), sorted(own, others));
        let is_borne_out = self.is_borne_out || bounds.is_some_and(|it| agree(it.0, it.1));
        let (earliest, latest) = match bounds {
            Some(bounds) if is_borne_out => bounds,
            None if is_borne_out => return self,
            // In a tie a node keeps its own clock. To follow another would give that one two votes on what expires.
            _ => (heard[(heard.len() - 1) / 2], heard[heard.len() / 2]),
        };
        let last = if self.is_borne_out { self.setting } else { own };
        let possible = earliest - TOLERANCE..=latest + TOLERANCE;
        let setting = [last, own].into_iter().find(|it| possible.contains(it));
        let setting = setting.unwrap_or(last.clamp(earliest, latest));
        match is_borne_out {
            true => Self::agreed(setting),
            false => {
                let doubt = if agree(latest, setting) { TimeDelta::ZERO } else { latest - setting };
                Self { lead: heard[heard.len() - 1] - setting, doubt, ..Self::of(setting) }
            }
        }
    }
}

/// Whether two settings are within the [`TOLERANCE`] of each other.
pub fn agree(one: TimeDelta, other: TimeDelta) -> bool {
    (one - other).0.abs() <= TOLERANCE.0
}

fn sorted(own: TimeDelta, others: &[Option<TimeDelta>]) -> Vec<TimeDelta> {
    let mut heard = Vec::from_iter(others.iter().flatten().copied().chain([own]));
    heard.sort_unstable();
    heard
}

/// The times that most of the clocks have passed, and that most have yet to pass. None unless most have answered.
pub fn median_bounds(
    own: TimeDelta,
    others: &[Option<TimeDelta>],
) -> Option<(TimeDelta, TimeDelta)> {
    let heard = sorted(own, others);
    let majority = others.len().div_ceil(2) + 1;
    Some((heard[heard.len().checked_sub(majority)?], heard[majority - 1]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SILENT: i64 = i64::MIN;

    fn minutes(it: i64) -> TimeDelta {
        TimeDelta::ms(it * 60_000)
    }

    /// The setting in minutes of a node that a majority had given the `last`, or that has just started.
    fn revised(last: Option<i64>, own: i64, others: &[i64]) -> i64 {
        let others = Vec::from_iter(others.iter().map(|&it| (it != SILENT).then(|| minutes(it))));
        let last = last.map_or(Estimate::of(minutes(own)), |it| Estimate::agreed(minutes(it)));
        last.revised(minutes(own), &others).setting.0 / minutes(1).0
    }

    #[test]
    fn a_minority_of_wrong_clocks_moves_no_node() {
        for wrong in [-60, 60] {
            assert_eq!(revised(Some(wrong), wrong, &[0, 0]), 0);
            assert_eq!(revised(Some(0), 0, &[wrong, 0]), 0);
            assert_eq!(revised(Some(wrong), wrong, &[0, 0, 0]), 0);
            assert_eq!(revised(Some(wrong), wrong, &[0, 0, wrong, 0]), 0);
            assert_eq!(revised(Some(wrong), wrong, &[0, SILENT, 0, 0]), 0);
            assert_eq!(revised(Some(0), 0, &[wrong, wrong, SILENT, SILENT]), 0);
        }
        assert_eq!(revised(Some(-60), -60, &[0, 60]), 0);
    }

    #[test]
    fn the_date_is_carried_through_a_step_that_most_clocks_have_not_made() {
        for others in [&[0][..], &[0, SILENT], &[SILENT, SILENT]] {
            assert_eq!(revised(Some(0), 60, others), 0);
            assert_eq!(revised(Some(0), -60, others), 0);
        }
    }

    #[test]
    fn a_step_that_most_clocks_have_made_is_followed() {
        assert_eq!(revised(Some(0), 60, &[]), 60);
        assert_eq!(revised(Some(0), -60, &[-60]), -60);
        assert_eq!(revised(Some(0), 0, &[60, 60]), 60);
    }

    #[test]
    fn two_clocks_that_have_never_agreed_each_stand_and_know_of_the_later() {
        for (own, other, lead) in [(0, 60, 60), (60, 0, 0)] {
            let it = Estimate::of(minutes(own)).revised(minutes(own), &[Some(minutes(other))]);
            let lead = minutes(lead);
            assert_eq!(it, Estimate { lead, doubt: lead, ..Estimate::of(minutes(own)) });
        }
    }

    #[test]
    fn a_clock_that_has_been_outvoted_counts_for_nothing_when_a_right_one_falls_silent() {
        let (right, fast) = (minutes(0), Some(minutes(60)));
        let unsure = Estimate::of(right).revised(right, &[fast, None]);
        let sure = unsure.revised(right, &[fast, Some(right)]);
        assert_eq!(sure, Estimate::agreed(right));
        assert_eq!(sure.revised(right, &[fast, None]), sure);
    }

    #[test]
    fn a_node_that_restarts_beside_one_other_takes_the_date_that_most_clocks_had_agreed_on() {
        let agreed = Estimate::agreed(minutes(0));
        for (own, other) in
            [(60, 0), (-60, 0), (0, 60), (0, -60)].map(|it| (minutes(it.0), minutes(it.1)))
        {
            let started = Estimate::of(own).revised(own, &[Some(other), None]);
            assert_eq!(started.or_told(Some(agreed.setting)), agreed);
            assert_eq!(agreed.revised(other, &[Some(own), None]).or_told(Some(own)), agreed);
        }
    }

    /// Every cluster of up to five clocks that are slow, right or fast, with any of them silent.
    #[test]
    fn no_node_goes_against_most_of_the_clocks_that_answer_it_or_leaves_a_right_date_for_a_minority()
     {
        // A silent clock may be right, so it does not count as wrong.
        let kinds = [-60, 0, 60, SILENT];
        for (count, own) in (0..5).flat_map(|count| [-60, 0, 60].map(|own| (count, own))) {
            for case in 0..4_usize.pow(count) {
                let others = Vec::from_iter((0..count).map(|it| kinds[case >> (2 * it) & 3]));
                let all = || others.iter().chain([&own]);
                let [slow, right, fast, silent] =
                    kinds.map(|kind| all().filter(|&&it| it == kind).count());
                let started = revised(None, own, &others);
                assert!(right <= slow + fast || started == 0, "{own} {others:?}");
                assert!(slow + fast > right || own != 0 || started == 0, "{own} {others:?}");
                if slow + fast < right + silent {
                    assert_eq!(revised(Some(0), own, &others), 0, "{own} {others:?}");
                }
            }
        }
    }
}
