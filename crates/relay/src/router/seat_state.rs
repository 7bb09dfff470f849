//! What a router keeps about the call's seats.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::decisions::LockId;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{SeatChange, SeatUse};

use crate::seats::ledger::Ledger;

/// A seat, and the shard that has it.
pub(super) type SeatKey = (ParticipantId, usize);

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
}

/// The seats of this relay and, at a home, of the whole call.
#[derive(Default)]
pub(super) struct Seats {
    pub ledger: Ledger,
    pub count: Count,
    /// What the shards of this relay last said.
    pub own: BTreeMap<SeatKey, SeatChange>,
    /// For each link on which those are reported, the ones that it has yet to be told of.
    pub unsent: BTreeMap<ConnId, BTreeSet<SeatKey>>,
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
        self.unsent.values_mut().for_each(|unsent| _ = unsent.insert(key));
        if change.usage == SeatUse::Gone {
            self.own.remove(&key);
        } else {
            self.own.insert(key, change);
        }
    }

    pub fn has_newcomers(&self) -> bool {
        !self.newcomers.is_empty()
    }
}
