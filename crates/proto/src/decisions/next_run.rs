//! How one run of a call follows another, and what passes into it.

use super::act::{Act, Author, Decision, Subject};
use super::{Decisions, Finish, Run, SeatSet};
use crate::room::ParticipantId;
use crate::unit::TakeId;

impl Decisions {
    /// The new run that begins when the owner opens the call again, whose last take was `take`.
    pub fn reopening(&self, take: Option<TakeId>, now_ms: u64) -> Self {
        let since_ms = now_ms.max(self.next_ms());
        // Cameras number their takes by the wall clock, which serves if the last is not known here.
        let last = take.unwrap_or(TakeId(now_ms)).max(self.run.finish.take);
        let void = self.run.next_finish(last);
        let ends = self.acts.get(&Subject::End).into_iter().flatten();
        let ended_by = ends
            .filter(|it| it.by.turn.is_some())
            .max()
            .and_then(|it| Some((it.by.guide, it.by.turn?)));
        Self::new(Run { opened_ms: since_ms, since_ms, ended_by, void, ..Run::default() }, [])
    }

    /// The account which says that a take came to its end when the wall clock read `finished_s`.
    pub fn finishing(finish: Finish, finished_s: u64) -> Self {
        Self::new(Run { finish, finished_s, ..Run::default() }, [])
    }

    /// The account which says that another take has followed the last finish.
    pub fn going_on(&self) -> Self {
        Self::finishing(self.run.next_finish(TakeId::default()), 0)
    }

    /// The account which says that a take was finished, and that no other followed it soon.
    pub fn voiding_tickets_of(void: Finish) -> Self {
        Self::new(Run { void, ..Run::default() }, [])
    }

    /// The run that follows this one when the call has lain idle. It is ended if this one is, and
    /// keeps a lock of the owner's, which then names no seat.
    pub fn after_idle(&self) -> Self {
        let (number, since_ms) = (self.run.number.saturating_add(1), self.next_ms());
        let renew = |act: Act| Act { by: Author { at_ms: since_ms, turn: None, ..act.by }, ..act };
        let lasting = self.lasting_acts().filter(|act| act.decision != Decision::Unlock);
        let run = Run { number, since_ms, ..self.run };
        let mut next = Self::new(run, lasting.map(renew));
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

    /// Whether it holds a decision that ends with its run, and that `other` lacks.
    pub fn has_transient_news_for(&self, other: &Self) -> bool {
        let lasting = Vec::from_iter(self.lasting_acts());
        self.all().any(|act| !lasting.contains(&act) && other.lacks(act))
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
