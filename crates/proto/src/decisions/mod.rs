//! What the guides of a call have decided: the lock, and the rulings about participants.
//!
//! Any two accounts merge to the same in any order, so relays pass on what is new to them and never
//! have to agree. Beyond a cut a guide may be obeyed after its removal. So each decision names its
//! author and falls once that removal is known, and the last few that it replaced are kept.
//!
//! A guide sends a decision to two relays, and each gives it a version when it reads it. One that was
//! paused or cut off reads it late. So a decision also names its [`Turn`], and is void once a later one
//! of that guide's is known, or a much earlier reading of the same.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::access::Terms;
use crate::room::{
    Author, LockChange, MAX_RULINGS, ParticipantId, RoomState, Ruling, Turn, VersionedRuling,
};

/// The most participants that guides may rule on in one call. No ruling is ever forgotten, so one
/// about somebody else is then refused.
pub const MAX_RULED: usize = 4096;
/// Relays that cannot reach each other may each take rulings up to [`MAX_RULED`].
const MAX_MERGED: usize = 4 * MAX_RULED;
/// How many decisions are kept about one subject. Relays on the other side of a cut have the rest.
/// As many void ones are kept besides, so that a copy without its turn is known for what it is.
const KEPT: usize = 4;
/// A relay that reads a decision this many milliseconds after another has read it late. Versions count
/// seconds, so after less the two readings rank alike.
const LATE_MS: u64 = 1000;
/// So many of a ticket's rulings have their turns, the newest first. One that was read late is among those.
const PACKED_TURNS: usize = 8;
/// So many rulings fit in a message that may follow a link's hello before that has been accepted.
const RULINGS_PER_PART: usize = 64;
/// The hexadecimal digits of a packed ruling's participant, version, kind, time and guide. In JSON a
/// ticket's rulings would not fit in a viewer's message.
const PACKED: [usize; 5] = [12, 8, 1, 11, 12];
const KINDS: [Ruling; 3] = [Ruling::Allowed, Ruling::Muted, Ruling::Removed];

/// Whom a decision is about. None for the lock.
type Subject = Option<ParticipantId>;

/// One decision. Of two about one subject, the greater stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Act {
    is_removal: bool,
    version: u32,
    /// None for the lock, whose version says which way it went.
    ruling: Option<Ruling>,
    by: Option<Author>,
}

impl Act {
    fn new(version: u32, ruling: Option<Ruling>, by: Option<Author>) -> Self {
        Self { is_removal: ruling == Some(Ruling::Removed), version, ruling, by }
    }

    /// Whether `other` says no more. A relay of an earlier release passes it on without its author,
    /// or without its turn.
    fn includes(self, other: Self) -> bool {
        let without_turn = self.by.map(|by| Author { turn: None, ..by });
        [self.by, without_turn, None].into_iter().any(|by| other == Self { by, ..self })
    }

    /// Whether `other`, about the same subject, is its guide's earlier word or a late reading of this.
    fn voids(self, other: Self) -> bool {
        let (Some(own), Some(by)) = (self.by, other.by) else { return false };
        let (Some(Turn(own_page, later)), Some(Turn(page, number))) = (own.turn, by.turn) else {
            return false;
        };
        let is_late = later == number && by.at_ms.saturating_sub(own.at_ms) >= LATE_MS;
        !other.is_removal
            && (own.guide, own_page) == (by.guide, page)
            && (later > number || is_late)
    }

    fn about(self, subject: Subject) -> Option<VersionedRuling> {
        let Self { version, by, .. } = self;
        Some(VersionedRuling { participant: subject?, version, ruling: self.ruling?, by })
    }
}

/// The decisions of a call, or some of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decisions {
    acts: BTreeMap<Subject, Vec<Act>>,
    /// The first removal of each participant that has not fallen, if it names its author.
    ousted: BTreeMap<ParticipantId, Author>,
    last_removal: Option<Act>,
    /// When each removal that names its author was made, in order, and the highest version until then.
    removal_times: Vec<(u64, u32)>,
}

impl Decisions {
    /// The decisions that a message states.
    pub fn of(state: &RoomState) -> Self {
        let locks = state.locks.iter().map(|it| (it.version, Some(it.by)));
        Self::new(state.rulings.iter().copied(), locks.chain([(state.lock_changes, None)]))
    }

