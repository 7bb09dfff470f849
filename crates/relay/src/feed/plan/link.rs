//! What a plan may count on from a link whose bandwidth changes.

use std::cmp::Reverse;

use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;

use super::params::params;

/// A change of bandwidth by this factor is more than the estimate's noise.
const CHANGE: f64 = 1.25;
/// A link counts as unsteady for this long after a change, and after it is first seen.
const UNSTEADY_FOR: TimeDelta = TimeDelta::ms(20_000);

/// A link's bandwidth, in bits a second, seen over several periods.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    pub present: f32,
    /// The least over `rise_after`.
    pub lasting: f32,
    /// The least over `trust_after`, and 0 until the link has been measured or just after a fall.
    pub trusted: f32,
    /// Whether it has fallen within `trust_after`.
    pub has_fallen: bool,
    /// Whether it has changed lately, and so may well fall.
    pub is_unsteady: bool,
    /// The same, but false for a link that is only new.
    pub has_changed: bool,
}

/// The recent history of a link's bandwidth.
#[derive(Debug)]
pub struct LinkHistory {
    lasting: WindowedMin<Rate>,
    least: WindowedMin<Rate>,
    most: WindowedMin<Reverse<Rate>>,
    unsteady_until: Time,
    has_ever_changed: bool,
}

impl LinkHistory {
    pub fn new(now: Time) -> Self {
        Self {
            lasting: WindowedMin::new(params().rise_after),
            least: WindowedMin::new(params().trust_after),
            most: WindowedMin::new(params().trust_after),
            unsteady_until: now + UNSTEADY_FOR,
            has_ever_changed: false,
        }
    }

    /// Takes in the present bandwidth. One that is only a guess is not held against the link.
    pub fn observe(&mut self, now: Time, bandwidth: Rate, is_measured: bool) -> Outlook {
        if is_measured {
            self.lasting.push(now, bandwidth);
            self.least.push(now, bandwidth);
            self.most.push(now, Reverse(bandwidth));
        }
        let most = self.most.get().map_or(bandwidth, |most| most.0);
        if self.least.get().is_some_and(|least| most > least * CHANGE) {
            self.unsteady_until = now + UNSTEADY_FOR;
        }
        let has_fallen = most > bandwidth * CHANGE;
        self.has_ever_changed |= has_fallen;
        let trusted = if has_fallen { None } else { self.least.get() };
        Outlook {
            present: bandwidth.0 as f32,
            lasting: self.lasting.get().unwrap_or(bandwidth).0 as f32,
            trusted: trusted.unwrap_or(Rate::ZERO).0 as f32,
            has_fallen,
            is_unsteady: now < self.unsteady_until,
            has_changed: now < self.unsteady_until && self.has_ever_changed,
        }
    }
}
