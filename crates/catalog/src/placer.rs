//! Reads all that [placing](crate::placing) needs of a call, and says which records must change.
//!
//! A new take's first commit waits for that, and so does the [deletion](crate::deletion) of a visit. Other calls have their turn in the background: those with
//! takes of an earlier release or from during a rebuild, and those of which a visit has been deleted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use panorelay_proto::call::CallName;
use panorelay_proto::recording::{Extent, Key, Manifest};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;
use panorelay_store::{Op, Revision};

use crate::deletion::{Check, Proposal};
use crate::interface::{CatalogError, QueryId, Scope};
use crate::job::Place;
use crate::keys;
use crate::lookup::{Lookup, MAX_PAGE, Page};
use crate::params::params;
use crate::placing::{Circumstances, Whole, place};
use crate::rebuild::Epoch;
use crate::record::is_guarded;
use crate::results::Results;
use crate::terms::Terms;
use crate::{adoption, cluster_id};

/// How many calls are read at once in the background.
const AT_ONCE: usize = 4;
/// How many deleted visits are remembered. To forget one costs only a survey.
const REMEMBERED_DELETIONS: usize = 1024;

/// The reading of one call.
#[derive(Clone, Debug)]
struct Survey {
    call: CallName,
    /// The take whose commit waits, which may have no record yet.
    newcomer: Option<Manifest>,
    /// The deletion that waits.
    proposal: Option<Proposal>,
    lookup: Lookup,
    takes: Vec<Manifest>,
    foreign: BTreeSet<TakeId>,
    /// The takes that have writers.
    written: BTreeSet<Key>,
    /// The revisions of its [`guards`] before any of those was read.
    guards_at: Option<[Revision; 3]>,
    /// When to ask the store. Never, while it is being asked.
    due: Time,
}

/// The keys that are written with whatever could make a survey of a call untrue.
fn guards(call: &CallName) -> [String; 3] {
    [keys::visits(call), keys::growth(call), keys::deletions(call)]
}

/// What has come of a survey.
#[derive(Debug)]
pub enum Surveyed {
    Placed(Placed),
    /// How the deletion of this take stands, or why it is refused.
    Checked {
        key: Key,
        id: QueryId,
        outcome: Result<Check, CatalogError>,
    },
}

/// The places that a survey has found.
#[derive(Debug, Default)]
pub struct Placed {
    /// The take whose commit need wait no longer.
    pub newcomer: Option<Key>,
    /// The takes that have got a place, or that a deletion covers.
    pub changed: Vec<Place>,
    /// The revision of [`keys::deletions`] for which that holds.
    pub deletions_at: Option<Revision>,
}

/// One relay's surveys.
#[derive(Clone, Debug, Default)]
pub struct Placer {
    open: BTreeMap<QueryId, Survey>,
    waiting: BTreeSet<CallName>,
    waits_until: Time,
    /// When each take that has yet to be placed began, by its camera's word.
    began: BTreeMap<Key, Time>,
    /// The versions that are being written into a note which has others.
    joining: BTreeSet<Key>,
    /// The visits whose deletion has had its survey.
    spread: VecDeque<(CallName, Whole)>,
    /// Whether disks forget archived takes, so that a rebuilt catalog lacks those at first.
    pub relies_on_archive: bool,
    /// Until then, a store that was lost may still be getting the calls' records back.
    lacks_calls_until: Time,
    wall_clock_ms: u64,
}

impl Placer {
    /// Begins to place a take that is being committed. Without a query for it to wait for, that is done in the
    /// background.
    pub fn admit(&mut self, now: Time, id: Option<QueryId>, take: &Manifest, began: Option<Time>) {
        self.began.extend(began.map(|began| (take.key(), began)));
        match id {
            Some(id) => self.begin(now, id, take.call.clone()).newcomer = Some(take.clone()),
            None => self.review(&take.call),
        }
    }

    /// Begins to find out what a deletion would cover.
    pub fn check(&mut self, now: Time, id: QueryId, proposal: Proposal) {
        let call = proposal.key.call.clone();
        self.begin(now, id, call).proposal = Some(proposal);
    }

    fn begin(&mut self, due: Time, id: QueryId, call: CallName) -> &mut Survey {
        let lookup = Lookup::new(&Scope::Call(call.clone()), None, MAX_PAGE);
        let (newcomer, proposal, takes, foreign, written, guards_at) = Default::default();
        let survey =
            Survey { call, newcomer, proposal, lookup, takes, foreign, written, guards_at, due };
        self.open.entry(id).or_insert(survey)
    }

