//! A home's list of all the seats of a call.
//!
//! It is soft state: each relay tells a new home all its seats. The word of a relay that has fallen
//! silent stands for as long as a lease lasts, so its viewers take their leases to other relays.
//!
//! It shares a thread with the call's media, so whatever concerns all seats is done in steps of [`STEP`].
//! A small call's first step is its last.

mod record;
mod search;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use panorelay_proto::decisions::{Entry, SeatSet};
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::Member;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{SeatChange, SeatUse, Verdict};

use self::record::{Holder, PRESENT, Record, shares, verdicts};
pub(crate) use self::record::{Reporter, Setting};
pub(crate) use self::search::Search;
use crate::admission::params::params as admission_params;
use crate::params::session::params;

/// How many seats are dealt with in one step, which then takes about half a millisecond.
pub(crate) const STEP: usize = 1024;

/// What is done to every seat in turn.
#[derive(Default)]
struct Sweep {
    next: ParticipantId,
    /// The links whose word is forgotten.
    expired: BTreeSet<ConnId>,
    /// Whether the seats that those had no part in are reviewed too.
    reviews_all: bool,
}

#[derive(Default)]
pub(crate) struct Ledger {
    records: BTreeMap<ParticipantId, Record>,
    knocking: BTreeSet<ParticipantId>,
    /// The seats that a lock would have to name, as of their last reviews.
    held: SeatSet,
    /// The seats that have changed since their last reviews.
    changed: BTreeSet<ParticipantId>,
    /// The seats whose time will have run out.
    due: BTreeSet<(Time, ParticipantId)>,
    /// The sweep that is under way, and the one that has been needed since that began.
    sweep: Option<Sweep>,
    next_sweep: Option<Sweep>,
    /// Each link that has reported seats, and when it closed.
    reporters: BTreeMap<ConnId, Option<Time>>,
    /// For each link, until when each seat of its blocks may yet be reported as given.
    blocks: BTreeMap<ConnId, VecDeque<Time>>,
    /// The seats that count towards the call's limit, and the guides' among them.
    places: BTreeSet<ParticipantId>,
    guides: BTreeSet<ParticipantId>,
    /// How many may, if there is a limit and all who are in the call have had time to be reported.
    pub limit: Option<u32>,
    /// What shards have yet to be told.
    pub verdicts: BTreeMap<Reporter, Vec<(usize, ParticipantId, Verdict)>>,
}

impl Ledger {
    /// Notes a seat that this home has just given.
    pub fn issue(&mut self, now: Time, id: ParticipantId, passes_lock: bool) {
        let record = self.records.entry(id).or_insert_with(|| Record::new(now));
        let times =
            [params().arrival_time, admission_params().assignment_timeout].map(|it| now + it);
        record.hold(now, record.held_until.max(times[0]));
        record.leased_until = record.leased_until.max(times[1]);
        (record.arrives_until, record.fed_until, record.has_left) = (times[1], None, false);
        (record.passes_lock, record.is_admitted) = (passes_lock, true);
        self.held.set(id, !passes_lock);
        self.places.insert(id);
        self.due.extend(times.map(|at| (at, id)));
    }

    /// Notes that the relay on a link may give so many seats.
    pub fn reserve(&mut self, now: Time, conn: ConnId, count: u32) {
        let until = now + admission_params().block_life + admission_params().answer_timeout;
        self.blocks.entry(conn).or_default().extend((0..count).map(|_| until));
    }

    /// How many seats other relays may have given, or may yet give, that it does not know of.
    pub fn in_blocks(&self) -> usize {
        self.blocks.values().map(VecDeque::len).sum()
    }

    pub fn on_change(&mut self, now: Time, reporter: Reporter, change: &SeatChange) {
        let SeatChange { seat: id, shard, usage, has_lease, passes_lock, .. } = *change;
        self.changed.insert(id);
        if usage == SeatUse::Issued {
            reporter.and_then(|conn| self.blocks.get_mut(&conn)?.pop_front());
            return self.issue(now, id, passes_lock);
        }
        self.reporters.extend(reporter.map(|conn| (conn, None)));
        let record = self.records.entry(id).or_insert_with(|| Record::new(now));
        let was_fed = record.has(&[SeatUse::Fed]);
        if usage != SeatUse::Unused {
            record.holders.retain(|it| (it.reporter, it.shard) != (reporter, shard));
        } else if record.holders.is_empty() {
            record.held_until = now;
        }
        if usage == SeatUse::Left {
            record.holders.iter_mut().for_each(|it| it.outlived_at = Some(now));
        }
        if usage > SeatUse::Unused {
            let SeatChange { budgeted_feeds, budget_parts, .. } = *change;
            record.holders.push(Holder {
                reporter,
                shard,
                usage,
                has_lease,
                budgeted_feeds,
                budget_parts,
                outlived_at: None,
            });
            (record.passes_lock, record.is_guide) = (passes_lock, change.is_guide);
            if usage >= SeatUse::Connected && shard < Member::MAX_SHARDS {
                (record.is_admitted, record.arrives_until) = (true, now);
            }
        }
        if was_fed && !record.has(&[SeatUse::Fed]) {
            record.fed_until = Some(now);
        }
        // An edge keeps the seat of one who goes without a word for the whole of `seat_time`.
        let is_early = record.fed_until.is_some_and(|at| now - at < params().seat_time * 0.5);
        record.has_left = record.holders.is_empty() && is_early;
        if !change.name.is_empty() {
            record.name = change.name.as_str().into();
        }
    }

