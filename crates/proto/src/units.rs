//! Units of measure: instants, durations and bitrates.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Div, Mul, Neg, Sub, SubAssign};

use serde::{Deserialize, Serialize};

/// An instant on one host's own monotonic clock, in microseconds.
///
/// No two hosts' clocks are assumed to agree.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Time(pub i64);

impl Time {
    /// A deadline that never comes. Far enough from overflow that spans may be added to it.
    pub const NEVER: Self = Self(1 << 60);
}

/// In seconds, to the millisecond.
impl fmt::Display for Time {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:.3}", TimeDelta(self.0).as_secs())
    }
}

/// A signed duration, in microseconds.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct TimeDelta(pub i64);

impl TimeDelta {
    /// No time at all.
    pub const ZERO: Self = Self(0);

    /// A duration in milliseconds.
    #[inline]
    pub const fn ms(ms: i64) -> Self {
        Self(ms * 1000)
    }

    /// A duration in seconds.
    #[inline]
    pub const fn secs(secs: f64) -> Self {
        Self((secs * 1e6) as i64)
    }

    /// In seconds.
    #[inline]
    pub fn as_secs(self) -> f64 {
        self.0 as f64 * 1e-6
    }

    /// In milliseconds.
    #[inline]
    pub fn as_ms(self) -> f64 {
        self.0 as f64 * 1e-3
    }
}

/// A bitrate, in bits a second.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Rate(pub i64);

impl Rate {
    /// Nothing flows.
    pub const ZERO: Self = Self(0);
    /// More than any link carries.
    pub const UNLIMITED: Self = Self(1 << 42);

    /// A bitrate in megabits a second.
    #[inline]
    pub const fn mbps(mbps: f64) -> Self {
        Self((mbps * 1e6) as i64)
    }

    /// The rate that moves `bytes` in `span`.
    #[inline]
    pub fn of(bytes: usize, span: TimeDelta) -> Self {
        Self((bytes as f64 * 8e6 / span.0.max(1) as f64) as i64)
    }

    /// In megabits a second.
    #[inline]
    pub fn as_mbps(self) -> f64 {
        self.0 as f64 * 1e-6
    }

    /// How long `bytes` take at this rate.
    #[inline]
    pub fn time_for(self, bytes: usize) -> TimeDelta {
        TimeDelta((bytes as f64 * 8e6 / self.0.max(1) as f64) as i64)
    }

    /// How many bytes this rate moves in `span`; none in a negative one.
    #[inline]
    pub fn bytes_in(self, span: TimeDelta) -> usize {
        (self.0 as f64 * span.0 as f64 / 8e6) as usize
    }
}

macro_rules! additive {
    ($left:ident, $right:ident) => {
        impl Add<$right> for $left {
            type Output = Self;
            #[inline]
            fn add(self, other: $right) -> Self {
                Self(self.0 + other.0)
            }
        }
        impl Sub<$right> for $left {
            type Output = Self;
            #[inline]
            fn sub(self, other: $right) -> Self {
                Self(self.0 - other.0)
            }
        }
        impl AddAssign<$right> for $left {
            #[inline]
            fn add_assign(&mut self, other: $right) {
                self.0 += other.0;
            }
        }
        impl SubAssign<$right> for $left {
            #[inline]
            fn sub_assign(&mut self, other: $right) {
                self.0 -= other.0;
            }
        }
    };
}

macro_rules! scalable {
    ($name:ident) => {
        impl Mul<f64> for $name {
            type Output = Self;
            #[inline]
            fn mul(self, factor: f64) -> Self {
                Self((self.0 as f64 * factor) as i64)
            }
        }
        impl Div for $name {
            type Output = f64;
            #[inline]
            fn div(self, other: Self) -> f64 {
                self.0 as f64 / other.0 as f64
            }
        }
    };
}

additive!(Time, TimeDelta);
additive!(TimeDelta, TimeDelta);
additive!(Rate, Rate);
scalable!(TimeDelta);
scalable!(Rate);

impl Sub for Time {
    type Output = TimeDelta;
    #[inline]
    fn sub(self, other: Self) -> TimeDelta {
        TimeDelta(self.0 - other.0)
    }
}

impl Sum for Rate {
    #[inline]
    fn sum<I: Iterator<Item = Self>>(rates: I) -> Self {
        rates.fold(Self::ZERO, Add::add)
    }
}

impl Neg for TimeDelta {
    type Output = Self;
    #[inline]
    fn neg(self) -> Self {
        Self(-self.0)
    }
}