    /// Has a call surveyed in the background.
    pub fn review(&mut self, call: &CallName) {
        self.waiting.insert(call.clone());
    }

    /// The same for a tombstone that covers its visit, unless another of that visit has had that done. One survey
    /// gives all its takes their tombstones, and a take that comes later sees them.
    pub fn spread_deletion(&mut self, tombstone: &Manifest) {
        let whole = Whole::of(tombstone).filter(|_| is_guarded(&tombstone.key()));
        let visit = whole.map(|whole| (tombstone.call.clone(), whole));
        if visit.as_ref().is_none_or(|it| !self.spread.contains(it)) {
            self.review(&tombstone.call);
            self.spread.truncate(REMEMBERED_DELETIONS);
            visit.into_iter().for_each(|it| self.spread.push_front(it));
        }
    }

    /// The same for each call of which a listing shows a take that lacks its place or its tombstone.
    pub fn review_listed<'a>(
        &mut self,
        now: Time,
        takes: impl Iterator<Item = &'a Manifest> + Clone,
    ) {
        if self.waiting.is_empty() {
            // The listing's next page goes first.
            self.waits_until = self.waits_until.max(now + params().min_interval);
        }
        let visit = |it: &'a Manifest| Some((&it.call, Whole::of(it)?));
        let tombstones = takes.clone().filter(|it| it.extent == Some(Extent::Visit));
        let deleted: BTreeSet<_> = tombstones.filter_map(visit).collect();
        for take in takes.filter(|it| !it.deleted) {
            if is_overdue(take) || visit(take).is_some_and(|it| deleted.contains(&it)) {
                self.review(&take.call);
            }
        }
    }

    /// Notes that a take's record has its place.
    pub fn note_placed(&mut self, key: &Key) {
        self.began.remove(key);
        // Its note may have been deleted since the survey, by a relay that could not see this version yet.
        if self.joining.remove(key) {
            self.review(&key.call);
        }
    }

    /// Notes that the store has been lost or restored.
    pub fn note_loss(&mut self, now: Time) {
        self.spread.clear();
        self.lacks_calls_until = now + params().relay_timeout * 2.0;
    }

    pub fn deadline(&self, is_ready: bool) -> Time {
        let next = self.has_turn(is_ready).then_some(self.waits_until);
        self.open.values().map(|it| it.due).chain(next).min().unwrap_or(Time::NEVER)
    }

    fn has_turn(&self, is_ready: bool) -> bool {
        is_ready && self.open.len() < AT_ONCE && !self.waiting.is_empty()
    }

    /// The operations of each survey that is due.
    pub fn poll(
        &mut self,
        (now, wall_clock_ms): (Time, u64),
        is_ready: bool,
        last_id: &mut u64,
    ) -> Vec<(QueryId, Vec<Op>)> {
        self.wall_clock_ms = wall_clock_ms;
        while now >= self.waits_until
            && self.has_turn(is_ready)
            && let Some(call) = self.waiting.pop_first()
        {
            *last_id += 1;
            self.begin(now, QueryId(*last_id), call);
        }
        let ask = |(&id, survey): (&QueryId, &mut Survey)| {
            survey.due = Time::NEVER;
            let mut ops = survey.lookup.ops();
            ops.extend(Terms::ops(&survey.call));
            ops.extend([keys::ADOPTED, cluster_id::KEY].map(|key| Op::Get(key.into())));
            ops.extend(guards(&survey.call).map(Op::Get));
            (id, ops)
        };
        self.open.iter_mut().filter(|(_, it)| it.due <= now).map(ask).collect()
    }

    /// Takes in the store's answer, or that it gave none.
    pub fn absorb(
        &mut self,
        now: Time,
        id: QueryId,
        results: Option<&Results>,
    ) -> Option<Surveyed> {
        let survey = self.open.get_mut(&id)?;
        survey.due = if results.is_some() { now } else { now + params().min_interval * 2.0 };
        let results = results?;
        let found_at = guards(&survey.call).map(|it| results.revision_of(&it));
        let [visits_at, growth_at, deletions_at] = *survey.guards_at.get_or_insert(found_at);
        let page = survey.lookup.absorb(results).transpose()?;
        if let Ok(Page { items, next, .. }) = &page {
            survey.takes.extend(items.iter().map(|it| it.record.manifest(&it.key)));
            let written = items.iter().filter(|it| it.record.has_writer(&it.key));
            survey.written.extend(written.map(|it| it.key.clone()));
            survey.foreign.extend(adoption::foreign(items, results));
            if next.is_some() {
                survey.lookup =
                    Lookup::new(&Scope::Call(survey.call.clone()), next.as_ref(), MAX_PAGE);
                return None;
            }
        }
        let survey = self.open.remove(&id)?;
        let newcomer = survey.newcomer.as_ref().map(Manifest::key);
        let epoch = results.value::<Epoch>(keys::EPOCH).ok().flatten();
        if let Some(proposal) = survey.proposal {
            let outcome = page.and_then(|_| match epoch.is_some_and(|it| it.is_ready) {
                false => Ok(Check::NotBegun),
                true if proposal.is_safe(&survey.takes, &survey.written) => {
                    Ok(Check::Passed(growth_at))
                }
                true => Err(CatalogError::InUse),
            });
            return Some(Surveyed::Checked { key: proposal.key, id: proposal.id, outcome });
        }
        // Neither a rebuild nor another relay's damaged progress may keep a take from being saved.
        let Some(epoch) = epoch.filter(|it| it.is_ready && page.is_ok()) else {
            self.put_off(now, &survey.call);
            return Some(Surveyed::Placed(Placed { newcomer, ..Placed::default() }));
        };
        let changed = self.conclude(now, survey, visits_at, &epoch, results);
        Some(Surveyed::Placed(Placed { newcomer, changed, deletions_at: Some(deletions_at) }))
    }

    fn put_off(&mut self, now: Time, call: &CallName) {
        self.review(call);
        self.waits_until = now + params().heartbeat * 0.5;
    }

    fn conclude(
        &mut self,
        now: Time,
        Survey { call, newcomer, mut takes, foreign, .. }: Survey,
        visits_at: Revision,
        epoch: &Epoch,
        results: &Results,
    ) -> Vec<Place> {
        let own = newcomer.map(|mut own| {
            let key = own.key();
            takes.extract_if(.., |it| it.key() == key).for_each(|stored| own.merge(&stored));
            own
        });
        // The relay that commits a take knows its age, and so places it better.
        takes.retain(|it| !it.lacks_place() || is_overdue(it));
        takes.extend(own);
        let ages = self.began.range(Key::of_call(&call)).map(|(key, &at)| (key.clone(), now - at));
        let circumstances = Circumstances {
            terms: Terms::read(&call, results),
            cluster: cluster_id::ids_in(results).pop_first(),
            foreign,
            now_ms: self.wall_clock_ms,
            ages: ages.collect(),
        };
        let lacks_takes =
            self.relies_on_archive && results.value(keys::ADOPTED) != Ok(Some(epoch.number));
        let mut placed = takes.clone();
        place(&mut placed, &circumstances);
        // Takes of an earlier release are all there, so every survey groups them alike.
        let is_settled = |old: &Manifest| old.visit.is_some() || old.span_ms.is_none();
        let settled = takes.iter().zip(&placed).filter(|(old, _)| is_settled(old));
        let stored: BTreeSet<_> = settled.filter_map(|(_, new)| new.visit_id()).collect();
        let is_of_new_visit = |it: &Manifest| it.visit_id().is_some_and(|id| !stored.contains(&id));
        // Only one take begins a visit. The others are surveyed again when it has.
        let of_new_visits = placed.iter().filter(|it| !it.deleted && is_of_new_visit(it));
        let first = of_new_visits.min_by_key(|it| it.order()).map(Manifest::key);
        let mut changed = Vec::new();
        for (old, mut new) in takes.iter().zip(placed) {
            let is_first = first == Some(new.key());
            let must_wait = now < self.lacks_calls_until || is_of_new_visit(&new) && !is_first;
            if old.visit.is_none() && must_wait && !new.deleted {
                new.clone_from(old);
            } else if lacks_takes {
                new.rank = old.rank;
            }
            if new.lacks_place() {
                self.put_off(now, &call);
            } else if new.deleted || !old.lacks_place() {
                self.began.remove(&new.key());
            } else if !is_first && old.visit.is_none() && call.is_notebook() {
                self.joining.insert(new.key());
            }
            if new != *old {
                changed.push(Place { take: new, begins_visit_at: is_first.then_some(visits_at) });
            }
        }
        changed
    }
}

/// Whether a take lacks a place that no first commit is about to give it.
pub fn is_overdue(take: &Manifest) -> bool {
    take.lacks_place() && (!take.saved.is_empty() || take.is_closed())
}
