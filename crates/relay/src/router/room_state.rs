//! What a router keeps about the call's room beside its decisions, one type for each of its tasks.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::decisions::{Decisions, Finish, LockId};
use panorelay_proto::member::RelayId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Census;
use panorelay_store::{RequestId, Revision};

/// Whether the router may have missed a decision.
pub(super) struct Absence {
    /// When a camera or a relay was last heard.
    pub heard: Time,
    /// When the last silence of them all ended.
    pub ended: Option<Time>,
}

impl Absence {
    pub fn new(now: Time) -> Self {
        Self { heard: now, ended: None }
    }
}

/// Which decisions are known to hold.
#[derive(Default)]
pub(super) struct Confirmation {
    /// The decisions that are known to hold.
    pub confirmed: Arc<Decisions>,
    /// When the latest of any others came.
    pub since: Option<Time>,
    /// When guides were last sent to another relay, and how often they have been.
    pub carried_at: Option<Time>,
    pub tries: usize,
}

impl Confirmation {
    pub fn new(now: Time, recalled: &Decisions) -> Self {
        Self { since: (!recalled.is_empty()).then_some(now), ..Self::default() }
    }

    pub fn await_since(&mut self, now: Time) {
        self.since = Some(now);
    }

    pub fn is_awaited(&self) -> bool {
        self.since.is_some()
    }
}

/// What the homes have told a guide's relay.
#[derive(Default)]
pub(super) struct Censuses {
    /// The last of each relay that has answered, with the last seats that it has told of, and when it came.
    pub latest: BTreeMap<RelayId, (Census, Time)>,
    /// When seats were last asked for.
    pub asked_at: Option<Time>,
    /// Whether the decisions have changed since the homes were last asked.
    pub is_outdated: bool,
    pub naming: Option<Naming>,
}

/// A lock that names no seats yet.
pub(super) struct Naming {
    pub lock: LockId,
    pub since: Time,
    /// Whether it was made at this relay. If not, this one names them only if that fails to.
    pub is_own: bool,
}

impl Censuses {
    /// The answers that have come since then.
    pub fn since(&self, since: Time) -> impl Iterator<Item = &Census> {
        self.latest.values().filter(move |&&(_, at)| at >= since).map(|(census, _)| census)
    }
}

/// What may end the run, or show that it goes on.
#[derive(Default)]
pub(super) struct Runs {
    /// The last take, if its camera has finished it, and when that was heard.
    pub finished: Option<(Finish, Time)>,
    /// The last take whose finish this relay saw as it happened, and so can time without a wall clock.
    pub seen_finishing: Option<TakeId>,
    /// An account that takes the call for idle although this take seems to be live, and when it came.
    pub disputed: Option<(Decisions, TakeId, Time)>,
    /// When the owner last asked about the call here.
    pub ordered_at: Option<Time>,
}

/// How the router stands with the catalog.
#[derive(Default)]
pub(super) struct Stored {
    /// What the catalog was last seen to hold, and at which revision.
    pub decisions: Arc<Decisions>,
    pub revision: Revision,
    /// Whether the router may know more than that.
    pub is_behind: bool,
    /// Whether the catalog answered the last request. None before the first has ended.
    pub has_answered: Option<bool>,
    pub under_way: Option<(RequestId, Exchange)>,
    pub asked_at: Option<Time>,
    pub marked_at: Option<Time>,
}

/// A request to the catalog: the decisions that it writes, if any, and whether it marks the run as going on.
pub(super) struct Exchange {
    pub writes: Option<Arc<Decisions>>,
    pub marks: bool,
}
