//! What the guides and the owner of a call have decided: the lock, the end, and rulings about
//! participants.
//!
//! Any two accounts merge to the same in any order, so relays pass on what is new to them and never
//! have to agree. The latest decision about each subject stands, with three exceptions.
//!
//! - One from an earlier [`Run`] of the call is void.
//! - Beyond a cut a guide may be obeyed after its removal. Its decisions fall once that removal is
//!   known, so the last few that they replaced are kept.
//! - A guide sends a decision to two relays, and one that was paused or cut off reads it late. So a
//!   decision is void once a later [`Turn`] of its guide is known, or a much earlier reading of the same.

mod act;
mod admission;
mod named_seats;
mod next_run;
mod omitted;
mod removal_filter;
mod run;
mod seat_set;
mod text;
mod threshold;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use self::act::{Act, Subject};
pub use self::act::{Author, Decision, LockId};
pub use self::admission::Admission;
use self::named_seats::NamedSeats;
use self::removal_filter::OmittedRemovals;
pub use self::run::{Finish, Run, RunMark, Threshold};
pub use self::seat_set::SeatSet;
use crate::room::{ParticipantId, Ruling, Turn};

/// The most rulings in one run of a call. None is ever forgotten, so one about somebody else is
/// then refused.
pub const MAX_RULED: usize = 4096;
/// Relays that cannot reach each other may each take rulings up to [`MAX_RULED`].
const MAX_MERGED: usize = 4 * MAX_RULED;
/// How many decisions are kept about one subject. Relays on the other side of a cut have the rest.
/// As many void ones are kept besides, so that they are not taken for news again.
const KEPT: usize = 4;

/// What the decisions say of one seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// Anybody with its token may come in, or a guide has let it in.
    Open,
    /// The call is locked, and the lock names the seat.
    Named,
    /// The call has only just been locked, and the seats that stay have yet to be named.
    Undecided,
    /// The call is locked against it.
    Locked,
    /// A guide has put it out.
    Removed,
    /// The call has been ended.
    Ended,
}

/// The decisions of a call, or some of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decisions {
    run: Run,
    acts: BTreeMap<Subject, Vec<Act>>,
    /// The seats that each lock names.
    named: BTreeMap<LockId, NamedSeats>,
    /// Each removal (true) and each undoing of one that has not fallen, by participant and time.
    removals: BTreeMap<(ParticipantId, Author), bool>,
    threshold: Option<Threshold>,
    omitted: Option<Box<OmittedRemovals>>,
}

impl Decisions {
    /// An account of decisions that have been made already.
    pub fn of(made: impl IntoIterator<Item = (Author, Decision)>) -> Self {
        Self::new(Run::default(), made.into_iter().map(|(by, decision)| Act { by, decision }))
    }

    fn new(run: Run, acts: impl IntoIterator<Item = Act>) -> Self {
        let mut decisions = Self { run, ..Self::default() };
        acts.into_iter().for_each(|act| _ = decisions.insert(act));
        decisions.review_removals();
        decisions
    }

    /// Whether it says nothing at all.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether anything has been decided in this run.
    pub fn has_any(&self) -> bool {
        !self.acts.is_empty()
    }

    /// Whether it holds nothing but rulings about participants.
    pub fn has_only_rulings(&self) -> bool {
        self.run == Run::default()
            && self.named.is_empty()
            && self.acts.keys().all(|subject| subject.is_participant())
    }

    /// The run that it belongs to.
    pub fn run(&self) -> Run {
        self.run
    }

    /// The lock that keeps newcomers out, unless their token names them or is a guide's.
    pub fn lock(&self) -> Option<LockId> {
        self.standing(Subject::Lock)?.lock()
    }

    /// Whether there is a [lock](Self::lock).
    pub fn is_locked(&self) -> bool {
        self.lock().is_some()
    }

    /// The seats that the lock names, once they are known.
    pub fn named_seats(&self) -> Option<&SeatSet> {
        Some(self.named.get(&self.lock()?)?.seats())
    }

