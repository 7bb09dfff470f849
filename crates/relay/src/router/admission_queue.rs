//! The requests for assignments that are waiting at one router.

use std::collections::BTreeMap;

use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::room::{ParticipantId, Presence};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Constraints, Newcomer};

use crate::admission::params::params;
use crate::admission::{Applicant, Gathering, LoadTable, Manners, Stock};

/// Links that were dialled for a request are kept this long for the next.
const LINGER: TimeDelta = TimeDelta::ms(2000);

#[derive(Default)]
pub(super) struct AdmissionQueue {
    pub load_table: LoadTable,
    pub stock: Stock,
    pub manners: Manners,
    pub gathering: Gathering,
    /// When this home last refused a newcomer for lack of room.
    pub refused_at: Option<Time>,
    /// When another relay was last the call's ingest.
    pub other_ingest_at: Option<Time>,
    pub waiting: BTreeMap<u64, Request>,
    /// The numbers of those that other relays have sent for newcomers.
    by_seat: BTreeMap<ParticipantId, u64>,
    /// What newcomers to a call with a limit have just been given, by the numbers under which they asked.
    pub seated: BTreeMap<ParticipantId, Seated>,
    pub numbered: u64,
    /// How many requests for assignments or blocks have come since the last tick.
    pub recent: usize,
    pub asked_at: Option<Time>,
    /// When assignments are next evened out.
    pub migrate_at: Time,
    /// Which edges were last told their partners.
    pub partner_turn: u64,
    pub review_at: Option<Time>,
    /// A width that was needed to find room, and when.
    pub widened: Option<(usize, Time)>,
    /// The regions that viewers wait to return to, and when one last asked.
    pub awaited_regions: BTreeMap<String, Time>,
}

/// An answer that is kept for a copy of its request.
pub(super) struct Seated {
    pub seat: ParticipantId,
    pub endpoints: Vec<Endpoint>,
    pub until: Time,
}

pub(super) struct Request {
    pub from: Asker,
    pub applicant: Applicant,
    pub newcomer: Option<Newcomer>,
    /// The token that a newcomer comes by.
    pub token: Option<String>,
    /// Who a newcomer at this relay says that it is.
    pub presence: Option<Box<Presence>>,
    pub since: Time,
    /// Whether the relay that sent it had it from another.
    pub is_forwarded: bool,
    /// How many homes it has been passed to, and when last.
    pub passes: usize,
    pub passed_at: Time,
}

impl Request {
    pub fn new(
        now: Time,
        (from, (relay, region)): (Asker, (RelayId, String)),
        newcomer: Option<Newcomer>,
        constraints: Constraints,
    ) -> Self {
        let entry = newcomer.map(|_| relay);
        let applicant = Applicant { constraints, newcomer: newcomer.is_some(), region, entry };
        Self {
            from,
            applicant,
            newcomer,
            token: None,
            presence: None,
            since: now,
            is_forwarded: false,
            passes: 0,
            passed_at: now,
        }
    }

    /// Whether its viewer is at this relay.
    pub fn is_local(&self) -> bool {
        matches!(self.from, Asker::Shard(..))
    }

    /// The seat of a newcomer at another relay.
    fn remote_seat(&self) -> Option<ParticipantId> {
        self.newcomer.filter(|_| !self.is_local()).map(|it| it.seat)
    }
}

#[derive(Clone, Copy)]
pub(super) enum Asker {
    Shard(usize, ConnId),
    Relay(ConnId, u64),
}

impl AdmissionQueue {
    /// Leaves a request waiting.
    pub fn keep(&mut self, number: u64, request: Request) {
        self.by_seat.extend(request.remote_seat().map(|seat| (seat, number)));
        self.waiting.insert(number, request);
    }

    /// Takes out a request that waits.
    pub fn take(&mut self, number: u64) -> Option<Request> {
        let request = self.waiting.remove(&number)?;
        request.remote_seat().and_then(|seat| self.by_seat.remove(&seat));
        Some(request)
    }

    /// Forgets what the same newcomer has asked before, so that room is promised to it only once.
    pub fn drop_earlier(&mut self, request: &Request) {
        if let Some(&number) = request.remote_seat().and_then(|seat| self.by_seat.get(&seat)) {
            self.take(number);
        }
    }

    pub fn is_busy(&self, now: Time) -> bool {
        !self.waiting.is_empty() || self.asked_at.is_some_and(|at| now - at < LINGER)
    }

    /// Whether a request has waited longer than a healthy home takes.
    pub fn is_kept_waiting(&self, now: Time) -> bool {
        self.waiting
            .values()
            .next()
            .is_some_and(|oldest| now - oldest.since > params().home_timeout)
    }

    /// How many members a home should be linked with in each region that has viewers or should. Twice the
    /// edges that it needs lets it choose from the lighter half.
    pub fn widths(&self, now: Time) -> impl Iterator<Item = (&str, usize)> {
        let widened = self.widened(now);
        let width = move |region| (2 * self.load_table.spread(region) + 1).max(widened);
        let mut regions = self.load_table.regions();
        let awaited = self.awaited_regions.iter().filter(|&(_, &at)| now - at < params().memory);
        regions.extend(awaited.map(|(region, _)| region.as_str()));
        regions.into_iter().map(move |region| (region, width(region)))
    }

    /// How many it has lately needed to find room.
    pub fn widened(&self, now: Time) -> usize {
        self.widened.filter(|&(_, at)| now - at < params().memory).map_or(0, |(width, _)| width)
    }

    pub fn deadline(&self) -> Time {
        self.review_at.unwrap_or(Time::NEVER)
    }
}
