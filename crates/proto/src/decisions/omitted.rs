//! The removals that a ticket has no room for, as a Bloom filter.
//!
//! It counts only where those removals are not known otherwise. It then keeps out all of their seats, and by
//! chance a few others: one in 200 with 1,000 removals. A guide can let any of them in.

use super::act::{Act, Decision, Subject};
use super::removal_filter::OmittedRemovals;
use super::{Decisions, Ruling};

impl Decisions {
    /// The removals among these `acts`, and those that it knows only as omitted itself.
    pub(super) fn omitting(&self, acts: &[Act]) -> Option<Box<OmittedRemovals>> {
        let mut all = self.omitted.clone().unwrap_or_default();
        all.extend(acts.iter().filter_map(|act| match act.decision {
            Decision::Rule(seat, Ruling::Removed) => Some((seat, act.by.at_ms)),
            _ => None,
        }));
        (all.count > 0).then_some(all)
    }

    /// Whether those removals are of this run, and some of their seats have no ruling here.
    fn needs(&self, omitted: &OmittedRemovals) -> bool {
        let is_among =
            |it: &&Subject| matches!(**it, Subject::Entry(seat) if omitted.contains(seat));
        omitted.at_ms >= self.run.since_ms
            && self.acts.keys().filter(is_among).count() < omitted.count
    }

    pub(super) fn lacks_omitted_of(&self, other: &Self) -> bool {
        other.omitted > self.omitted && other.omitted.as_ref().is_some_and(|it| self.needs(it))
    }

    /// Drops its filter once that is not needed, and takes that of `other` if it is. Returns what is new.
    pub(super) fn adopt_omitted(&mut self, other: &Self) -> Option<Box<OmittedRemovals>> {
        self.omitted = self.omitted.take().filter(|it| self.needs(it));
        self.lacks_omitted_of(other).then(|| self.omitted.clone_from(&other.omitted))?;
        self.omitted.clone()
    }
}
