//! What is kept beside a call's decisions, one type for each task.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use panorelay_proto::decisions::{Decisions, Finish};
use panorelay_proto::hosts::Hosts;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::Order;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Time;
use panorelay_store::{RequestId, Revision};

/// Which decisions are known to hold.
#[derive(Default)]
pub(super) struct Confirmation {
    /// The decisions that are known to hold.
    pub confirmed: Arc<Decisions>,
    /// When the latest of any others came.
    pub since: Option<Time>,
    /// Whether the owner has been told here that they are pending.
    pub is_owners: bool,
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

/// What may end the run, or show that it goes on.
#[derive(Default)]
pub(super) struct Runs {
    /// The last take, if its camera has finished it, and when that was heard.
    pub finished: Option<(Finish, Time)>,
    /// The last take whose finish this relay saw as it happened, and so can time without a wall clock.
    pub seen_finishing: Option<TakeId>,
    /// An account that takes the call for idle although this take seems to be live, and when it came.
    pub disputed: Option<(Decisions, TakeId, Time)>,
    /// A take that seemed to be live when the call's clock was found to have stood still, and when that was.
    pub overtaken: Option<(TakeId, Time)>,
    /// When the owner last asked about the call here.
    pub ordered_at: Option<Time>,
    /// When each order that depends on how the call stands, and has yet to be answered, was first and last given.
    pub unanswered: BTreeMap<Order, (Time, Time)>,
}

/// Which relays may be serving the call's latest take.
#[derive(Default)]
pub(super) struct Hosting {
    pub hosts: Hosts,
    /// The relays that have sent all of those back.
    pub echoed_by: BTreeSet<RelayId>,
    /// Since when this relay has been a home that waits to be cleared.
    pub waits_since: Option<Time>,
    /// The last take for which it has waited so long that the witnesses were asked.
    pub witnessed: Option<TakeId>,
    /// Whether the camera has gone without finishing, and can be at none of the hosts.
    pub is_abandoned: bool,
    /// Since when the router has stayed only to store the hosts.
    pub lingers_since: Option<Time>,
    /// Since when some of the hosts have not been cleared.
    pub uncleared_since: Option<Time>,
    /// What this relay keeps on its disk for want of the catalog.
    pub kept: Option<Kept>,
    /// The links whose relays have said that their disks are new, and whether this relay has said so.
    pub new_disks: BTreeMap<ConnId, RelayId>,
    pub has_told_new_disk: bool,
}

impl Hosting {
    /// That of a router which has only what its disk has.
    pub fn recalled(hosts: Option<Hosts>) -> Self {
        let kept = hosts.clone().map(|hosts| Kept { hosts, is_synced: true });
        Self { hosts: hosts.unwrap_or_default(), kept, ..Self::default() }
    }
}

/// Hosts that have been given to the disk.
pub(super) struct Kept {
    pub hosts: Hosts,
    pub is_synced: bool,
}

/// How the router stands with the catalog.
#[derive(Default)]
pub(super) struct Stored {
    /// What the catalog was last seen to hold, and at which revision.
    pub decisions: Arc<Decisions>,
    pub revision: Revision,
    /// The same for the hosts. None until the catalog has answered.
    pub hosts: Option<(Option<Hosts>, Revision)>,
    /// Whether the router may know more than that.
    pub is_behind: bool,
    /// Whether the catalog answered the last request. None before the first has ended.
    pub has_answered: Option<bool>,
    /// Whether the catalog has ever answered, or else this node's copy of the calls has been read.
    pub is_informed: bool,
    /// Until when that copy will not do, since it has no guide's lock and one may stand.
    pub doubted_until: Option<Time>,
    /// Since when that copy has been known to hold a lock or an end.
    pub kept_since: Option<Time>,
    /// When a camera last had it begin to find out whether the call is still ended.
    pub rechecked_at: Option<Time>,
    /// When the last request was made.
    pub answers: Option<Time>,
    pub under_way: Option<(RequestId, Exchange)>,
    pub asked_at: Option<Time>,
    pub marked_at: Option<Time>,
}

/// A request to the catalog: the decisions that it writes, if any, and whether it marks the run as going on.
pub(super) struct Exchange {
    pub writes: Option<Arc<Decisions>>,
    pub marks: bool,
    /// The hosts that it leaves stored.
    pub hosts: Option<Hosts>,
}

/// What those who are not in the call yet are doing at this relay.
#[derive(Clone, Copy)]
pub(crate) struct Newcomers {
    /// Whether any has lately asked to be admitted.
    pub are_asking: bool,
    /// Whether any waits for the camera, or knocks.
    pub are_waiting: bool,
}
