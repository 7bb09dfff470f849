//! Exponential backoff for changes of home, which cost viewers sharpness and may not help.

use panorelay_proto::units::{Time, TimeDelta};

use super::params::params;

/// When the last change was, and how long the next must wait.
#[derive(Debug, Default)]
pub(super) struct Backoff(Option<(Time, TimeDelta)>);

impl Backoff {
    /// Whether there may be a change now, which is then counted. The wait is `first` again if none
    /// was needed for `memory` after it had passed.
    pub fn allows(&mut self, now: Time, first: TimeDelta, memory: TimeDelta) -> bool {
        let wait = match self.0 {
            Some((at, wait)) if now - at < wait => return false,
            Some((at, wait)) if now - at < wait + memory => wait * 2.0,
            _ => first,
        };
        self.0 = Some((now, wait.min(params().max_move_backoff)));
        true
    }

    /// The last change has helped, so it does not lengthen the next wait.
    pub fn relent(&mut self) {
        self.0.iter_mut().for_each(|(_, wait)| *wait = *wait * 0.5);
    }

    /// When the next change may be.
    pub fn next(&self) -> Option<Time> {
        self.0.map(|(at, wait)| at + wait)
    }

    /// When the last change was.
    pub fn last(&self) -> Option<Time> {
        self.0.map(|(at, _)| at)
    }
}
