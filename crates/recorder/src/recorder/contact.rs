//! Of which other relays a recorder knows all that they have.
//!
//! Silence does not tell a relay that has stopped from one that is recording beyond a cut. Its host
//! does, if it says that the relay's port is closed, and has said so ever since the relay last spoke.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Time;

use crate::params::params;

/// The most relays that it remembers having caught up with: ten times the largest cluster.
const MAX_REMEMBERED: usize = 10_000;

#[derive(Debug, Default)]
pub(super) struct Contacts {
    /// The relays that have sent it all their manifests since it started.
    pub caught_up_with: BTreeSet<RelayId>,
    /// Those of them that it has not lost track of: when each last spoke, or was found stopped, and
    /// whether it was stopped.
    tracked: BTreeMap<RelayId, (Time, bool)>,
    /// The ports that are to be probed.
    pub probes: Vec<(RelayId, SocketAddr)>,
}

impl Contacts {
    /// A relay says that it has sent every manifest.
    pub fn on_told_all(&mut self, now: Time, relay: RelayId) {
        if self.caught_up_with.len() < MAX_REMEMBERED || self.caught_up_with.contains(&relay) {
            self.caught_up_with.insert(relay);
            self.tracked.insert(relay, (now, false));
        }
    }

    pub fn on_port_closed(&mut self, now: Time, relay: RelayId) {
        if let Some(tracked) = self.tracked.get_mut(&relay).filter(|it| is_recent(now, it.0)) {
            *tracked = (now, true);
        }
    }

    /// Call it at each heartbeat. It has the members probed that have missed two of their own.
    pub fn tend(&mut self, now: Time, members: &[Member]) {
        self.tracked.retain(|_, &mut (at, _)| is_recent(now, at));
        let is_quiet = |member: &&Member| {
            let tracked = self.tracked.get(&member.id);
            tracked.is_some_and(|&(at, _)| now - at > params().heartbeat_interval * 2.0)
        };
        self.probes = members.iter().filter(is_quiet).map(|it| (it.id, it.recorder())).collect();
    }

    /// The relays that have not run since they last told of all their takes.
    pub fn stopped(&self, now: Time) -> BTreeSet<RelayId> {
        let stopped = self.tracked.iter().filter(|(_, it)| it.1 && is_recent(now, it.0));
        stopped.map(|(&relay, _)| relay).collect()
    }
}

fn is_recent(now: Time, at: Time) -> bool {
    now - at <= params().ack_timeout
}