    /// Forgets what was said on links that have not been open for as long as a lease lasts.
    pub fn expire_reporters(&mut self, now: Time, is_open: impl Fn(ConnId) -> bool) {
        self.blocks.retain(|_, seats| {
            seats.retain(|&until| now < until);
            !seats.is_empty()
        });
        let has_expired = |&conn: &ConnId, closed: &mut Option<Time>| {
            !is_open(conn) && now - *closed.get_or_insert(now) >= params().seat_time
        };
        for (conn, _) in self.reporters.extract_if(.., has_expired) {
            self.next_sweep.get_or_insert_default().expired.insert(conn);
        }
    }

    /// Has every seat reviewed, as when another lock stands or this relay has become the ingest.
    pub fn reconsider(&mut self) {
        self.next_sweep.get_or_insert_default().reviews_all = true;
    }

    /// Reviews the seats that have changed.
    pub fn review_changes(&mut self, setting: &Setting<'_>) {
        while let Some(id) = self.changed.pop_first() {
            self.review(id, setting);
        }
    }

    /// Takes one step of the sweep, and of the reviews that are due. Returns whether more is left of either.
    pub fn step(&mut self, setting: &Setting<'_>) -> bool {
        let sweep = self.sweep.take().or_else(|| self.next_sweep.take());
        self.sweep = sweep.and_then(|sweep| self.step_sweep(sweep, setting));
        let is_due = |&&(at, _): &&(Time, _)| at <= setting.now;
        for _ in 0..STEP {
            let Some(&(at, id)) = self.due.first().filter(is_due) else { break };
            self.due.remove(&(at, id));
            self.changed.insert(id);
        }
        self.review_changes(setting);
        self.sweep.is_some()
            || self.next_sweep.is_some()
            || self.due.first().filter(is_due).is_some()
    }

    /// Returns what is left of the sweep.
    fn step_sweep(&mut self, sweep: Sweep, setting: &Setting<'_>) -> Option<Sweep> {
        let mut records = self.records.range_mut(sweep.next..);
        for (&id, record) in records.by_ref().take(STEP) {
            let count = record.holders.len();
            record
                .holders
                .retain(|it| it.reporter.is_none_or(|conn| !sweep.expired.contains(&conn)));
            let has_lost_holder = record.holders.len() < count;
            if has_lost_holder && record.held_until == Time::NEVER {
                // Its viewer's time away began when the link closed.
                record.held_until = setting.now;
            }
            if has_lost_holder || sweep.reviews_all {
                self.changed.insert(id);
            }
        }
        records.next().map(|(&next, _)| Sweep { next, ..sweep })
    }

