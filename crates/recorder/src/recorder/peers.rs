//! A recorder's connections to the relays with which it shares takes, and whether they are alive.

mod leaving;
mod visits;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use std::sync::{Arc, LazyLock};

use panorelay_proto::access::Authority;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{Key, RecorderMessage, Testimony};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use self::visits::Visits;
use super::contact::{self, Contacts};
use super::witness::Witness;
use crate::params::params;

/// The most frames under way to one peer, however small they are said to be.
const MAX_IN_FLIGHT: usize = 256;
/// How many peers there may be beyond the members. Clients can name relays that never were, and
/// each peer costs time at every tick. Any further relay that is not listed counts as down.
const MAX_UNLISTED: usize = 256;

/// Another relay's recorder, as this one sees it.
#[derive(Debug, Default)]
pub(super) struct Peer {
    /// The latest connection. What was said on it stays believed while the peer is parked.
    pub conn: Option<ConnId>,
    dialled: Time,
    heard: Time,
    /// When its last heartbeat came, and that one's stamp while its connection lasts.
    leased_at: Option<Time>,
    stamp: Option<Time>,
    /// When it last said that it still counts this relay as a member.
    counted_at: Option<Time>,
    /// When it last had a frame or a change to hear of.
    used: Time,
    /// Whether its connection was closed for being idle.
    pub parked: bool,
    /// Whether it has timed out, so that its replicas do not count.
    pub down: bool,
    /// Whether its disk takes no frames.
    pub refusing: bool,
    /// Whether another relay has answered at its address, and it has not named itself since.
    is_displaced: bool,
    /// Frames ordered for it that it has not confirmed, with their likely sizes.
    in_flight: BTreeMap<(Key, Frame), usize>,
    in_flight_bytes: usize,
    /// When it last acknowledged a frame.
    progress: Time,
    /// The last connection on which it was told that it has been sent every manifest.
    told_all: Option<ConnId>,
    /// The last testimony that it was sent, and on which connection.
    testimony: Option<(ConnId, Option<Testimony>)>,
    /// Whether it shares no take, and was dialled only so that one of the two can catch up. It is
    /// given no lease, and forgotten afterwards.
    is_passing: bool,
}

impl Peer {
    fn stranger() -> Self {
        Self { down: true, ..Self::default() }
    }

    /// Whether it could be given a copy.
    pub fn is_willing(&self) -> bool {
        !self.down && !self.refusing
    }

    /// Whether it has missed no heartbeat.
    pub fn is_heard(&self, now: Time) -> bool {
        now - self.heard < params().heartbeat_interval * 2.0
    }

    pub fn has_room(&self, window_bytes: usize) -> bool {
        self.in_flight_bytes < window_bytes && self.in_flight.len() < MAX_IN_FLIGHT
    }

    /// Notes that a frame is under way. False if it was already.
    pub fn mark_sent(&mut self, now: Time, key: &Key, frame: Frame, bytes: usize) -> bool {
        if self.in_flight.is_empty() {
            self.progress = now;
        }
        self.used = now;
        let Entry::Vacant(flight) = self.in_flight.entry((key.clone(), frame)) else {
            return false;
        };
        self.in_flight_bytes += *flight.insert(bytes);
        true
    }

    fn clear_in_flight(&mut self) {
        self.in_flight.clear();
        self.in_flight_bytes = 0;
    }
}

#[derive(Debug, Default)]
pub(super) struct Peers {
    /// The cluster's member list.
    pub members: Arc<[Member]>,
    /// The other members on this relay's host. No others can see that it has stopped, nor it them.
    pub neighbours: Vec<Member>,
    /// Whether it has been given that list. Until then it knows only of itself.
    pub has_members: bool,
    /// Whether it is out of touch with etcd, from which that list comes.
    pub has_old_list: bool,
    pub contacts: Contacts,
    /// This relay, while its disk may lack whole takes and some member has yet to tell it all.
    pub restored: Option<RelayId>,
    /// This relay, if it left the cluster in order and has yet to rejoin it.
    pub rejoining: Option<RelayId>,
    /// This relay, while some member has yet to tell it all since another left.
    asking: Option<RelayId>,
    /// Whether this relay is handing its takes over.
    pub is_draining: bool,
    /// Whether its hello has changed.
    pub must_greet: bool,
    all: BTreeMap<RelayId, Peer>,
    /// Takes the changes to a stranger, which are not kept.
    scratch: Peer,
    by_conn: BTreeMap<ConnId, RelayId>,
    visits: Visits,
    grace_until: Time,
    /// Until when the others may go by what this relay said before it restarted.
    old_lease_until: Time,
    /// When a parked peer was last given a connection.
    woken: Time,
    /// When another relay that nothing urgent is wanted of may become a peer.
    next_new_at: Time,
    /// Whether any other relay has been heard from since this relay started.
    pub in_touch: bool,
    /// Peers whose takes must be looked at again.
    pub changed: BTreeSet<RelayId>,
    /// Connections that have ended.
    pub closed: Vec<ConnId>,
}