    fn new(
        rulings: impl IntoIterator<Item = VersionedRuling>,
        locks: impl IntoIterator<Item = (u32, Option<Author>)>,
    ) -> Self {
        let ruling = |it: VersionedRuling| {
            (Some(it.participant), Act::new(it.version, Some(it.ruling), it.by))
        };
        let locks = locks.into_iter().filter(|&(version, _)| version > 0);
        let locks = locks.map(|(version, by)| (None, Act::new(version, None, by)));
        let mut decisions = Self::default();
        for (subject, act) in rulings.into_iter().map(ruling).chain(locks) {
            decisions.insert(subject, act);
        }
        decisions.review();
        decisions
    }

    /// Whether nothing has been decided.
    pub fn is_empty(&self) -> bool {
        self.acts.is_empty()
    }

    /// Whether newcomers are kept out, unless their token names them or is a guide's.
    pub fn is_locked(&self) -> bool {
        self.lock_changes() % 2 == 1
    }

    /// Whether there are rulings on [`MAX_RULED`] participants.
    pub fn is_saturated(&self) -> bool {
        self.acts.len() - usize::from(self.acts.contains_key(&None)) >= MAX_RULED
    }

    /// See [`RoomState::lock_changes`].
    pub fn lock_changes(&self) -> u32 {
        self.standing(None).map_or(0, |it| it.version)
    }

    /// Who last locked or unlocked the call, and when.
    pub fn lock_author(&self) -> Option<Author> {
        self.standing(None)?.by
    }

    /// The version of the latest removal, which is above all before it, or else 0.
    pub fn last_removal(&self) -> u32 {
        self.last_removal.map_or(0, |it| it.version)
    }

    /// Like [`Self::last_removal`], of those that were made before `ms` on the call's clock.
    pub fn last_removal_before(&self, ms: u64) -> u32 {
        let count = self.removal_times.partition_point(|&(at_ms, _)| at_ms < ms);
        self.removal_times[..count].last().map_or(0, |&(_, version)| version)
    }

    /// The ruling that stands about a participant.
    pub fn ruling(&self, participant: ParticipantId) -> Option<Ruling> {
        self.standing(Some(participant))?.ruling
    }

    /// Whether a guide has put a participant out of the call.
    pub fn is_removed(&self, participant: ParticipantId) -> bool {
        self.ruling(participant) == Some(Ruling::Removed)
    }

