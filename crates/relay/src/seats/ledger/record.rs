//! What a home knows of one seat.

use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::Member;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{SeatUse, Verdict};
use smallvec::SmallVec;

/// The uses of a seat whose viewer is in the call.
pub(super) const PRESENT: [SeatUse; 3] = [SeatUse::Connected, SeatUse::Paused, SeatUse::Fed];

/// The link on which a relay reports its seats. None for this relay itself.
pub(crate) type Reporter = Option<ConnId>;

/// What one shard says of a seat.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub reporter: Reporter,
    pub shard: usize,
    pub usage: SeatUse,
    pub has_lease: bool,
    pub budgeted_feeds: u8,
    pub budget_parts: u8,
    /// When the seat's viewer said elsewhere that it was leaving, unless this shard has been heard since.
    pub outlived_at: Option<Time>,
}

impl Holder {
    /// Whether its word stands. A farewell is later news than what a relay said before it fell silent.
    pub fn counts(&self, setting: &Setting<'_>) -> bool {
        self.outlived_at.is_none() || (setting.is_heard)(self.reporter)
    }
}

pub(super) struct Record {
    pub holders: SmallVec<[Holder; 2]>,
    /// Until when a lock would name it, and until when it has a lease. Never, while that is not running out.
    pub held_until: Time,
    pub leased_until: Time,
    /// Since when a lock would have named it, without a break.
    pub held_since: Time,
    /// Until when it has a place on the other home's word alone.
    pub vouched_until: Time,
    /// Until when its viewer may be on the way to its first edge.
    pub arrives_until: Time,
    /// When a shard last stopped feeding it.
    pub fed_until: Option<Time>,
    /// Whether its viewer was seen to watch and then to leave for good.
    pub has_left: bool,
    /// Since when two shards that are heard have both been feeding it.
    pub doubled_since: Option<Time>,
    /// Since when several feeds have had its budget.
    pub shared_since: Option<Time>,
    pub passes_lock: bool,
    /// Whether its viewer has been let in, and does not just wait for the camera.
    pub is_admitted: bool,
    pub is_guide: bool,
    pub name: Box<str>,
}

impl Record {
    pub fn new(now: Time) -> Self {
        let (holders, name) = Default::default();
        let (held_until, leased_until) = (now, now);
        Self {
            holders,
            held_until,
            leased_until,
            held_since: now,
            vouched_until: now,
            arrives_until: now,
            fed_until: None,
            has_left: false,
            doubled_since: None,
            shared_since: None,
            passes_lock: false,
            is_admitted: false,
            is_guide: false,
            name,
        }
    }

    /// Has a lock name it `until` then.
    pub fn hold(&mut self, now: Time, until: Time) {
        if std::mem::replace(&mut self.held_until, until) <= now {
            self.held_since = now;
        }
    }

    pub fn has(&self, usages: &[SeatUse]) -> bool {
        self.holders.iter().any(|holder| usages.contains(&holder.usage))
    }

    pub fn is_present(&self, setting: &Setting<'_>) -> bool {
        self.holders.iter().any(|it| PRESENT.contains(&it.usage) && it.counts(setting))
    }

    /// Whether a relay that is heard has its viewer.
    pub fn is_seen(&self, setting: &Setting<'_>) -> bool {
        self.holders.iter().any(|it| PRESENT.contains(&it.usage) && (setting.is_heard)(it.reporter))
    }
}

/// What the review of a seat depends on.
pub(crate) struct Setting<'a> {
    pub now: Time,
    pub decisions: &'a Decisions,
    pub is_heard: &'a dyn Fn(Reporter) -> bool,
}

/// What each shard that has a seat should be told.
pub(super) fn verdicts(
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
            SeatUse::Gone | SeatUse::Left | SeatUse::Unused | SeatUse::Knocking => return None,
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

/// What tells the shards that so many feeds share a seat's budget. A standby is told too, so that it is ready.
pub(super) fn shares(record: &Record, parts: u8) -> impl Iterator<Item = (Holder, Verdict)> {
    let is_behind = move |it: &&Holder| it.budget_parts != parts && it.shard < Member::MAX_SHARDS;
    record.holders.iter().filter(is_behind).map(move |&it| (it, Verdict::Shared(parts)))
}