    /// The seats that the present lock is to name, if these are `held`. A lock that replaces another, with no
    /// unlocking between, names those that passed that one: a seat is held for a while after it has been put out.
    pub fn seats_to_name(&self, held: SeatSet) -> SeatSet {
        let standing = self.standing(Subject::Lock);
        let locks = self.acts.get(&Subject::Lock).into_iter().flatten().copied();
        // A lock that was replaced before it had named its seats says nothing of them.
        let is_telling = |act: Act| act.lock().is_none_or(|it| self.named.contains_key(&it));
        let earlier = locks.filter(|&it| Some(it) < standing && it.lock() != self.lock());
        let earlier = Vec::from_iter(earlier.filter(|&it| is_telling(it)));
        let before = self.best(&earlier);
        let Some(named) = before.and_then(|it| self.named.get(&it.lock()?)) else {
            return held;
        };
        let was_let_in = |&it: &ParticipantId| {
            !self.is_removed(it) && self.standing(Subject::Entry(it)) > before
        };
        named.seats().union(&self.ruled_on().filter(was_let_in).collect())
    }

    /// Whether it has seats of any lock, even of one that it lacks.
    pub fn has_seats(&self) -> bool {
        !self.named.is_empty()
    }

    /// Whether any of those is a [large](SeatSet::is_large) set.
    pub fn has_many_seats(&self) -> bool {
        self.named.values().any(|named| named.seats().is_large())
    }

    /// Whether the call has been ended, and not opened again.
    pub fn is_ended(&self) -> bool {
        self.standing(Subject::End).is_some()
    }

    /// Whether it is the owner who has [ended](Self::is_ended) it.
    pub fn is_ended_by_owner(&self) -> bool {
        self.standing(Subject::End).is_some_and(|act| act.by.guide == ParticipantId::OWNER)
    }

    /// When it was [ended](Self::is_ended), in the order of [`Author::at_ms`].
    pub fn ended_ms(&self) -> Option<u64> {
        Some(self.standing(Subject::End)?.by.at_ms)
    }

    /// When the decision was made that this one would replace, or 0 if none stands.
    pub fn rival_ms(&self, decision: Decision) -> u64 {
        self.standing(decision.subject()).map_or(0, |it| it.by.at_ms)
    }

    /// Whether this decision stands, and is the owner's.
    pub fn has_owners(&self, decision: Decision) -> bool {
        let standing = self.standing(decision.subject());
        standing.is_some_and(|it| (it.decision, it.by.guide) == (decision, ParticipantId::OWNER))
    }

    /// Whether there are [`MAX_RULED`] rulings.
    pub fn is_saturated(&self) -> bool {
        let others = self.acts.keys().take_while(|subject| !subject.is_participant()).count();
        self.acts.len() - others >= MAX_RULED
    }

    /// Whether a guide has let a participant speak or has muted it, if either.
    pub fn may_speak(&self, participant: ParticipantId) -> Option<bool> {
        Some(self.standing(Subject::Voice(participant))?.ruling()? == Ruling::Allowed)
    }

    /// Whether the owner has muted a participant. That silences even a guide.
    pub fn is_muted_by_owner(&self, participant: ParticipantId) -> bool {
        let is_mute =
            |it: Act| it.ruling() == Some(Ruling::Muted) && it.by.guide == ParticipantId::OWNER;
        self.standing(Subject::Voice(participant)).is_some_and(is_mute)
    }

    /// Whether a guide has put a participant out of the call.
    pub fn is_removed(&self, participant: ParticipantId) -> bool {
        match self.standing(Subject::Entry(participant)) {
            Some(act) => act.ruling() == Some(Ruling::Removed),
            None => self.omitted.as_ref().is_some_and(|it| it.contains(participant)),
        }
    }

    /// Whether there is any ruling about a participant.
    pub fn is_ruled_on(&self, participant: ParticipantId) -> bool {
        [Subject::Entry, Subject::Voice].iter().any(|it| self.acts.contains_key(&it(participant)))
    }