    /// The guides whose decisions these are, some more than once.
    pub fn guides(&self) -> impl Iterator<Item = ParticipantId> + '_ {
        self.all().filter_map(|(_, act)| Some(act.by?.guide))
    }

    /// The lock, and as many rulings as one [`RoomState`] holds: removals first, then the newest.
    pub fn summary(&self) -> RoomState {
        let standing = self.acts.iter().filter_map(|(&it, acts)| Some((self.best(acts)?, it)));
        let mut standing: Vec<_> = standing.collect();
        standing.sort_by_key(|&(act, _)| Reverse(act));
        let rulings = standing.into_iter().filter_map(|(act, subject)| act.about(subject));
        let lock_changes = self.lock_changes();
        RoomState {
            rulings: rulings.take(MAX_RULINGS).collect(),
            lock_changes,
            locks: Vec::from_iter(
                self.lock_author().map(|by| LockChange { version: lock_changes, by }),
            ),
            ..RoomState::default()
        }
    }

    /// All that it holds, in one part or more. Removals go first, since they say which of the rest stand.
    pub fn parts(&self) -> Vec<RoomState> {
        let mut rulings: Vec<_> = self.all().filter_map(|(it, act)| act.about(it)).collect();
        rulings.sort_by_key(|it| (it.ruling != Ruling::Removed, it.by));
        let part =
            |it: &[VersionedRuling]| RoomState { rulings: it.into(), ..RoomState::default() };
        let mut parts: Vec<_> = rulings.chunks(RULINGS_PER_PART).map(part).collect();
        let locks = self.acts.get(&None).into_iter().flatten();
        let locks = locks.filter_map(|it| Some(LockChange { version: it.version, by: it.by? }));
        let (locks, lock_changes) = (locks.collect(), self.lock_changes());
        let last = parts.pop().unwrap_or_default();
        parts.push(RoomState { locks, lock_changes, ..last });
        parts
    }

    /// The rulings of its summary, as text for a ticket.
    pub fn pack(&self) -> String {
        let pack = |it: VersionedRuling| {
            let by = it.by.map_or([0, 0], |by| [by.at_ms, by.guide.0]);
            let fields = [it.participant.0, it.version.into(), it.ruling as u64, by[0], by[1]];
            let digits = fields.into_iter().zip(PACKED).map(|(it, width)| format!("{it:0width$x}"));
            // No participant has a number that does not fit.
            Some(digits.collect::<String>()).filter(|it| it.len() == PACKED.iter().sum::<usize>())
        };
        self.summary().rulings.into_iter().filter_map(pack).collect()
    }

    /// The turns of the first of those rulings that are no removals, likewise.
    pub fn pack_turns(&self) -> String {
        let rulings = self.summary().rulings.into_iter();
        let turns = rulings.filter(|it| it.ruling != Ruling::Removed && it.participant.0 < 1 << 48);
        let turns = turns.take(PACKED_TURNS).map(|it| match it.by.and_then(|by| by.turn) {
            Some(Turn(page, number)) => format!("{page:x}-{number:x}"),
            None => String::new(),
        });
        turns.collect::<Vec<_>>().join("/").trim_end_matches('/').to_owned()
    }

    /// The decisions that a ticket carries.
    pub fn unpack(terms: &Terms) -> Self {
        let mut rest = terms.ruled.as_str();
        let mut turns = terms.turns.split('/').map(|turn| {
            let (page, number) = turn.split_once('-')?;
            Some(Turn(u32::from_str_radix(page, 16).ok()?, u32::from_str_radix(number, 16).ok()?))
        });
        let next = || {
            let [participant, version, kind, at_ms, guide] = PACKED.map(|width| {
                let (digits, after) = rest.split_at_checked(width)?;
                rest = after;
                u64::from_str_radix(digits, 16).ok()
            });
            let ruling = *KINDS.get(kind? as usize)?;
            let turn = if ruling == Ruling::Removed { None } else { turns.next().flatten() };
            let by = Author { at_ms: at_ms?, guide: ParticipantId(guide?), turn };
            Some(VersionedRuling {
                participant: ParticipantId(participant?),
                version: version? as u32,
                ruling,
                by: (by.at_ms > 0).then_some(by),
            })
        };
        Self::new(std::iter::from_fn(next), [(terms.lock, terms.lock_by)])
    }

    /// Takes in another account, and returns what was new in it.
    pub fn adopt(&mut self, other: &Self) -> Self {
        let mut news = Self::default();
        for (subject, act) in other.all() {
            if self.insert(subject, act) {
                news.acts.entry(subject).or_default().push(act);
            }
        }
        if news.all().any(|(_, act)| act.is_removal) {
            self.review();
        }
        news.acts.retain(|subject, new| {
            let mut all = self.acts.remove(subject).unwrap_or_default();
            all.sort_by_key(|&act| Reverse(self.rank(act)));
            let kept = |is_void| {
                let (this, all) = (&*self, &all);
                all.iter().copied().filter(move |&it| this.is_void(it, all) == is_void).take(KEPT)
            };
            let acts: Vec<_> = kept(false).chain(kept(true)).collect();
            new.retain(|act| acts.contains(act));
            self.acts.insert(*subject, acts);
            !new.is_empty()
        });
        news.review();
        news
    }

    /// Whether `other` has nothing that this lacks.
    pub fn includes(&self, other: &Self) -> bool {
        !other.all().any(|(subject, act)| self.lacks(subject, act))
    }

    /// The decision of a `guide` that locks or unlocks the call at `now_ms` on its clock. Versions follow
    /// the clock, so that a decision outranks earlier ones that are not known where it is made.
    pub fn locking(&self, locked: bool, guide: ParticipantId, now_ms: u64) -> Self {
        let least = next_version(self.lock_changes(), now_ms);
        let version = least.saturating_add(u32::from((least % 2 == 1) != locked));
        Self::new([], [(version, Some(self.author(guide, now_ms)))])
    }

    /// The decision that replaces any ruling about a participant, except a removal. None if the
    /// call has as many as it may.
    pub fn ruling_on(
        &self,
        participant: ParticipantId,
        ruling: Ruling,
        guide: ParticipantId,
        now_ms: u64,
    ) -> Option<Self> {
        let rival = self.last_removal.filter(|_| ruling == Ruling::Removed);
        let last = rival.or(self.standing(Some(participant))).map_or(0, |it| it.version);
        let (version, by) = (next_version(last, now_ms), Some(self.author(guide, now_ms)));
        (self.acts.contains_key(&Some(participant)) || !self.is_saturated())
            .then(|| Self::new([VersionedRuling { participant, version, ruling, by }], []))
    }

    /// This new decision, as made in that turn of its guide's. Nothing, if what is `known` makes it void.
    pub fn in_turn(mut self, turn: Option<Turn>, known: &Self) -> Self {
        self.acts.retain(|subject, acts| {
            acts.iter_mut().filter_map(|act| act.by.as_mut()).for_each(|by| by.turn = turn);
            let others = known.acts.get(subject).map_or(&[][..], |it| it);
            !acts.iter().any(|&act| known.is_void(act, others))
        });
        self.review();
        self
    }

    fn author(&self, guide: ParticipantId, now_ms: u64) -> Author {
        let latest = self.all().filter_map(|(_, act)| act.by).max().map_or(0, |it| it.at_ms);
        Author { at_ms: now_ms.max(latest.saturating_add(1)), guide, turn: None }
    }

    fn all(&self) -> impl Iterator<Item = (Subject, Act)> + '_ {
        self.acts.iter().flat_map(|(&subject, acts)| acts.iter().map(move |&act| (subject, act)))
    }

    fn has_fallen(&self, act: Act) -> bool {
        act.by.is_some_and(|by| self.ousted.get(&by.guide).is_some_and(|&removal| removal < by))
    }

    fn is_void(&self, act: Act, others: &[Act]) -> bool {
        others.iter().any(|&other| other.voids(act) && !self.has_fallen(other))
    }

    /// Which decisions about a subject are kept. A guide's first removal is, since it fells the most.
    fn rank(&self, act: Act) -> impl Ord + use<> {
        let age = act.by.filter(|_| act.is_removal).map(Reverse);
        (!self.has_fallen(act), act.is_removal, age, act)
    }

    fn best(&self, acts: &[Act]) -> Option<Act> {
        acts.iter().copied().filter(|&act| !self.has_fallen(act) && !self.is_void(act, acts)).max()
    }

    fn standing(&self, subject: Subject) -> Option<Act> {
        self.best(self.acts.get(&subject)?)
    }

    fn lacks(&self, subject: Subject, act: Act) -> bool {
        match self.acts.get(&subject) {
            Some(acts) => !acts.iter().any(|it| it.includes(act)),
            None => subject.is_none() || self.acts.len() < MAX_MERGED,
        }
    }

    fn insert(&mut self, subject: Subject, act: Act) -> bool {
        let lacks = self.lacks(subject, act);
        if lacks {
            let acts = self.acts.entry(subject).or_default();
            acts.retain(|&it| !act.includes(it));
            acts.push(act);
        }
        lacks
    }

    /// Takes the removals in their order, so that of two guides who have removed each other the first wins.
    fn review(&mut self) {
        let mut removals: Vec<_> = self.all().filter(|(_, act)| act.is_removal).collect();
        removals.sort_by_key(|(_, act)| act.by);
        (self.ousted, self.last_removal, self.removal_times) = Default::default();
        for (subject, act) in removals {
            if let Some(participant) = subject.filter(|_| !self.has_fallen(act)) {
                self.last_removal = self.last_removal.max(Some(act));
                if let Some(by) = act.by {
                    self.ousted.entry(participant).or_insert(by);
                    let version = act.version.max(self.last_removal_before(u64::MAX));
                    self.removal_times.push((by.at_ms, version));
                }
            }
        }
    }
}

fn next_version(last: u32, now_ms: u64) -> u32 {
    last.saturating_add(1).max((now_ms / 1000).try_into().unwrap_or(u32::MAX))
}

#[cfg(test)]
mod tests;
