//! The cluster's wall clock, which is the median of its machines' clocks.
//!
//! A clock is given here by its *setting*: how far it is ahead of this node's monotonic clock. A setting stays
//! the same as time passes, so the last one carries the date through an outage, and through a step of one clock.
//!
//! The clocks that have been read place the median within an interval, as in Marzullo's algorithm. That is a
//! point if an odd number have all answered. It is wide if two clocks differ and no third one decides.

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
    /// The setting by which it dates things, and judges what has expired.
    pub setting: TimeDelta,
    /// The latest setting that another node may go by.
    pub latest: TimeDelta,
}

impl Estimate {
    /// The estimate of a node that has only this one clock to go by.
    pub fn of(setting: TimeDelta) -> Self {
        Self { setting, latest: setting }
    }

    /// The estimate once the node has read its `own` machine's clock and has asked `others`, of which some may
    /// be silent.
    pub fn revised(self, own: TimeDelta, others: &[Option<TimeDelta>]) -> Self {
        let heard = others.iter().flatten().copied();
        let Some((earliest, latest)) = median_bounds(own, others) else {
            return Self { latest: heard.fold(self.latest, TimeDelta::max), ..self };
        };
        let possible = earliest - TOLERANCE..=latest + TOLERANCE;
        let setting = [self.setting, own].into_iter().find(|it| possible.contains(it));
        let setting = setting.unwrap_or(self.setting.clamp(earliest, latest));
        Self { setting, latest: latest.max(setting) }
    }
}

/// The times that most of the clocks have passed, and that most have yet to pass. None unless most have answered.
pub fn median_bounds(
    own: TimeDelta,
    others: &[Option<TimeDelta>],
) -> Option<(TimeDelta, TimeDelta)> {
    let mut heard = Vec::from_iter(others.iter().flatten().copied().chain([own]));
    heard.sort_unstable();
    let majority = others.len().div_ceil(2) + 1;
    Some((heard[heard.len().checked_sub(majority)?], heard[majority - 1]))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SILENT: i64 = i64::MIN;

    /// The setting and the latest one in minutes, of a node that had gone by the `last`.
    fn revised(last: i64, own: i64, others: &[i64]) -> (i64, i64) {
        let minutes = |it: i64| TimeDelta::ms(it * 60_000);
        let others = Vec::from_iter(others.iter().map(|&it| (it != SILENT).then(|| minutes(it))));
        let Estimate { setting, latest } =
            Estimate::of(minutes(last)).revised(minutes(own), &others);
        (setting.0 / minutes(1).0, latest.0 / minutes(1).0)
    }

    #[test]
    fn a_minority_of_wrong_clocks_moves_no_node() {
        for wrong in [-60, 60] {
            assert_eq!(revised(wrong, wrong, &[0, 0]), (0, 0));
            assert_eq!(revised(0, 0, &[wrong, 0]), (0, 0));
            assert_eq!(revised(wrong, wrong, &[0, 0, 0]), (0, 0));
            assert_eq!(revised(wrong, wrong, &[0, 0, wrong, 0]), (0, 0));
            assert_eq!(revised(wrong, wrong, &[0, SILENT, 0, 0]), (0, 0));
            assert_eq!(revised(0, 0, &[wrong, wrong, SILENT, SILENT]).0, 0);
        }
        assert_eq!(revised(-60, -60, &[0, 60]), (0, 0));
    }

    #[test]
    fn the_date_is_carried_through_a_step_that_most_clocks_have_not_made() {
        for others in [&[0][..], &[0, SILENT], &[SILENT, SILENT]] {
            assert_eq!(revised(0, 60, others).0, 0);
            assert_eq!(revised(0, -60, others).0, 0);
        }
    }

    #[test]
    fn a_step_that_most_clocks_have_made_is_followed() {
        assert_eq!(revised(0, 60, &[]), (60, 60));
        assert_eq!(revised(0, -60, &[-60]), (-60, -60));
        assert_eq!(revised(0, 0, &[60, 60]), (60, 60));
    }

    #[test]
    fn two_clocks_that_have_never_agreed_each_stand_and_know_of_the_later() {
        assert_eq!(revised(0, 0, &[60]), (0, 60));
        assert_eq!(revised(60, 60, &[0]), (60, 60));
    }
}
