//! From when a seat may be sent what happens in a call.
//!
//! That is settled when the seat comes in, and its tickets record it. Decisions cannot tell it later: they do not
//! say who was there, and only the last few are kept.

use serde::{Deserialize, Serialize};

use super::act::{Act, Decision, Subject};
use super::{Decisions, ParticipantId, Ruling};

/// A seat's admission. Its times are in the order of [`Author::at_ms`](super::Author::at_ms).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 2]", into = "[u64; 2]")]
pub struct Admission {
    /// Its first moment: that of the unlocking or the ruling by which it came in, or else 0.
    pub since_ms: u64,
    /// The last lock, unlocking or ruling on its entry that it has been in the call for.
    through_ms: u64,
}

impl From<[u64; 2]> for Admission {
    fn from([since_ms, through_ms]: [u64; 2]) -> Self {
        Self { since_ms, through_ms }
    }
}

impl From<Admission> for [u64; 2] {
    fn from(admission: Admission) -> Self {
        [admission.since_ms, admission.through_ms]
    }
}

impl Admission {
    /// Whether its seat may be sent what was filmed, said or written at this time.
    pub fn covers(self, at_ms: u64) -> bool {
        at_ms >= self.since_ms
    }
}

impl Decisions {
    /// The admission of a seat that comes in now, with the `earlier` one that its ticket has. A seat that was
    /// away when it was let in, or when the call was unlocked, begins anew there.
    pub fn admission(
        &self,
        (seat, passes_lock): (ParticipantId, bool),
        earlier: Option<Admission>,
    ) -> Admission {
        let concerns =
            |it: &Act| earlier.is_none() || !passes_lock || it.subject() != Subject::Lock;
        self.begin_anew(seat, earlier.unwrap_or_default(), concerns)
    }

    /// The admission of a seat that has stayed connected. It begins anew only if the seat has been kept out
    /// meanwhile, as a relay learns that hears of a lock and of its undoing at once.
    pub fn lasting_admission(
        &self,
        (seat, passes_lock): (ParticipantId, bool),
        earlier: Admission,
    ) -> Admission {
        let is_named = |lock| self.named.get(&lock).is_some_and(|it| it.seats().contains(seat));
        let keeps_out = |act: Act| match act.lock() {
            Some(lock) => !passes_lock && !is_named(lock),
            None => act.ruling() == Some(Ruling::Removed),
        };
        let was_out_until = |let_in: &Act| {
            let unseen = self.on_entry_of(seat).filter(|it| it.by.at_ms > earlier.through_ms);
            unseen.filter(|it| it < let_in && !self.has_fallen(*it)).any(keeps_out)
        };
        self.begin_anew(seat, earlier, was_out_until)
    }

    /// Moves an admission up to each decision that lets its seat in, that it has missed, and that `counts`.
    fn begin_anew(
        &self,
        seat: ParticipantId,
        earlier: Admission,
        counts: impl Fn(&Act) -> bool,
    ) -> Admission {
        let unseen = || self.on_entry_of(seat).filter(|it| it.by.at_ms > earlier.through_ms);
        let let_in = unseen().filter(|it| it.lets_in() && counts(it));
        Admission {
            since_ms: let_in.map(|it| it.by.at_ms).fold(earlier.since_ms, u64::max),
            through_ms: unseen().map(|it| it.by.at_ms).fold(earlier.through_ms, u64::max),
        }
    }

    /// The decisions that have said whether a seat gets in, whether or not they still stand.
    fn on_entry_of(&self, seat: ParticipantId) -> impl Iterator<Item = Act> + '_ {
        let subjects = [Subject::Lock, Subject::Entry(seat)].into_iter();
        subjects.filter_map(|it| self.acts.get(&it)).flatten().copied()
    }

    /// The last unlocking before the lock that stands. Admissions depend on it for as long as the run lasts.
    pub(super) fn replaced_unlocking(&self, acts: &[Act]) -> Option<Act> {
        let lock = self.best(acts).filter(|it| it.decision == Decision::Lock)?;
        acts.iter().copied().filter(|it| it.decision == Decision::Unlock && *it < lock).max()
    }

    /// The same among all that it knows.
    pub(super) fn last_replaced_unlocking(&self) -> Option<Act> {
        self.replaced_unlocking(self.acts.get(&Subject::Lock)?)
    }
}
