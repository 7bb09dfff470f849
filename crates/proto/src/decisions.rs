//! What the guides of a call have decided: the lock, and the rulings about participants.
//!
//! Any two accounts merge to the same in any order, so relays pass on what is new to them and never
//! have to agree.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::room::{MAX_RULINGS, ParticipantId, RoomState, Ruling, VersionedRuling};

/// The most participants that guides may rule on in one call. No ruling is ever forgotten, so one
/// about somebody else is then refused.
pub const MAX_RULED: usize = 4096;
/// Relays that cannot reach each other may each take rulings up to [`MAX_RULED`].
const MAX_MERGED: usize = 4 * MAX_RULED;

/// The decisions of a call, or some of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decisions {
    rulings: BTreeMap<ParticipantId, VersionedRuling>,
    /// See [`RoomState::lock_changes`].
    lock_changes: u32,
}

impl Decisions {
    /// The decisions that a message or a ticket states.
    pub fn new(rulings: &[VersionedRuling], lock_changes: u32) -> Self {
        let mut decisions = Self { lock_changes, ..Self::default() };
        rulings.iter().for_each(|&ruling| _ = decisions.insert(ruling));
        decisions
    }

    /// Whether nothing has been decided.
    pub fn is_empty(&self) -> bool {
        self.rulings.is_empty() && self.lock_changes == 0
    }

    /// Whether newcomers are kept out, unless their token names them or is a guide's.
    pub fn is_locked(&self) -> bool {
        self.lock_changes % 2 == 1
    }

    /// Whether there are rulings on [`MAX_RULED`] participants.
    pub fn is_saturated(&self) -> bool {
        self.rulings.len() >= MAX_RULED
    }

    /// See [`RoomState::lock_changes`].
    pub fn lock_changes(&self) -> u32 {
        self.lock_changes
    }

    /// The ruling that stands about a participant.
    pub fn ruling(&self, participant: ParticipantId) -> Option<Ruling> {
        self.rulings.get(&participant).map(|it| it.ruling)
    }

    /// Whether a guide has put a participant out of the call.
    pub fn is_removed(&self, participant: ParticipantId) -> bool {
        self.ruling(participant) == Some(Ruling::Removed)
    }

    /// All the rulings that stand.
    pub fn rulings(&self) -> impl Iterator<Item = VersionedRuling> + '_ {
        self.rulings.values().copied()
    }

    /// The lock, and as many rulings as one [`RoomState`] holds: removals first, then the newest.
    pub fn summary(&self) -> RoomState {
        let mut rulings: Vec<_> = self.rulings().collect();
        rulings.sort_by_key(|it| Reverse(it.precedence()));
        rulings.truncate(MAX_RULINGS);
        RoomState { rulings, lock_changes: self.lock_changes, ..RoomState::default() }
    }

    /// Takes in another account, and returns what was new in it.
    pub fn adopt(&mut self, other: &Self) -> Self {
        let news = other.rulings().filter(|&ruling| self.insert(ruling));
        let rulings = news.map(|it| (it.participant, it)).collect();
        let is_newer = other.lock_changes > self.lock_changes;
        self.lock_changes = self.lock_changes.max(other.lock_changes);
        Self { rulings, lock_changes: if is_newer { other.lock_changes } else { 0 } }
    }

    /// Whether `other` has nothing new.
    pub fn includes(&self, other: &Self) -> bool {
        other.lock_changes <= self.lock_changes && !other.rulings().any(|it| self.is_news(it))
    }

    /// The decision that locks or unlocks the call at `now_s` on its clock. Versions follow the
    /// clock, so that a decision outranks earlier ones that are not known where it is made.
    pub fn locking(&self, locked: bool, now_s: u32) -> Self {
        if locked == self.is_locked() {
            return Self::default();
        }
        let least = self.lock_changes.saturating_add(1).max(now_s);
        Self::new(&[], least.saturating_add(u32::from((least % 2 == 1) != locked)))
    }

    /// The decision that replaces any ruling about a participant, except a removal. None if the
    /// call has as many as it may.
    pub fn ruling_on(
        &self,
        participant: ParticipantId,
        ruling: Ruling,
        now_s: u32,
    ) -> Option<Self> {
        let last = self.rulings.get(&participant).map(|it| it.version);
        let version = last.unwrap_or(0).saturating_add(1).max(now_s);
        (last.is_some() || !self.is_saturated())
            .then(|| Self::new(&[VersionedRuling { participant, version, ruling }], 0))
    }

    fn is_news(&self, ruling: VersionedRuling) -> bool {
        match self.rulings.get(&ruling.participant) {
            Some(old) => ruling.precedence() > old.precedence(),
            None => self.rulings.len() < MAX_MERGED,
        }
    }

    fn insert(&mut self, ruling: VersionedRuling) -> bool {
        let is_news = self.is_news(ruling);
        if is_news {
            self.rulings.insert(ruling.participant, ruling);
        }
        is_news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rule(decisions: &mut Decisions, id: u64, ruling: Ruling) -> bool {
        let decision = decisions.ruling_on(ParticipantId(id), ruling, 0);
        decision.map(|it| decisions.adopt(&it)).is_some()
    }

    #[test]
    fn the_newest_ruling_stands_in_any_order_and_a_removal_is_final() {
        let (ann, bob) = (ParticipantId(1), ParticipantId(2));
        let mut old = Decisions::default();
        rule(&mut old, 1, Ruling::Muted);
        rule(&mut old, 2, Ruling::Removed);
        let mut new = old.clone();
        rule(&mut new, 1, Ruling::Allowed);
        rule(&mut new, 2, Ruling::Allowed);
        for (mut one, other) in [(old.clone(), &new), (new.clone(), &old)] {
            one.adopt(other);
            assert_eq!(
                [ann, bob].map(|it| one.ruling(it).unwrap()),
                [Ruling::Allowed, Ruling::Removed]
            );
            assert!(one.includes(other) && one.adopt(other).is_empty());
        }
        (3..1000).for_each(|id| _ = rule(&mut new, id, Ruling::Muted));
        assert!(new.summary().is_valid() && new.summary().removed() == [bob]);
    }

    #[test]
    fn a_call_with_too_many_rulings_refuses_another_and_forgets_none() {
        let mut all = Decisions::default();
        assert!((0..MAX_RULED as u64).all(|id| rule(&mut all, id, Ruling::Muted)));
        assert!(!rule(&mut all, u64::MAX, Ruling::Removed));
        assert!(rule(&mut all, 0, Ruling::Removed) && all.rulings().count() == MAX_RULED);
    }

    #[test]
    fn a_lock_outranks_an_earlier_unlocking_that_was_not_known() {
        let mut before = Decisions::default();
        for (locked, now_s) in [(true, 10), (false, 10), (true, 11), (false, 20)] {
            before.adopt(&before.locking(locked, now_s));
            assert_eq!(before.is_locked(), locked);
        }
        let mut after = Decisions::default().locking(true, 30);
        after.adopt(&before);
        assert!(after.is_locked());
    }
}
