//! Whether a home's link comes and goes.
//!
//! Of two relays, the sound one then says that it is cut off. The other cannot get that said, and
//! would seem the fitter whenever one of its answers came through.

use panorelay_proto::units::{Time, TimeDelta};

use super::params::params;

/// The times at which a home was silent or late.
#[derive(Debug, Default)]
pub(super) struct Lapses {
    is_lapsing: bool,
    /// The last moment of a lapse that was its own.
    last: Option<Time>,
    /// Whether that one began soon after another. A single one is only a pause.
    has_recurred: bool,
}

impl Lapses {
    /// Notes whether it `is_lapsing` now. That `is_own` unless the other home is silent too.
    pub fn update(&mut self, now: Time, is_lapsing: bool, is_own: bool) {
        if is_lapsing && is_own {
            self.has_recurred = self.is_recent(now) && (self.has_recurred || !self.is_lapsing);
            self.last = Some(now);
        }
        self.is_lapsing = is_lapsing;
    }

    /// Whether it has lapsed twice in a row, and has yet to be steady for long enough.
    pub fn is_flapping(&self, now: Time) -> bool {
        self.has_recurred && self.is_recent(now)
    }

    fn is_recent(&self, now: Time) -> bool {
        self.last.is_some_and(|at| now - at < params().link_timeout)
    }
}

/// For how much of the last second or so a home's feedback was late. A relay that runs only now and then
/// is never silent for long, and its lateness would pass for jitter.
#[derive(Debug, Default)]
pub(super) struct LateShare {
    share: f64,
    at: Time,
}

impl LateShare {
    /// Takes the `lateness` of feedback that has just come.
    pub fn add(&mut self, now: Time, lateness: TimeDelta) {
        if lateness > params().overtaken_timeout {
            let counted = lateness.min(params().silence_timeout) / params().link_timeout;
            (self.share, self.at) = (self.get(now) + counted, now);
        }
    }

    /// Whether it is late for a quarter of the time, and the `other` home on the same uplink far less.
    pub fn is_far_above(&self, now: Time, other: &Self) -> bool {
        self.get(now) > (4.0 * other.get(now)).max(0.25)
    }

    fn get(&self, now: Time) -> f64 {
        self.share * (-((now - self.at) / params().link_timeout).max(0.0)).exp()
    }
}