impl Peers {
    /// Gives peers longer to answer after a start, since the whole cluster may be starting.
    pub fn allow_for_restart(&mut self, now: Time, had_takes: bool) {
        self.old_lease_until = if had_takes { now + contact::lease() } else { now };
        self.grace_until = now + params().peer_timeout * 2.0;
    }

    /// Whether a relay outside `pair` might say, were this one to die now, that it had told all. Words
    /// that follow a take's manifest do no harm, and `told_at` says when that left for each relay.
    pub fn is_answered_for(
        &self,
        now: Time,
        pair: &[RelayId],
        told_at: impl Fn(RelayId) -> Option<Time>,
    ) -> bool {
        let mut outside = self.neighbours.iter().map(|it| it.id).filter(|it| !pair.contains(it));
        outside.any(|relay| {
            let holds_lease = |at: Time| {
                now - at.min(told_at(relay).unwrap_or(at)) <= contact::lease()
                    && !self.contacts.has_stopped_since(relay, at)
            };
            self.get(relay).and_then(|peer| peer.leased_at).is_some_and(holds_lease)
                || now <= self.old_lease_until && self.members.len() > 2
        })
    }

    /// Whether a relay shares its host with another member, or may.
    pub fn has_neighbour(&self, relay: RelayId) -> bool {
        let Some(member) = self.members.iter().find(|it| it.id == relay) else { return true };
        self.members.iter().any(|other| other.id != relay && other.shares_host_with(member))
    }

    /// A peer's connection, if it is its turn to have one. A new peer's comes once few are open.
    pub fn in_its_turn(&mut self, now: Time, relay: RelayId) -> Option<ConnId> {
        if let Some(peer) = self.all.get(&relay) {
            return peer.conn.filter(|_| !peer.parked);
        }
        if self.by_conn.len() < 2 * params().max_idle_peers && now >= self.next_new_at {
            self.next_new_at = now + params().tick;
            self.entry(now, relay);
        }
        None
    }

    /// Has a restored relay dial each member that has yet to tell it all. Returns true once, when
    /// none is left.
    pub fn catch_up(&mut self, now: Time) -> bool {
        let Some(me) = self.restored.filter(|_| self.has_members) else { return false };
        let others = self.members.iter().map(|member| member.id).filter(|&relay| relay != me);
        let left = Vec::from_iter(others.filter(|it| !self.contacts.caught_up_with.contains(it)));
        left.iter().for_each(|&relay| self.meet(now, relay));
        self.restored.take_if(|_| left.is_empty()).is_some()
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.by_conn.contains_key(&conn) || self.visits.has(conn)
    }

    pub fn get(&self, relay: RelayId) -> Option<&Peer> {
        static STRANGER: LazyLock<Peer> = LazyLock::new(Peer::stranger);
        self.all.get(&relay).or_else(|| self.is_stranger(relay).then(|| &*STRANGER))
    }

    /// Whether a relay is neither a member nor a peer, and there is no room for it to become a peer.
    fn is_stranger(&self, relay: RelayId) -> bool {
        self.all.len() >= self.members.len() + MAX_UNLISTED
            && !self.all.contains_key(&relay)
            && self.members.iter().all(|member| member.id != relay)
    }

    /// Whether a relay is a member that is not draining, and whose disk takes frames.
    pub fn accepts_replicas(&self, relay: RelayId) -> bool {
        self.members.iter().any(|member| member.id == relay && !member.draining)
            && self.get(relay).is_some_and(Peer::is_willing)
    }

    /// A peer, which is dialled at the next tick if it is new.
    pub fn entry(&mut self, now: Time, relay: RelayId) -> &mut Peer {
        if self.is_stranger(relay) {
            self.scratch = Peer::stranger();
            return &mut self.scratch;
        }
        let new = || Peer {
            heard: now,
            used: now,
            dialled: now - params().redial_interval,
            ..Peer::default()
        };
        let peer = self.all.entry(relay).or_insert_with(new);
        peer.is_passing = false;
        peer
    }

    /// Has a relay dialled, if only until both have caught up.
    pub fn meet(&mut self, now: Time, relay: RelayId) {
        if !self.all.contains_key(&relay) {
            self.entry(now, relay).is_passing = true;
        }
    }

