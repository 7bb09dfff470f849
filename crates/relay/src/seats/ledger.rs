//! A home's list of all the seats of a call.
//!
//! It is soft state: each relay tells a new home all its seats. The word of a relay that has fallen
//! silent stands for as long as a lease lasts, so its viewers take their leases to other relays.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use panorelay_proto::decisions::{Decisions, Entry, SeatSet};
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::Member;
use panorelay_proto::room::{ParticipantId, Seat, SeatState};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{SeatChange, SeatPage, SeatQuery, SeatUse, Verdict};
use smallvec::SmallVec;

use crate::admission::params::params as admission_params;
use crate::params::session::params;

/// The most seats of a lock that a search looks at: ten times the largest call.
const MAX_SEARCHED: usize = 1 << 20;
/// The uses of a seat whose viewer is in the call.
const PRESENT: [SeatUse; 3] = [SeatUse::Connected, SeatUse::Paused, SeatUse::Fed];

/// The link on which a relay reports its seats. None for this relay itself.
pub(crate) type Reporter = Option<ConnId>;

/// What one shard says of a seat.
#[derive(Clone, Copy)]
struct Holder {
    reporter: Reporter,
    shard: usize,
    usage: SeatUse,
    has_lease: bool,
}

struct Record {
    holders: SmallVec<[Holder; 2]>,
    /// Until when a lock would name it, and until when it has a lease. Never, while that is not running out.
    held_until: Time,
    leased_until: Time,
    /// Until when it has a place on the other home's word alone.
    vouched_until: Time,
    /// Until when its viewer may be on the way to its first edge.
    arrives_until: Time,
    /// When a shard last stopped feeding it.
    fed_until: Option<Time>,
    /// Whether its viewer was seen to watch and then to leave for good.
    has_left: bool,
    /// Since when two shards that are heard have both been feeding it.
    doubled_since: Option<Time>,
    passes_lock: bool,
    /// Whether its viewer has been let in, and does not just wait for the camera.
    is_admitted: bool,
    is_guide: bool,
    name: Box<str>,
}

impl Record {
    fn new(now: Time) -> Self {
        let (holders, name) = Default::default();
        let (held_until, leased_until) = (now, now);
        Self {
            holders,
            held_until,
            leased_until,
            vouched_until: now,
            arrives_until: now,
            fed_until: None,
            has_left: false,
            doubled_since: None,
            passes_lock: false,
            is_admitted: false,
            is_guide: false,
            name,
        }
    }

    fn has(&self, usages: &[SeatUse]) -> bool {
        self.holders.iter().any(|holder| usages.contains(&holder.usage))
    }

    fn is_present(&self) -> bool {
        self.has(&PRESENT)
    }

    /// Whether a relay that is heard has its viewer.
    fn is_seen(&self, setting: &Setting<'_>) -> bool {
        self.holders.iter().any(|it| PRESENT.contains(&it.usage) && (setting.is_heard)(it.reporter))
    }
}

/// What the review of a seat depends on.
pub(crate) struct Setting<'a> {
    pub now: Time,
    pub decisions: &'a Decisions,
    pub is_heard: &'a dyn Fn(Reporter) -> bool,
}

