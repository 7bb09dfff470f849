//! Whether a home's link comes and goes.
//!
//! Of two relays, the sound one then says that it is cut off. The other cannot get that said, and
//! would seem the fitter whenever one of its answers came through.

use panorelay_proto::units::Time;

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
