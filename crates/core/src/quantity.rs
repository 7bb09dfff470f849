//! Moments, spans of time and bit rates.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Div, Mul, Neg, Sub, SubAssign};

use serde::{Deserialize, Serialize};

/// A moment on one party's own monotonic clock, in microseconds.
///
/// No two parties' clocks are assumed to agree.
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
        write!(out, "{:.3}", Span(self.0).as_secs())
    }
}

/// The signed distance between two moments, in microseconds.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Span(pub i64);

impl Span {
    /// No time at all.
    pub const ZERO: Self = Self(0);

    /// So many milliseconds.
    pub const fn ms(ms: i64) -> Self {
        Self(ms * 1000)
    }

    /// So many seconds.
    pub const fn secs(secs: f64) -> Self {
        Self((secs * 1e6) as i64)
    }

    /// In seconds.
    pub fn as_secs(self) -> f64 {
        self.0 as f64 * 1e-6
    }

    /// In milliseconds.
    pub fn as_ms(self) -> f64 {
        self.0 as f64 * 1e-3
    }
}

/// Bits a second.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Rate(pub i64);

impl Rate {
    /// Nothing flows.
    pub const ZERO: Self = Self(0);
    /// More than any link carries.
    pub const UNLIMITED: Self = Self(1 << 42);

    /// So many megabits a second.
    pub const fn mbps(mbps: f64) -> Self {
        Self((mbps * 1e6) as i64)
    }

    /// The rate that moves `bytes` in `span`.
    pub fn of(bytes: usize, span: Span) -> Self {
        Self((bytes as f64 * 8e6 / span.0.max(1) as f64) as i64)
    }

    /// In megabits a second.
    pub fn as_mbps(self) -> f64 {
        self.0 as f64 * 1e-6
    }

    /// How long `bytes` take at this rate.
    pub fn time_for(self, bytes: usize) -> Span {
        Span((bytes as f64 * 8e6 / self.0.max(1) as f64) as i64)
    }

    /// How many bytes this rate moves in `span`; none in a negative one.
    pub fn bytes_in(self, span: Span) -> usize {
        (self.0 as f64 * span.0 as f64 / 8e6) as usize
    }
}

macro_rules! additive {
    ($left:ident, $right:ident) => {
        impl Add<$right> for $left {
            type Output = Self;
            fn add(self, other: $right) -> Self {
                Self(self.0 + other.0)
            }
        }
        impl Sub<$right> for $left {
            type Output = Self;
            fn sub(self, other: $right) -> Self {
                Self(self.0 - other.0)
            }
        }
        impl AddAssign<$right> for $left {
            fn add_assign(&mut self, other: $right) {
                self.0 += other.0;
            }
        }
        impl SubAssign<$right> for $left {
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
            fn mul(self, factor: f64) -> Self {
                Self((self.0 as f64 * factor) as i64)
            }
        }
        impl Div for $name {
            type Output = f64;
            fn div(self, other: Self) -> f64 {
                self.0 as f64 / other.0 as f64
            }
        }
    };
}

additive!(Time, Span);
additive!(Span, Span);
additive!(Rate, Rate);
scalable!(Span);
scalable!(Rate);

impl Sub for Time {
    type Output = Span;
    fn sub(self, other: Self) -> Span {
        Span(self.0 - other.0)
    }
}

impl Sum for Rate {
    fn sum<I: Iterator<Item = Self>>(rates: I) -> Self {
        rates.fold(Self::ZERO, Add::add)
    }
}

impl Neg for Span {
    type Output = Self;
    fn neg(self) -> Self {
        Self(-self.0)
    }
}