#[derive(Default)]
pub(crate) struct Ledger {
    records: BTreeMap<ParticipantId, Record>,
    knocking: BTreeSet<ParticipantId>,
    /// The seats that have changed, or whose time will have run out.
    due: BTreeSet<(Time, ParticipantId)>,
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
        record.held_until = record.held_until.max(times[0]);
        record.leased_until = record.leased_until.max(times[1]);
        (record.arrives_until, record.fed_until, record.has_left) = (times[1], None, false);
        (record.passes_lock, record.is_admitted) = (passes_lock, true);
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
        self.due.insert((now, id));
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
        if usage > SeatUse::Unused {
            record.holders.push(Holder { reporter, shard, usage, has_lease });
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
            for (&id, record) in &mut self.records {
                let count = record.holders.len();
                record.holders.retain(|holder| holder.reporter != Some(conn));
                if record.holders.len() < count {
                    // Its viewer's time away began when the link closed.
                    record.held_until =
                        if record.held_until == Time::NEVER { now } else { record.held_until };
                    self.due.insert((now, id));
                }
            }
        }
    }

    /// Has every seat reviewed, as when another lock stands or this relay has become the ingest.
    pub fn reconsider(&mut self, setting: &Setting<'_>) {
        let all: Vec<_> = self.records.keys().copied().collect();
        all.into_iter().for_each(|id| self.review(id, setting));
    }

    /// Reviews the seats that are due.
    pub fn review_due(&mut self, setting: &Setting<'_>) {
        while let Some(&(at, id)) = self.due.first().filter(|&&(at, _)| at <= setting.now) {
            self.due.remove(&(at, id));
            self.review(id, setting);
        }
    }

    fn review(&mut self, id: ParticipantId, setting: &Setting<'_>) {
        let Setting { now, decisions, is_heard } = *setting;
        let Some(record) = self.records.get_mut(&id) else { return };
        let mut review_at = |at: Time| {
            self.due.insert((at, id));
            at
        };
        let mut renew = |until: Time, goes_on: bool, rest| match until {
            _ if goes_on => Time::NEVER,
            Time::NEVER => review_at(now + rest),
            until => until,
        };
        let is_counted =
            record.holders.iter().any(|it| it.has_lease && it.usage >= SeatUse::Absent);
        record.held_until = renew(record.held_until, record.is_present(), params().seat_time);
        record.leased_until =
            renew(record.leased_until, is_counted, admission_params().assignment_timeout);
        // An edge that its viewer has left counts the feed for one more timeout.
        let overlap = params().report_timeout * 2.0;
        let feeds =
            record.holders.iter().filter(|it| it.usage == SeatUse::Fed && is_heard(it.reporter));
        let since = || record.doubled_since.unwrap_or_else(|| review_at(now + overlap) - overlap);
        record.doubled_since = (feeds.count() > 1).then(since);
        let has_lease =
            now < record.leased_until && record.doubled_since.is_none_or(|at| now - at < overlap);
        let kept_until = record.leased_until.max(record.vouched_until);
        let needs_place = now < kept_until || (record.is_admitted && record.is_present());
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
        for (holder, verdict) in verdicts(record, has_lease, setting).chain(excess) {
            self.verdicts.entry(holder.reporter).or_default().push((holder.shard, id, verdict));
        }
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

    /// The seats with a place whose viewers are at relays that it hears, or on their way.
    pub fn places_in_use(&self, setting: &Setting<'_>) -> SeatSet {
        let seen = self
            .records
            .iter()
            .filter(|(_, it)| it.is_seen(setting) || setting.now < it.arrives_until);
        seen.map(|(&id, _)| id).filter(|&id| self.has_place(id)).collect()
    }

    /// Counts these seats `until` then, although their relays may not reach this one.
    pub fn vouch_for(&mut self, seats: &SeatSet, until: Time, setting: &Setting<'_>) {
        for id in seats.iter().take(MAX_SEARCHED) {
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

    /// The seats that a lock would have to name now.
    pub fn held(&self, now: Time) -> SeatSet {
        let held = self.records.iter().filter(|(_, it)| now < it.held_until && !it.passes_lock);
        held.map(|(&id, _)| id).collect()
    }

    /// The first of those who knock, and how many do.
    pub fn knocks(&self, setting: &Setting<'_>) -> (Vec<Seat>, u32) {
        let knocks = |&&id: &&ParticipantId| self.state(id, setting) == Some(SeatState::Knocking);
        let mut all = self.knocking.iter().filter(knocks);
        let first = all.by_ref().take(SeatPage::SIZE);
        let first: Vec<_> = first.map(|&id| self.seat(id, SeatState::Knocking, setting)).collect();
        let count = first.len() + all.count();
        (first, count as u32)
    }

    /// One page of all seats that are held, that the lock names, that knock, or that have been removed.
    pub fn find(&self, SeatQuery { query, after }: SeatQuery, setting: &Setting<'_>) -> SeatPage {
        let named = setting.decisions.named_seats().into_iter().flat_map(SeatSet::iter);
        let others = named.take(MAX_SEARCHED).chain(setting.decisions.ruled_on());
        let mut all: Vec<_> = self.records.keys().copied().chain(others).collect();
        all.sort();
        all.dedup();
        let text = query.trim().to_lowercase();
        let matches = |id: &ParticipantId| {
            text.is_empty()
                || self.records.get(id).is_some_and(|it| it.name.to_lowercase().contains(&text))
                || ends_with(id.0, &text)
        };
        let mut page = SeatPage { query, after, total: 0, seats: Vec::new(), more: false };
        for id in all.into_iter().filter(matches) {
            let Some(state) = self.state(id, setting) else { continue };
            page.total += 1;
            if Some(id) > after && page.seats.len() < SeatPage::SIZE {
                page.seats.push(self.seat(id, state, setting));
            } else {
                page.more |= Some(id) > after;
            }
        }
        page
    }

    /// Where a seat's viewer is, unless it is out of the call and of no concern to a guide.
    fn state(&self, id: ParticipantId, setting: &Setting<'_>) -> Option<SeatState> {
        let record = self.records.get(&id);
        let is_used = |usages: &[SeatUse]| {
            let mut holders = record.iter().flat_map(|record| &record.holders);
            holders.any(|it| usages.contains(&it.usage) && (setting.is_heard)(it.reporter))
        };
        let is_held = record.is_some_and(|it| setting.now < it.held_until);
        match setting.decisions.entry(id, record.is_some_and(|it| it.passes_lock)) {
            Entry::Removed => Some(SeatState::Removed),
            Entry::Locked | Entry::Undecided | Entry::Named if is_used(&[SeatUse::Knocking]) => {
                Some(SeatState::Knocking)
            }
            Entry::Locked | Entry::Ended => None,
            _ if is_used(&PRESENT) => Some(SeatState::Here),
            Entry::Named => Some(SeatState::Away),
            _ => (is_held || setting.decisions.is_ruled_on(id)).then_some(SeatState::Away),
        }
    }

    fn seat(&self, id: ParticipantId, state: SeatState, setting: &Setting<'_>) -> Seat {
        let name = self.records.get(&id).map(|it| it.name.to_string()).unwrap_or_default();
        Seat { id, name, state, muted: setting.decisions.may_speak(id) == Some(false) }
    }
}

/// What each shard that has a seat should be told.
fn verdicts(
    record: &Record,
    has_lease: bool,
    setting: &Setting<'_>,
) -> impl Iterator<Item = (Holder, Verdict)> {
    // Holders are in the order of their reports, so this is the one that feeds it, or did so last.
    let heard = record.holders.iter().filter(|it| (setting.is_heard)(it.reporter));
    let edge = heard.max_by_key(|it| it.usage).map(|it| (it.reporter, it.shard));
    let is_held = setting.now < record.held_until;
    record.holders.iter().filter_map(move |&holder| {
        let verdict = match holder.usage {
            SeatUse::Gone | SeatUse::Unused | SeatUse::Knocking => return None,
            SeatUse::Asking if is_held => Verdict::Held,
            SeatUse::Asking => Verdict::Lapsed,
            SeatUse::Absent | SeatUse::Paused if edge != Some((holder.reporter, holder.shard)) => {
                Verdict::Moved
            }
            _ if holder.has_lease == has_lease => return None,
            _ if has_lease => Verdict::Lease,
            _ => Verdict::NoLease,
        };
        Some((holder, verdict))
    })
}

/// Whether the last decimal digits of a number are these.
fn ends_with(number: u64, digits: &str) -> bool {
    let modulus = 10_u64.checked_pow(digits.len() as u32);
    digits.parse().ok().zip(modulus).is_some_and(|(end, modulus): (u64, _)| number % modulus == end)
}
