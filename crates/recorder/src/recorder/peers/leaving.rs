//! Relays that leave the member list.
//!
//! A read does without any one member, so it would miss what that one has saved with a relay that is
//! not listed. So a removal counts only once each member has been heard since. And a relay that left in
//! order takes no frames before it has rejoined, unless nobody can have taken it off a list. So for
//! that one the members are heard as soon as it has left, and need not be up when it is removed.

use std::collections::BTreeSet;

use panorelay_proto::access::{Authority, Right};
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{RecorderHello, RecorderMessage};
use panorelay_proto::units::Time;

use super::{Peer, Peers};
use crate::params::params;

impl Peers {
    pub(super) fn hello(
        keys: &dyn Authority,
        restored: Option<RelayId>,
        rejoining: Option<RelayId>,
    ) -> RecorderMessage {
        let hello = RecorderHello::new(keys.peer_token(), Right::Peer, None);
        RecorderMessage::Hello(RecorderHello { restored, rejoining, ..hello })
    }

    /// Forgets having caught up with those that may have saved more with a member that is no longer
    /// `listed`. Returns whether there is such a member.
    pub fn forget_removed(&mut self, listed: &BTreeSet<RelayId>) -> bool {
        let removed = self.members.iter().filter(|it| !listed.contains(&it.id));
        removed.clone().for_each(|it| self.contacts.on_removed(it.id));
        removed.count() > 0
    }

    /// Dials each member that has yet to tell it all since another left.
    pub fn ask_awaited(&mut self, now: Time, me: RelayId) {
        let awaited = BTreeSet::from_iter(self.contacts.awaited());
        awaited.iter().for_each(|&relay| self.meet(now, relay));
        // That also wakes those that have parked this relay, which then hear that it drains.
        self.asking = (!awaited.is_empty() || self.is_draining).then_some(me);
    }

    /// Forgets all that peers have said before this relay began to drain, and has them dialled.
    pub fn begin_drain(&mut self, now: Time, net: &mut dyn Net) {
        self.is_draining = true;
        for conn in Vec::from_iter(self.by_conn.keys().copied()) {
            net.close(conn);
            self.hang_up(conn);
        }
        for relay in Vec::from_iter(self.all.iter().filter(|it| it.1.parked).map(|it| *it.0)) {
            self.address(now, relay);
        }
        self.all.values_mut().for_each(|peer| peer.dialled = now - params().redial_interval);
    }

    /// Says hello again on every connection, because that has changed.
    pub fn greet_again(&self, keys: &dyn Authority, net: &mut dyn Net) {
        for &conn in self.by_conn.keys() {
            Self::hello(keys, self.restored.or(self.asking), self.rejoining).send(conn, net);
        }
    }

    /// Sees that a relay which asks for that is dialled and told all, even if it has been before.
    pub fn tell_all(&mut self, now: Time, relay: RelayId) {
        match self.all.get_mut(&relay) {
            Some(peer) if peer.parked => _ = self.address(now, relay),
            Some(peer) => _ = peer.told_all.take_if(|_| peer.is_passing),
            None => self.meet(now, relay),
        }
    }

    /// Whether it has not seen a relay leave. One that has left too has forgotten nobody since.
    pub fn counts(&self, relay: RelayId) -> bool {
        let mut members = self.members.iter();
        members.any(|it| it.id == relay && (!it.draining || self.rejoining.is_some()))
    }

    /// Whether readers may not miss this relay. While it is rejoining, it asks every member.
    pub fn may_be_forgotten(&mut self, now: Time) -> bool {
        let Some(me) = self.rejoining else { return false };
        let is_counted_by = |peer: &Peer| {
            peer.counted_at.is_some_and(|at| peer.parked || now - at <= params().peer_timeout)
        };
        let (members, mut is_counted) = (self.members.clone(), self.has_members);
        for member in members.iter().filter(|it| it.id != me && !it.is_gone()) {
            is_counted &= is_counted_by(self.entry(now, member.id));
        }
        !is_counted
    }
}
