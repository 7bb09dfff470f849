//! Of which other relays a recorder knows all that they have.
//!
//! Silence does not tell a relay that has stopped from one that is recording beyond a cut. Nor does
//! any answer from the network, which a firewall can give too. Only a relay on the same host can
//! tell, if it sees that the other's port is closed, and has been ever since the other last spoke.
//!
//! That allows for a short gap, in which a relay could begin a take unheard. So its last words to such
//! a neighbour are a lease: until a third relay knows of a take, or the lease has run out, nothing is
//! saved. The words echo the neighbour's own clock, so no pause or queue can make them seem newer.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::{Time, TimeDelta};

use crate::params::params;

/// The most relays that it remembers having caught up with: ten times the largest cluster.
const MAX_REMEMBERED: usize = 10_000;

#[derive(Debug, Default)]
pub(super) struct Contacts {
    /// The relays that have sent it all their manifests since it started.
    pub caught_up_with: BTreeSet<RelayId>,
    /// Those of them that it has not lost track of: up to when each had told all, or was found
    /// stopped, and whether it was stopped.
    tracked: BTreeMap<RelayId, (Time, bool)>,
    /// For each member that has left in order, the others that have not told it all since.
    unheard_since: BTreeMap<RelayId, BTreeSet<RelayId>>,
    /// The ports that are to be probed.
    pub probes: Vec<(RelayId, SocketAddr)>,
    tended_at: Option<Time>,
    /// When it last went on after standing still.
    resumed_at: Option<Time>,
}

/// For how long after its own stamp a relay may take an echo of it for a neighbour's last words.
pub(super) fn lease() -> TimeDelta {
    params().peer_timeout
}

impl Contacts {
    /// A relay says that it has sent every manifest. Returns false if that may be long ago, because
    /// the connection was `opened` before this relay stood still.
    pub fn on_told_all(
        &mut self,
        now: Time,
        (relay, stamp): (RelayId, Option<Time>),
        opened: Time,
    ) -> bool {
        self.notice_pause(now);
        if self.resumed_at.is_some_and(|resumed_at| opened <= resumed_at) {
            return false;
        }
        self.unheard_since.values_mut().for_each(|unheard| _ = unheard.remove(&relay));
        if self.caught_up_with.len() < MAX_REMEMBERED || self.caught_up_with.contains(&relay) {
            self.caught_up_with.insert(relay);
            match stamp {
                Some(stamp) => self.tracked.insert(relay, (stamp.min(now), false)),
                None => self.tracked.remove(&relay),
            };
        }
        true
    }

    /// Takes in a new member list. Returns whether any member has newly left.
    pub fn note_who_has_left(&mut self, me: RelayId, members: &[Member]) -> bool {
        let others = BTreeSet::from_iter(members.iter().map(|it| it.id).filter(|&it| it != me));
        let (mut before, mut has_news) = (std::mem::take(&mut self.unheard_since), false);
        for left in members.iter().filter(|it| it.has_left) {
            has_news |= !before.contains_key(&left.id);
            let mut unheard = before.remove(&left.id).unwrap_or_else(|| others.clone());
            unheard.retain(|it| *it != left.id && others.contains(it));
            self.unheard_since.insert(left.id, unheard);
        }
        has_news
    }

    /// The members that are to be heard because another has left, and have not left themselves.
    pub fn awaited(&self) -> impl Iterator<Item = RelayId> {
        let unheard = self.unheard_since.values().flatten().copied();
        unheard.filter(|relay| !self.unheard_since.contains_key(relay))
    }

    /// What the others have told it counts only if that relay can have saved nothing with them since.
    pub fn on_removed(&mut self, relay: RelayId) {
        let unheard = self.unheard_since.get(&relay);
        self.caught_up_with.retain(|it| unheard.is_some_and(|unheard| !unheard.contains(it)));
    }

    fn notice_pause(&mut self, now: Time) {
        if self.tended_at.is_some_and(|at| now - at > params().peer_timeout) {
            (self.tended_at, self.resumed_at) = (Some(now), Some(now));
        }
    }

    pub fn on_port_closed(&mut self, now: Time, relay: RelayId) {
        if let Some(tracked) = self.tracked.get_mut(&relay).filter(|it| is_recent(now, it.0)) {
            *tracked = (now, true);
        }
    }

    /// Call it at each heartbeat. It has the neighbours probed whose last words are getting old.
    pub fn tend(&mut self, now: Time, neighbours: &[Member]) {
        self.notice_pause(now);
        self.tended_at = Some(now);
        self.tracked.retain(|_, &mut (at, _)| is_recent(now, at));
        let is_quiet = |member: &&Member| {
            let tracked = self.tracked.get(&member.id);
            tracked.is_some_and(|&(at, is_stopped)| {
                is_stopped || now - at > params().heartbeat_interval * 2.0
            })
        };
        self.probes = neighbours.iter().filter(is_quiet).map(|it| (it.id, it.recorder())).collect();
    }

    /// Whether a relay's port has been found closed since `then`. It has forgotten all last words.
    pub fn has_stopped_since(&self, relay: RelayId, then: Time) -> bool {
        self.tracked.get(&relay).is_some_and(|&(at, is_stopped)| is_stopped && at > then)
    }

    /// The relays that have not run since they last told of all their takes.
    pub fn stopped(&self, now: Time) -> BTreeSet<RelayId> {
        let stopped = self.tracked.iter().filter(|(_, it)| it.1 && is_recent(now, it.0));
        stopped.map(|(&relay, _)| relay).collect()
    }
}

fn is_recent(now: Time, at: Time) -> bool {
    now - at <= lease()
}