    /// Forgets the passing peers that have had time to hear all, and are no longer waited for.
    fn part(&mut self, now: Time, net: &mut dyn Net) {
        let mut done = Vec::new();
        for (&relay, peer) in self.all.iter_mut().filter(|(_, peer)| peer.is_passing) {
            let is_told = peer.conn.is_some() && peer.told_all == peer.conn && !peer.down;
            let is_awaited = self.restored.is_some()
                && !self.contacts.caught_up_with.contains(&relay)
                || self.contacts.awaited().any(|it| it == relay);
            if (!is_told || is_awaited) && self.members.iter().any(|it| it.id == relay) {
                peer.used = now;
            } else if now - peer.used > params().ack_timeout {
                done.push((relay, peer.conn));
            }
        }
        for (relay, conn) in done {
            if let Some(conn) = conn {
                net.close(conn);
                self.hang_up(conn);
            }
            self.all.remove(&relay);
        }
    }

    /// The connection on which to tell a peer something. A parked one is woken first.
    pub fn address(&mut self, now: Time, relay: RelayId) -> Option<ConnId> {
        let peer = self.entry(now, relay);
        peer.used = now;
        if std::mem::take(&mut peer.parked) {
            (peer.conn, peer.heard) = (None, now);
        }
        peer.conn
    }

    /// Notes a peer's message, and returns whose it is. One that cannot hear goes on reporting,
    /// so only a heartbeat is a sign of life, or any answer on the new connection to one that is down.
    pub fn heard(&mut self, now: Time, conn: ConnId, message: &RecorderMessage) -> Option<RelayId> {
        let &relay = self.by_conn.get(&conn)?;
        let peer = self.all.get_mut(&relay)?;
        let speaker = match message {
            RecorderMessage::Status(status) => Some(status.relay),
            RecorderMessage::Alive { testimony, .. } => testimony.map(|it| it.relay),
            _ => None,
        };
        peer.is_displaced = speaker.map_or(peer.is_displaced, |speaker| speaker != relay);
        if peer.is_displaced {
            if !std::mem::replace(&mut peer.down, true) {
                self.changed.insert(relay);
            }
            return Some(relay);
        }
        if peer.down || matches!(message, RecorderMessage::Alive { .. }) {
            peer.heard = now;
        }
        if let RecorderMessage::Alive { stamp, .. } = *message {
            (peer.leased_at, peer.stamp) = (Some(now), stamp);
        }
        if matches!(message, RecorderMessage::Counted) {
            peer.counted_at = Some(now);
        }
        self.in_touch = true;
        if std::mem::take(&mut peer.down) {
            self.changed.insert(relay);
        }
        Some(relay)
    }

    /// Gives every peer something to answer with its heartbeat.
    pub fn send_heartbeats(&mut self, me: RelayId, witness: &Witness, net: &mut dyn Net) {
        for (&conn, relay) in &self.by_conn {
            let testimony = witness.testimony(me, *relay);
            let said =
                self.all.get_mut(relay).and_then(|it| it.testimony.replace((conn, testimony)));
            let testimony = testimony.filter(|_| said != Some((conn, testimony)));
            let told = self.get(*relay).filter(|it| it.told_all == Some(conn) && !it.is_passing);
            let (told_all, stamp) = (told.map(|_| me), told.and_then(|it| it.stamp));
            RecorderMessage::Alive { refusal: None, told_all, visitor: None, stamp, testimony }
                .send(conn, net);
        }
    }

    /// Says on each new connection that every manifest has been sent. Call it only when no take is
    /// waiting to be looked at.
    pub fn send_told_all(&mut self, me: RelayId, witness: &Witness, net: &mut dyn Net) {
        for (&conn, relay) in self.by_conn.iter().filter(|(_, it)| !self.changed.contains(it)) {
            if let Some(peer) = self.all.get_mut(relay)
                && peer.told_all.replace(conn) != Some(conn)
            {
                RecorderMessage::Alive {
                    refusal: None,
                    told_all: Some(me),
                    visitor: None,
                    stamp: None,
                    // A passing connection may not last until a heartbeat.
                    testimony: witness.testimony(me, *relay),
                }
                .send(conn, net);
            }
        }
    }

    pub fn set_refusing(&mut self, now: Time, relay: RelayId, refusing: bool) {
        self.meet(now, relay);
        let Some(peer) = self.all.get_mut(&relay) else { return };
        if refusing {
            peer.clear_in_flight();
        }
        if std::mem::replace(&mut peer.refusing, refusing) != refusing {
            self.changed.insert(relay);
        }
    }

