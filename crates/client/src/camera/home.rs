//! A camera's connection to one home, and how well that is doing.

use std::sync::Arc;

use panorelay_cc::outlet::TrunkFilter;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::Endpoint;
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::unit::Unit;
use panorelay_proto::wire::TransportFeedback;

/// A home that is this much later than a round trip in answering is silent. Viewers have the base
/// from the other meanwhile, and changing ingest costs every tile's chain, so there is no rush.
const SILENT_AFTER: TimeDelta = TimeDelta::ms(120);
/// The round trip assumed until it has been measured.
const FIRST_RTT: TimeDelta = TimeDelta::ms(400);
/// After this much silence a replacement is sought.
const REPLACE_AFTER: TimeDelta = TimeDelta::ms(300);
/// After this much silence, or this long after being told to leave, it goes even without one.
const SPENT_AFTER: TimeDelta = TimeDelta::ms(1500);
/// How long a new home may take to link with the other, and that one to say so.
const LINK_WAIT: TimeDelta = TimeDelta::ms(1000);

/// How fit a home is to be the ingest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Silent,
    Alone,
    Leaving,
    Good,
}

pub(super) struct Home {
    pub conn: ConnId,
    pub place: Endpoint,
    pub filter: TrunkFilter,
    /// Whether it has said that it is cut off from the other relays.
    pub alone: bool,
    /// Until then it keeps its place, even if it is to leave.
    pub kept_until: Time,
    adopted: Time,
    /// When it was given the first unit since its last answer.
    owing_since: Option<Time>,
    /// Silence before this is not held against it.
    forgiven: Time,
    leaving_since: Option<Time>,
}

impl Home {
    pub fn new(now: Time, conn: ConnId, place: Endpoint, rate: Rate) -> Self {
        Self {
            conn,
            place,
            filter: TrunkFilter::new(now, rate),
            alone: false,
            kept_until: now,
            adopted: now,
            owing_since: None,
            forgiven: now,
            leaving_since: None,
        }
    }

    pub fn offer(&mut self, now: Time, unit: &Arc<Unit>) {
        if self.filter.selection().includes(unit.header.track) {
            self.owing_since.get_or_insert(now);
            self.filter.offer(now, unit);
        }
    }

    pub fn on_arrivals(&mut self, now: Time, arrivals: &TransportFeedback) {
        self.owing_since = None;
        self.filter.on_arrivals(now, arrivals);
    }

    /// Counts its silence from now.
    pub fn forgive(&mut self, now: Time) {
        self.forgiven = now;
    }

    pub fn told_to_leave(&mut self, now: Time) {
        self.leaving_since.get_or_insert(now);
    }

    fn is_leaving(&self, now: Time) -> bool {
        self.leaving_since.is_some() && now >= self.kept_until
    }

    /// For how long an answer has been overdue.
    pub fn overdue(&self, now: Time) -> TimeDelta {
        let rtt = self.filter.trunk.rtt().unwrap_or(FIRST_RTT);
        self.owing_since.map_or(TimeDelta::ZERO, |since| now - since - rtt)
    }

    fn silence(&self, now: Time) -> TimeDelta {
        self.overdue(now).min(now - self.forgiven)
    }

    pub fn is_silent(&self, now: Time) -> bool {
        self.silence(now) > SILENT_AFTER
    }

    /// Whether its feedback is coming on time, so that its trunk's estimate is up to date.
    pub fn is_answering(&self, now: Time) -> bool {
        self.filter.trunk.rtt().is_some() && self.overdue(now) <= SILENT_AFTER
    }

    /// Whether it should be the ingest in place of `ingest`.
    pub fn outranks(&self, now: Time, ingest: &Self) -> bool {
        // An ingest that was the only relay alive is alone until this one has linked with it.
        let is_early = ingest.standing(now) == Standing::Alone && now - self.adopted < LINK_WAIT;
        self.standing(now) > ingest.standing(now) && !is_early
    }

    fn standing(&self, now: Time) -> Standing {
        match (self.is_silent(now), self.is_leaving(now)) {
            (true, _) => Standing::Silent,
            (false, _) if self.alone => Standing::Alone,
            (false, true) => Standing::Leaving,
            (false, false) => Standing::Good,
        }
    }

    /// Whether it needs no replacement.
    pub fn is_sound(&self, now: Time) -> bool {
        self.is_there(now) && !self.is_leaving(now) && !self.alone
    }

    /// Whether a new connection to the same relay would gain nothing.
    pub fn is_there(&self, now: Time) -> bool {
        self.silence(now) <= REPLACE_AFTER
    }

    pub fn is_spent(&self, now: Time) -> bool {
        self.silence(now) > SPENT_AFTER
            || self.leaving_since.is_some_and(|at| now - at > SPENT_AFTER)
    }

    /// Whether nothing is queued for it or unconfirmed.
    pub fn has_everything(&self) -> bool {
        self.owing_since.is_none() && self.filter.trunk.deadline() == Time::NEVER
    }
}
