//! Where the picture begins for those who are let in, so that they see nothing of the time before.

use super::act::{Act, Decision};
use super::{Decisions, Ruling, Threshold};

impl Act {
    pub(super) fn lets_in(&self) -> bool {
        matches!(self.decision, Decision::Unlock | Decision::Rule(_, Ruling::Admitted))
    }
}

impl Decisions {
    /// When any seat was last let in or the call was unlocked, even if that decision no longer stands.
    pub fn last_let_in_ms(&self) -> Option<u64> {
        self.all().filter(Act::lets_in).map(|act| act.by.at_ms).max()
    }

    /// The newest threshold, if it follows the decision that was made at this time.
    pub fn threshold_after(&self, at_ms: u64) -> Option<Threshold> {
        self.threshold.filter(|it| it.after_ms >= at_ms)
    }

    /// The account that holds only a threshold.
    pub fn with_threshold(threshold: Threshold) -> Self {
        Self { threshold: Some(threshold), ..Self::default() }
    }

    pub(super) fn lacks_threshold_of(&self, other: &Self) -> bool {
        other.threshold_after(self.run.since_ms) > self.threshold
    }
}