    /// Takes those frames of a take that `done` picks to be no longer in flight.
    pub fn acknowledge(
        &mut self,
        now: Time,
        conn: ConnId,
        key: &Key,
        done: impl Fn(Frame) -> bool,
    ) {
        let Some(peer) = self.by_conn.get(&conn).and_then(|id| self.all.get_mut(id)) else {
            return;
        };
        let of_take = (key.clone(), 0)..=(key.clone(), Frame::MAX);
        for (_, bytes) in peer.in_flight.extract_if(of_take, |&(_, frame), _| done(frame)) {
            peer.in_flight_bytes -= bytes;
            peer.progress = now;
        }
    }

    /// A peer is not to blame for a stall while its frames are `held_up` here.
    pub fn reset_ack_timeouts(&mut self, now: Time, held_up: impl Fn(ConnId) -> bool) {
        let waiting = self.all.values_mut().filter(|peer| peer.conn.is_some_and(&held_up));
        waiting.for_each(|peer| peer.progress = now);
    }

    /// Forgets a connection, and so all that was said on it.
    pub fn hang_up(&mut self, conn: ConnId) {
        let Some(relay) = self.by_conn.remove(&conn) else { return };
        if let Some(peer) = self.all.get_mut(&relay) {
            peer.conn = None;
            peer.clear_in_flight();
        }
        self.changed.insert(relay);
        self.closed.push(conn);
    }

    /// Notices silence, dials whoever has no connection, and lets idle peers take turns.
    pub fn tend(&mut self, now: Time, keys: &dyn Authority, net: &mut dyn Net) {
        if self.all.is_empty() {
            return;
        }
        let listed: BTreeMap<_, _> =
            self.members.iter().map(|member| (member.id, member)).collect();
        let mut dead = Vec::new();
        for (&relay, peer) in &mut self.all {
            let member = listed.get(&relay);
            if peer.parked && member.is_some() {
                continue;
            }
            if std::mem::take(&mut peer.parked) {
                peer.conn = None;
            }
            let silent = now - peer.heard > params().peer_timeout;
            if silent && now > self.grace_until && !std::mem::replace(&mut peer.down, true) {
                self.changed.insert(relay);
            }
            let stalled = !peer.in_flight.is_empty() && now - peer.progress > params().ack_timeout;
            match (peer.conn, member) {
                (Some(conn), _)
                    if stalled || (silent && now - peer.dialled > params().peer_timeout) =>
                {
                    dead.push(conn);
                }
                (None, Some(member)) if now - peer.dialled >= params().redial_interval => {
                    let conn = net.dial(member.recorder());
                    Self::hello(keys, self.restored.or(self.asking), self.rejoining)
                        .send(conn, net);
                    (peer.conn, peer.dialled, peer.stamp) = (Some(conn), now, None);
                    self.by_conn.insert(conn, relay);
                    self.changed.insert(relay);
                }
                _ => {}
            }
        }
        for conn in dead {
            net.close(conn);
            self.hang_up(conn);
        }
        self.part(now, net);
        self.take_turns(now, net);
    }

    /// Parks idle peers beyond `max_idle_peers`, and wakes the one that has been parked longest.
    fn take_turns(&mut self, now: Time, net: &mut dyn Net) {
        let idle = |peer: &&mut Peer| {
            let open = peer.conn.is_some() && !peer.parked && !peer.down;
            open && peer.in_flight.is_empty() && now - peer.used > params().ack_timeout
        };
        let surplus = self.by_conn.len().saturating_sub(params().max_idle_peers);
        for peer in self.all.values_mut().filter(idle).take(surplus) {
            peer.parked = true;
            // Its word lasts while it is parked, so it must be one that still holds.
            peer.counted_at.take_if(|at| now - *at > params().peer_timeout);
            if let Some(conn) = peer.conn {
                net.close(conn);
                self.by_conn.remove(&conn);
            }
        }
        if now - self.woken >= params().redial_interval {
            self.woken = now;
            let parked = self.all.iter().filter(|(_, peer)| peer.parked);
            if let Some((&relay, _)) = parked.min_by_key(|(_, peer)| peer.used) {
                self.address(now, relay);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::units::Rate;

    use super::*;

    #[test]
    fn made_up_relays_are_few_as_peers_and_keep_no_member_out() {
        let mut peers = Peers::default();
        for id in 1000..5000 {
            peers.address(Time(0), RelayId(id));
        }
        assert_eq!(peers.all.len(), MAX_UNLISTED);
        assert!(peers.get(RelayId(4999)).is_some_and(|it| it.down), "no take may wait for it");

        peers.members =
            [Member::new(RelayId(4999), [10, 0, 0, 1].into(), vec![0], Rate::mbps(1.0))].into();
        assert!(peers.get(RelayId(4999)).is_none());
        peers.address(Time(0), RelayId(4999));
        assert!(peers.accepts_replicas(RelayId(4999)));
    }
}