    /// Those about whom there is a ruling, some of them twice.
    pub fn ruled_on(&self) -> impl Iterator<Item = ParticipantId> + '_ {
        self.acts.keys().filter_map(|subject| match *subject {
            Subject::Entry(participant) | Subject::Voice(participant) => Some(participant),
            Subject::Lock | Subject::End => None,
        })
    }

    /// Whether a seat may be used. One whose token names its viewer or is a guide's `passes_lock`.
    pub fn entry(&self, seat: ParticipantId, passes_lock: bool) -> Entry {
        if self.is_ended() {
            return Entry::Ended;
        } else if self.is_removed(seat) {
            return Entry::Removed;
        }
        let is_let_in = self.standing(Subject::Entry(seat)) > self.standing(Subject::Lock);
        match self.named_seats() {
            _ if passes_lock || is_let_in || !self.is_locked() => Entry::Open,
            Some(named) if named.contains(seat) => Entry::Named,
            Some(_) => Entry::Locked,
            None => Entry::Undecided,
        }
    }

    /// The guides whose decisions these are, some more than once.
    pub fn guides(&self) -> impl Iterator<Item = ParticipantId> + '_ {
        self.all().map(|act| act.by.guide)
    }

    /// A checksum of the decisions that stand.
    pub fn digest(&self) -> u32 {
        let text: String = self.all_standing().map(|act| act.to_string()).collect();
        crate::unit::checksum(text.as_bytes())
    }

    /// A `guide`'s new decision at `now_ms` on the call's clock, which outranks all that are known.
    /// It is empty if those make it void, or leave no room for it.
    pub fn deciding(
        &self,
        decision: Decision,
        (guide, turn): (ParticipantId, Option<Turn>),
        now_ms: u64,
    ) -> Self {
        let act = Act { by: Author { at_ms: now_ms.max(self.next_ms()), guide, turn }, decision };
        let is_taken = match (self.acts.get(&act.subject()), decision) {
            (Some(others), _) => !self.is_void(act, others),
            (None, Decision::Rule(whom, _)) => self.is_ruled_on(whom) || !self.is_saturated(),
            (None, _) => true,
        };
        Self::new(Run::default(), (is_taken && act.is_proper()).then_some(act))
    }

    /// The account which says that a lock names these seats.
    pub fn naming(lock: LockId, seats: SeatSet) -> Self {
        Self { named: [(lock, NamedSeats::new(seats, true))].into(), ..Self::default() }
    }

    /// Takes in another account, and returns what was new in it.
    pub fn adopt(&mut self, other: &Self) -> Self {
        let mut news = Self::default();
        if self.run.merge(other.run) != self.run {
            self.run = self.run.merge(other.run);
            news.run = self.run;
            self.acts.values_mut().for_each(|acts| acts.retain(|it| self.run.has(it.by)));
            self.acts.retain(|_, acts| !acts.is_empty());
            self.threshold = self.threshold_after(self.run.since_ms);
        }
        for act in other.all().filter(|&act| self.insert(act)) {
            news.acts.entry(act.subject()).or_default().push(act);
        }
        let has_entries = news.acts.keys().any(|it| matches!(it, Subject::Entry(_)));
        if has_entries || news.run != Run::default() {
            self.review_removals();
        }
        news.acts.retain(|&subject, new| {
            let kept = self.trim(subject);
            new.retain(|act| kept.contains(act));
            !new.is_empty()
        });
        if has_entries {
            self.review_removals();
            news.review_removals();
        }
        let locks: Vec<_> = self.locks().collect();
        self.named.retain(|lock, _| locks.contains(lock));
        for (&lock, named) in &other.named {
            if self.lacks_seats(lock, named) {
                let merged = self.named.get(&lock).map_or(named.clone(), |own| own.merge(named));
                self.named.insert(lock, merged);
                news.named.insert(lock, named.clone());
            }
        }
        if self.lacks_threshold_of(other) {
            (self.threshold, news.threshold) = (other.threshold, other.threshold);
        }
        news.omitted = self.adopt_omitted(other);
        news
    }

    /// Whether `other` has nothing that this lacks.
    pub fn includes(&self, other: &Self) -> bool {
        self.run.merge(other.run) == self.run
            && !other.all().any(|act| self.lacks(act))
            && !other.named.iter().any(|(&lock, named)| self.lacks_seats(lock, named))
            && !self.lacks_threshold_of(other)
            && !self.lacks_omitted_of(other)
    }

    /// The earliest time that is later than all it knows of.
    fn next_ms(&self) -> u64 {
        self.all().map(|act| act.by.at_ms.saturating_add(1)).fold(self.run.since_ms, u64::max)
    }

    fn all(&self) -> impl Iterator<Item = Act> + '_ {
        self.acts.values().flatten().copied()
    }

    fn all_standing(&self) -> impl Iterator<Item = Act> + '_ {
        self.acts.values().filter_map(|acts| self.best(acts))
    }

    fn locks(&self) -> impl Iterator<Item = LockId> + '_ {
        self.acts.get(&Subject::Lock).into_iter().flatten().filter_map(|act| act.lock())
    }

    fn has_fallen(&self, Act { by, .. }: Act) -> bool {
        let last = self.removals.range(..(by.guide, by)).next_back();
        last.is_some_and(|(&(participant, _), &is_removed)| participant == by.guide && is_removed)
    }

    fn is_void(&self, act: Act, others: &[Act]) -> bool {
        others.iter().any(|&other| other.voids(act) && !self.has_fallen(other))
    }

    fn best(&self, acts: &[Act]) -> Option<Act> {
        let valid =
            acts.iter().copied().filter(|&act| !self.has_fallen(act) && !self.is_void(act, acts));
        // Only the owner may open what the owner has ended, even if a guide has ended it too.
        valid.max_by_key(|&act| {
            (act.decision == Decision::End && act.by.guide == ParticipantId::OWNER, act)
        })
    }

    fn standing(&self, subject: Subject) -> Option<Act> {
        self.best(self.acts.get(&subject)?)
    }

    fn lacks(&self, act: Act) -> bool {
        self.run.has(act.by)
            && match self.acts.get(&act.subject()) {
                Some(acts) => !acts.contains(&act),
                None => !act.subject().is_participant() || self.acts.len() < MAX_MERGED,
            }
    }

    fn lacks_seats(&self, lock: LockId, named: &NamedSeats) -> bool {
        self.locks().any(|it| it == lock)
            && self.named.get(&lock).is_none_or(|own| !own.includes(named))
    }

    fn insert(&mut self, act: Act) -> bool {
        let lacks = self.lacks(act);
        if lacks {
            self.acts.entry(act.subject()).or_default().push(act);
        }
        lacks
    }

    /// Drops all but the few decisions about a subject that are kept, and returns those.
    fn trim(&mut self, subject: Subject) -> &[Act] {
        let mut all = self.acts.remove(&subject).unwrap_or_default();
        all.sort_by_key(|&act| (self.has_fallen(act), Reverse(act)));
        let (void, valid): (Vec<Act>, Vec<Act>) =
            all.iter().partition(|&&it| self.is_void(it, &all));
        // The newest lock with seats is kept until a later one has inherited them.
        let has_seats = |act: &Act| act.lock().is_some_and(|it| self.named.contains_key(&it));
        let named = valid.iter().position(has_seats).filter(|&at| at >= KEPT).map(|at| valid[at]);
        let kept = [valid, void].into_iter().flat_map(|acts| acts.into_iter().take(KEPT));
        let mut kept = Vec::from_iter(kept.chain(named));
        kept.extend(self.replaced_unlocking(&all).filter(|it| !kept.contains(it)));
        self.acts.entry(subject).or_insert(kept)
    }

    /// Takes the removals in their order, so that of two guides who have removed each other the first wins.
    fn review_removals(&mut self) {
        let mut rulings = Vec::new();
        for (subject, acts) in &self.acts {
            let Subject::Entry(participant) = *subject else { continue };
            let was_read_late = |act: Act| acts.iter().any(|&it| it < act && it.voids(act));
            rulings
                .extend(acts.iter().filter(|&&it| !was_read_late(it)).map(|&it| (it, participant)));
        }
        rulings.sort_unstable();
        self.removals.clear();
        for (act, participant) in rulings {
            if !self.has_fallen(act) {
                self.removals.insert((participant, act.by), act.ruling() == Some(Ruling::Removed));
            }
        }
    }
}

#[cfg(test)]
mod tests;
