//! The runs of a call. A name is used again and again, and neither a decision nor a ticket may pass
//! from one use into the next.
//!
//! A run is known by how the one before it ended. So a relay that knows nothing of a call has
//! nothing to say against the run that is under way, whatever its wall clock reads.

use serde::{Deserialize, Serialize};

use super::act::{Act, Author, Decision, Subject};
use super::{Decisions, SeatSet};
use crate::access::is_default;
use crate::room::ParticipantId;
use crate::unit::TakeId;

/// Where the present run of a call begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub struct Run {
    /// When the owner last opened the call after an end, in the order of [`Author::at_ms`].
    #[serde(skip_serializing_if = "is_default")]
    opened_ms: u64,
    /// Counts the runs since then.
    #[serde(skip_serializing_if = "is_default")]
    number: u32,
    /// Decisions from before this are of earlier runs.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) since_ms: u64,
    /// The last take whose tickets are void.
    #[serde(skip_serializing_if = "is_default")]
    last_void_take: TakeId,
}

impl Run {
    /// The later of two.
    pub(super) fn merge(self, other: Self) -> Self {
        Self { last_void_take: self.last_void_take.max(other.last_void_take), ..self.max(other) }
    }

    pub(super) fn has(self, by: Author) -> bool {
        by.at_ms >= self.since_ms
    }

    /// Whether a ticket that was `issued` in that run, during that take, no longer stands for its token.
    pub fn voids(self, issued: Self, take: Option<TakeId>) -> bool {
        match take {
            Some(take) => issued.last_void_take < self.last_void_take && self.follows(take),
            None => issued.opened_ms < self.opened_ms,
        }
    }

    /// Whether a take belongs to an earlier run.
    pub fn follows(self, take: TakeId) -> bool {
        take <= self.last_void_take
    }

    /// Whether it says that the `earlier` run has ended by lying idle.
    pub fn follows_idle(self, earlier: Self) -> bool {
        self.opened_ms == earlier.opened_ms
            && self.number > earlier.number
            && self.since_ms > earlier.since_ms
    }
}

impl Decisions {
    /// The new run that begins when the owner opens the call again, whose last take was `take`.
    pub fn reopening(&self, take: Option<TakeId>, now_ms: u64) -> Self {
        let since_ms = now_ms.max(self.next_ms());
        // Cameras number their takes by the wall clock, which serves if the last is not known here.
        let least = TakeId(self.run.last_void_take.0.saturating_add(1));
        let last_void_take = take.unwrap_or(TakeId(now_ms)).max(least);
        Self::new(Run { opened_ms: since_ms, number: 0, since_ms, last_void_take }, [])
    }

    /// The account which says that a take was finished, and that no other followed it soon.
    pub fn voiding_tickets_of(last_void_take: TakeId) -> Self {
        Self::new(Run { last_void_take, ..Run::default() }, [])
    }

    /// The run that follows this one when the call has lain idle. It is ended if this one is, and
    /// keeps a lock of the owner's, which then names no seat.
    pub fn after_idle(&self) -> Self {
        let (number, since_ms) = (self.run.number.saturating_add(1), self.next_ms());
        let by = Author { at_ms: since_ms, guide: ParticipantId::OWNER, turn: None };
        let lasting = self.lasting_acts().filter(|act| act.decision != Decision::Unlock);
        let run = Run { number, since_ms, ..self.run };
        let mut next = Self::new(run, lasting.map(|act| Act { by, ..act }));
        next.name_no_seat();
        next
    }

    /// These decisions in a run after `other`, which has wrongly taken the call for idle.
    pub fn outliving(&self, other: Run) -> Self {
        Self { run: Run { number: other.number.saturating_add(1), ..self.run }, ..self.clone() }
    }

    /// What a relay keeps of a call that it has had no part in for long: an end, and the owner's word.
    pub fn lasting(&self) -> Self {
        let mut lasting = Self::new(self.run, self.lasting_acts());
        lasting.name_no_seat();
        if lasting.has_any() || self.run.opened_ms > 0 { lasting } else { Self::default() }
    }

    fn lasting_acts(&self) -> impl Iterator<Item = Act> {
        // A guide's unlocking must last as long as the owner's lock that it has undone.
        let mut locks = self.acts.get(&Subject::Lock).into_iter().flatten();
        let has_owners = locks.any(|act| act.by.guide == ParticipantId::OWNER);
        let lock = self.standing(Subject::Lock).filter(|act| {
            act.by.guide == ParticipantId::OWNER || (has_owners && act.decision == Decision::Unlock)
        });
        lock.into_iter().chain(self.standing(Subject::End))
    }

    /// Gives the lock no seats, in the form that any better knowledge replaces.
    fn name_no_seat(&mut self) {
        let none = super::NamedSeats::new(SeatSet::default(), false);
        self.named.extend(self.lock().map(|lock| (lock, none)));
    }
}
