//! Whether a stream began after its call had been ended, so that nothing of it is to be saved.

use panorelay_proto::units::{Time, TimeDelta};

/// The clock of a virtual machine may stand still without a trace, which makes a stream seem younger than it is.
/// So one that is older than this is always saved, and so is one whose frames play for longer than that.
const MAX_AGE: TimeDelta = TimeDelta::secs(10.0);
const MAX_LENGTH: TimeDelta = TimeDelta::secs(3.0);

/// When a stream was accepted.
pub struct Acceptance {
    /// The time by the camera's clock, or an earlier one.
    pub at: Time,
    /// Tells how long the machine has been suspended since. The camera's clock stands still meanwhile.
    pub suspended: Box<dyn Fn() -> TimeDelta + Send>,
}

impl Acceptance {
    /// Whether a stream that has come to this `length` is surely younger than an end of so long ago.
    pub(super) fn is_after_end(&self, now: Time, ended_ago: TimeDelta, length: TimeDelta) -> bool {
        let age = now - self.at + (self.suspended)();
        age < ended_ago.min(MAX_AGE) && length <= MAX_LENGTH
    }
}