    fn review(&mut self, id: ParticipantId, setting: &Setting<'_>) {
        let Setting { now, decisions, is_heard } = *setting;
        let Some(record) = self.records.get_mut(&id) else { return };
        let mut review_at = |at: Time| {
            self.due.insert((at, id));
            at
        };
        // An edge that its viewer has left counts the feed for one more timeout, and a dead relay is missed as soon.
        let overlap = params().report_timeout * 2.0;
        for holder in record.holders.iter_mut().filter(|it| is_heard(it.reporter)) {
            holder.outlived_at.take_if(|at| now - *at >= overlap);
        }
        if record.holders.iter().any(|it| it.outlived_at.is_some()) {
            review_at(now + overlap);
        }
        let mut renew = |until: Time, goes_on: bool, rest| match until {
            _ if goes_on => Time::NEVER,
            Time::NEVER => review_at(now + rest),
            until => until,
        };
        let has_room = |it: &Holder| it.has_lease && it.usage >= SeatUse::Absent;
        let is_counted = record.holders.iter().any(|it| has_room(it) && it.counts(setting));
        let is_present = record.is_present(setting);
        record.hold(now, renew(record.held_until, is_present, params().seat_time));
        record.leased_until =
            renew(record.leased_until, is_counted, admission_params().assignment_timeout);
        let heard = record.holders.iter().filter(|it| is_heard(it.reporter));
        let budgeted = heard.map(|it| it.budgeted_feeds).fold(0, u8::saturating_add);
        let since = || record.shared_since.unwrap_or_else(|| review_at(now + overlap) - overlap);
        record.shared_since = (budgeted > 1).then(since);
        let is_shared = record.shared_since.is_some_and(|at| now - at >= overlap);
        let shares_of = if is_shared { budgeted } else { 0 };
        let feeds =
            record.holders.iter().filter(|it| it.usage == SeatUse::Fed && is_heard(it.reporter));
        let since = || record.doubled_since.unwrap_or_else(|| review_at(now + overlap) - overlap);
        record.doubled_since = (feeds.count() > 1).then(since);
        let has_lease =
            now < record.leased_until && record.doubled_since.is_none_or(|at| now - at < overlap);
        let kept_until = record.leased_until.max(record.vouched_until);
        let needs_place = now < kept_until || (record.is_admitted && is_present);
        // A guide comes on top of the limit, so its place is not one that an absent viewer has left.
        let taken = self.places.len() - self.guides.len();
        if !needs_place {
            self.places.remove(&id);
            self.guides.remove(&id);
        } else if record.is_guide || self.limit.is_none_or(|limit| taken < limit as usize) {
            self.places.insert(id);
            self.guides.extend(record.is_guide.then_some(id));
        }
        let is_excess = needs_place && !self.places.contains(&id);
        let excess = record.holders.iter().filter(|it| is_excess && PRESENT.contains(&it.usage));
        let excess = excess.map(|&holder| (holder, Verdict::Excess));
        let all = verdicts(record, has_lease, setting).chain(excess);
        for (holder, verdict) in all.chain(shares(record, shares_of)) {
            self.verdicts.entry(holder.reporter).or_default().push((holder.shard, id, verdict));
        }
        self.held.set(id, now < record.held_until && !record.passes_lock);
        if record.has(&[SeatUse::Knocking]) {
            self.knocking.insert(id);
        } else {
            self.knocking.remove(&id);
        }
        // The name of a seat that a guide may look for is kept.
        let is_wanted = || decisions.is_ruled_on(id) || decisions.entry(id, false) == Entry::Named;
        if record.holders.is_empty() && now >= record.held_until.max(kept_until) && !is_wanted() {
            self.records.remove(&id);
        }
    }

    /// How many seats it knows of or has reserved, with or without a lease.
    pub fn count(&self) -> usize {
        self.records.len() + self.in_blocks()
    }

    /// How many seats count towards the call's limit, with those that are reserved.
    pub fn taken(&self) -> usize {
        self.places.len() + self.in_blocks()
    }

    /// Whether a seat has a lease, or is in the call without one.
    pub fn has_place(&self, seat: ParticipantId) -> bool {
        self.places.contains(&seat)
    }

    /// Whether a seat's viewer has left for good, and so is not watching at a relay that is not heard.
    pub fn has_left(&self, seat: ParticipantId) -> bool {
        !self.has_place(seat) && self.records.get(&seat).is_some_and(|it| it.has_left)
    }

    /// One step's worth of the seats with a place whose viewers are at relays that it hears, or on their way.
    /// It begins at `first`, and returns where the next would begin.
    pub fn places_in_use(
        &self,
        first: ParticipantId,
        setting: &Setting<'_>,
    ) -> (SeatSet, Option<ParticipantId>) {
        let is_in_use = |it: &Record| it.is_seen(setting) || setting.now < it.arrives_until;
        let mut places = self.places.range(first..).copied();
        let step = places.by_ref().take(STEP);
        let in_use = step.filter(|id| self.records.get(id).is_some_and(is_in_use)).collect();
        (in_use, places.next())
    }

    /// Counts these seats `until` then, although their relays may not reach this one.
    pub fn vouch_for(&mut self, seats: &SeatSet, until: Time, setting: &Setting<'_>) {
        for id in seats.iter().take(STEP) {
            let record = self.records.entry(id).or_insert_with(|| Record::new(setting.now));
            if !record.is_seen(setting) {
                record.vouched_until = until;
                self.due.insert((until, id));
            }
            if !self.has_place(id) {
                self.review(id, setting);
            }
        }
    }

    /// The seats that a lock would have to name now, but for those that have come after a time, if one is given.
    pub fn held(&self, came_by: Option<Time>) -> SeatSet {
        let mut held = self.held.clone();
        if let Some(at) = came_by {
            let late = self.records.iter().filter(|(_, record)| record.held_since > at);
            late.for_each(|(&id, _)| held.set(id, false));
        }
        held
    }
}
