//! What a router keeps about the call's seats.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use panorelay_proto::decisions::LockId;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{SeatChange, SeatUse};

use crate::seats::ledger::{Ledger, Reporter, Search};
use crate::seats::unsent::{SeatKey, Unsent};

/// How a home of a call with a limit stands with the other.
#[derive(Default)]
pub(super) struct Count {
    pub other: Option<RelayId>,
    pub asked_at: Option<Time>,
    /// The most places that have been taken since the other last answered, but for those that were `given`.
    pub taken: usize,
    /// The seats that this home has given since then, but for those whose viewers have left.
    pub given: BTreeSet<ParticipantId>,
    /// Since when the other has owed an answer.
    pub awaited_since: Option<Time>,
    /// How many places the other has last said to be taken.
    pub theirs: u32,
    /// How many of those that this home counts the other has acknowledged.
    pub acknowledged: usize,
    /// How many more are taken or in blocks, but for those that were `given`.
    pub unacknowledged: usize,
    /// Whether this home was the ingest at the last answer. If so, it has the odd one of the free places.
    pub was_ingest: Option<bool>,
    /// The link on which this home is answering the other, and the first seat that it has yet to look at.
    pub answer: Option<(ConnId, ParticipantId)>,
}

/// A guide's search that is under way.
pub(super) struct Inquiry {
    /// The link by which it came, and the guide's shard and connection at that relay.
    pub from: Reporter,
    pub asker: (usize, u64),
    pub search: Search,
}

/// The seats of this relay and, at a home, of the whole call.
#[derive(Default)]
pub(super) struct Seats {
    pub ledger: Ledger,
    pub count: Count,
    /// What the shards of this relay last said.
    pub own: BTreeMap<SeatKey, SeatChange>,
    /// For each link on which those are reported, the ones that it has yet to be told of.
    pub unsent: BTreeMap<ConnId, Unsent>,
    /// The links on which the first report of a relay's seats has begun, and is not complete.
    pub partial: BTreeSet<ConnId>,
    /// When any of those last said so.
    pub partial_at: Option<Time>,
    pub inquiries: VecDeque<Inquiry>,
    /// When the next step of any long work on the ledger is due.
    pub step_at: Option<Time>,
    /// When each newcomer who waits or knocks here last asked.
    pub newcomers: BTreeMap<ParticipantId, Time>,
    /// The seats that it has given from blocks, and has yet to tell the homes of.
    pub issued: Vec<SeatChange>,
    /// How many seats its shards have ever begun to feed.
    pub arrivals: u32,
    /// The number of the last seat that it has given.
    pub last: Option<ParticipantId>,
    /// The lock, and whether this relay was the ingest, when all seats were last reviewed.
    pub reviewed: (Option<LockId>, bool),
}

impl Seats {
    pub fn note(&mut self, now: Time, change: SeatChange) {
        let key = (change.seat, change.shard);
        let is_fed = |it: &SeatChange| it.usage == SeatUse::Fed;
        let has_arrived = is_fed(&change) && !self.own.get(&key).is_some_and(is_fed);
        self.arrivals = self.arrivals.wrapping_add(has_arrived.into());
        self.ledger.on_change(now, None, &change);
        // A standby that takes over has its lease, and so its place. After a zone's loss those are most arrivals.
        let is_counted = self.own.get(&key).is_some_and(|it| it.has_lease);
        let is_urgent = (has_arrived && !is_counted) || change.usage == SeatUse::Asking;
        self.unsent.values_mut().for_each(|unsent| unsent.insert(key, is_urgent));
        if change.usage == SeatUse::Gone {
            self.own.remove(&key);
        } else {
            self.own.insert(key, change);
        }
    }

    pub fn on_more_seats(&mut self, conn: ConnId, has_more: bool, now: Time) {
        self.partial_at = Some(now);
        _ = if has_more { self.partial.insert(conn) } else { self.partial.remove(&conn) };
    }

    /// Whether it is known that the ledger lacks seats.
    pub fn is_partial(&self) -> bool {
        !self.partial.is_empty()
    }

    pub fn has_newcomers(&self) -> bool {
        !self.newcomers.is_empty()
    }
}
