//! A recorder's connections to the relays with which it shares takes, and whether they are alive.
//!
//! A peer has a connection while there is something to tell it, or while the catalog does not show
//! that it runs. So an idle recorder talks to nobody, and still notices a death without the catalog.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::access::{Authority, Right};
use panorelay_proto::machine::{ConnId, Listener, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Incarnation, Key, RecorderHello, RecorderMessage};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use crate::members::Members;
use crate::params::params;

/// The frames ordered for a peer that it has not confirmed.
#[derive(Debug, Default)]
pub(crate) struct Window {
    /// Each with its likely size.
    frames: BTreeMap<(Key, Frame), usize>,
    bytes: usize,
    /// When the peer last acknowledged one.
    progress: Time,
}

impl Window {
    pub fn has_room(&self, most_bytes: usize) -> bool {
        self.bytes < most_bytes && self.frames.len() < params().window_frames
    }

    /// Notes that a frame is under way. False if it was already.
    pub fn insert(&mut self, now: Time, key: &Key, frame: Frame, bytes: usize) -> bool {
        if self.frames.is_empty() {
            self.progress = now;
        }
        let Entry::Vacant(flight) = self.frames.entry((key.clone(), frame)) else { return false };
        self.bytes += *flight.insert(bytes);
        true
    }

    fn is_stalled(&self, now: Time) -> bool {
        !self.frames.is_empty() && now - self.progress > params().ack_timeout
    }
}

/// Another relay's recorder, as this one sees it.
#[derive(Debug, Default)]
struct Peer {
    conn: Option<ConnId>,
    next_dial: Time,
    dialled: Time,
    /// When it last gave a sign of life, or began to be listened for.
    heard: Time,
    /// Whether it has no connection because the catalog shows it to be running.
    is_left_alone: bool,
    /// Until when it keeps a connection for what it was last told.
    in_use_until: Time,
    /// Whether it has timed out, so that its replicas do not count.
    is_down: bool,
    /// Whether its disk takes no frames.
    is_refusing: bool,
    /// Whether it last said that the catalog answers it.
    reaches_catalog: bool,
    /// Whether its present run has said that it drains.
    is_draining: bool,
    /// Which run of its process it last was by its own word, and by the catalog's.
    boot: Option<u64>,
    listed_boot: Option<u64>,
    window: Window,
}

/// What to do about a peer's connection.
enum Need {
    Nothing,
    Dial,
    HangUp,
}

impl Peer {
    /// Notices that it is down. `presence` is its boot, if the catalog shows it to be running.
    fn review(
        &mut self,
        now: Time,
        presence: Option<u64>,
        may_time_out: bool,
        needs_room: bool,
    ) -> Need {
        if std::mem::take(&mut self.is_left_alone) {
            self.heard = now;
        }
        let listed_before = self.listed_boot;
        self.listed_boot = presence.or(listed_before);
        if self.listed_boot != listed_before && self.boot.is_some() && listed_before == self.boot {
            // Its earlier run will never answer.
            (self.heard, self.next_dial) = (now, now);
            return Need::HangUp;
        }
        let is_as_it_was = presence.is_some() && presence == self.boot;
        let is_awaited = self.is_down || self.is_refusing && needs_room;
        if is_as_it_was && !is_awaited && now >= self.in_use_until {
            (self.is_left_alone, self.is_refusing) = (true, false);
            return Need::HangUp;
        }
        if self.is_down && presence.is_none() && !needs_room && now >= self.in_use_until {
            // Its replicas have been made anew, so nothing waits for its return.
            return Need::HangUp;
        }
        let is_silent = now - self.heard > params().peer_timeout;
        self.is_down |= is_silent && may_time_out;
        let is_dead = is_silent && now - self.dialled > params().peer_timeout;
        match self.conn {
            None if now >= self.next_dial => Need::Dial,
            Some(_) if is_dead || self.window.is_stalled(now) => Need::HangUp,
            _ => Need::Nothing,
        }
    }
}

/// What has happened to peers since their takes were last looked at.
#[derive(Debug, Default)]
pub(crate) struct Changes {
    /// The relays whose replicas may no longer be as they were last seen.
    pub holders: BTreeSet<RelayId>,
    /// Whether any relay may have become able to take replicas.
    pub has_new_room: bool,
}

#[derive(Debug)]
pub(crate) struct Peers {
    pub members: Members,
    /// Whether it has been given the member list. Until then it knows only of itself.
    pub has_members: bool,
    /// Only members are peers, so no client can make up more.
    all: BTreeMap<RelayId, Peer>,
    by_conn: BTreeMap<ConnId, RelayId>,
    suspects: BTreeSet<RelayId>,
    /// Until when no relay counts as down, while that has yet to pass.
    grace_until: Option<Time>,
    pub changes: Changes,
    /// Connections that have ended.
    pub closed: Vec<ConnId>,
}

impl Peers {
    pub fn new(members: Members) -> Self {
        let (all, by_conn, suspects, grace_until, changes, closed) = Default::default();
        Self { members, has_members: false, all, by_conn, suspects, grace_until, changes, closed }
    }

    pub fn set_members(&mut self, members: Members) {
        self.changes.holders.extend(self.members.differences(&members));
        self.changes.holders.remove(&members.me().id);
        self.members = members;
    }

    /// Gives peers longer to answer or be listed after a start, since the whole cluster may be starting.
    pub fn allow_for_restart(&mut self, now: Time) {
        self.grace_until = Some(now + params().peer_timeout * 2.0);
    }

    /// Whether no change is waiting for the next tick.
    pub fn is_idle(&self) -> bool {
        self.changes.holders.is_empty() && !self.changes.has_new_room
    }

    pub fn relay_of(&self, conn: ConnId) -> Option<RelayId> {
        self.by_conn.get(&conn).copied()
    }

    pub fn conn(&self, relay: RelayId) -> Option<ConnId> {
        self.all.get(&relay)?.conn
    }

    /// Whether a relay has timed out, or is no member.
    pub fn is_down(&self, relay: RelayId) -> bool {
        self.members.get(relay).is_none() && self.grace_until.is_none()
            || self.all.get(&relay).is_some_and(|it| it.is_down)
    }

    /// Whether a relay is not known to be down, or to take no frames.
    pub fn is_willing(&self, relay: RelayId) -> bool {
        !self.is_down(relay) && self.all.get(&relay).is_none_or(|it| !it.is_refusing)
    }

    /// Whether a relay drains, by the member list or by its own word. A static list never says so.
    pub fn is_leaving(&self, relay: RelayId) -> bool {
        self.members.get(relay).is_some_and(|it| it.draining)
            || self.all.get(&relay).is_some_and(|it| it.is_draining)
    }

    /// Notes that the peer on a connection has said that it drains.
    pub fn on_draining(&mut self, conn: ConnId) {
        if let Some(peer) = self.by_conn.get(&conn).and_then(|relay| self.all.get_mut(relay)) {
            peer.is_draining = true;
        }
    }

    /// Whether a relay is likely to be down, though it has not timed out.
    pub fn is_suspect(&self, relay: RelayId) -> bool {
        self.suspects.contains(&relay)
    }

    /// Whether a relay has missed no heartbeat.
    pub fn is_heard(&self, now: Time, relay: RelayId) -> bool {
        self.all.get(&relay).is_some_and(|it| now - it.heard < params().heartbeat_interval * 2.0)
    }

    /// The connection on which to tell a relay something. If it has none, it is dialled.
    pub fn address(&mut self, now: Time, relay: RelayId) -> Option<ConnId> {
        self.members.get(relay)?;
        let peer = self.all.entry(relay).or_insert_with(|| Peer { heard: now, ..Peer::default() });
        peer.in_use_until = now + params().idle_timeout;
        peer.conn
    }

    pub fn window(&mut self, relay: RelayId) -> Option<(ConnId, &mut Window)> {
        let peer = self.all.get_mut(&relay)?;
        Some((peer.conn?, &mut peer.window))
    }

    /// Takes in a peer's heartbeat. One that cannot hear goes on reporting, so nothing else is a
    /// sign of life. Nor is the heartbeat of another relay at its address.
    pub fn on_alive(
        &mut self,
        now: Time,
        conn: ConnId,
        from: Incarnation,
        is_refusing: bool,
        reaches_catalog: bool,
    ) {
        let peer = self.all.get_mut(&from.relay).filter(|peer| peer.conn == Some(conn));
        let Some(peer) = peer else { return };
        (peer.heard, peer.reaches_catalog) = (now, reaches_catalog);
        let has_restarted = peer.boot.replace(from.boot).is_some_and(|last| last != from.boot);
        peer.is_draining &= !has_restarted;
        if has_restarted | std::mem::take(&mut peer.is_down) {
            self.changes.holders.insert(from.relay);
        }
        if is_refusing {
            peer.window = Window::default();
        }
        self.changes.has_new_room |= peer.is_refusing && !is_refusing;
        peer.is_refusing = is_refusing;
    }

    /// Whether a peer has lately said that the catalog answers it.
    pub fn any_reaches_catalog(&self, now: Time) -> bool {
        self.all.values().any(|it| {
            it.reaches_catalog && now - it.heard < params().peer_timeout && it.conn.is_some()
        })
    }

    /// Gives every peer something to answer with its heartbeat.
    pub fn send_heartbeats(&self, net: &mut dyn Net) {
        for &conn in self.by_conn.keys() {
            RecorderMessage::Alive {
                refusal: None,
                from: None,
                catalog: None,
                cluster: Vec::new(),
                disk: None,
                lacks_catalog: false,
                cannot_commit: false,
            }
            .send(conn, net);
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
        let Some((_, window)) = self.relay_of(conn).and_then(|it| self.window(it)) else { return };
        let of_take = (key.clone(), 0)..=(key.clone(), Frame::MAX);
        for (_, bytes) in window.frames.extract_if(of_take, |&(_, frame), _| done(frame)) {
            window.bytes -= bytes;
            window.progress = now;
        }
    }

    /// A peer is not to blame for a stall while its frames are `held_up` here.
    pub fn reset_ack_timeouts(&mut self, now: Time, held_up: impl Fn(ConnId) -> bool) {
        let waiting = self.all.values_mut().filter(|peer| peer.conn.is_some_and(&held_up));
        waiting.for_each(|peer| peer.window.progress = now);
    }

    /// Takes in that a peer has hung up, as it does when it stops.
    pub fn on_closed(&mut self, conn: ConnId) {
        self.changes.holders.extend(self.relay_of(conn).filter(|&relay| !self.is_down(relay)));
        self.forget(conn);
    }

    /// Closes every connection, so that nothing that peers have said so far counts.
    pub fn hang_up_all(&mut self, now: Time, net: &mut dyn Net) {
        for conn in Vec::from_iter(self.by_conn.keys().copied()) {
            net.close(conn);
            self.forget(conn);
        }
        self.all.values_mut().for_each(|peer| peer.next_dial = now);
    }

    fn forget(&mut self, conn: ConnId) {
        let Some(relay) = self.by_conn.remove(&conn) else { return };
        if let Some(peer) = self.all.get_mut(&relay) {
            (peer.conn, peer.window) = (None, Window::default());
        }
        self.closed.push(conn);
    }

    /// The members that the catalog does not show to be running. Without the catalog, those that have
    /// not been heard in a zone where another is down: to try them all in turn would take minutes.
    fn find_suspects(&self, presence: impl Fn(RelayId) -> Option<u64>) -> BTreeSet<RelayId> {
        let listed = self.members.list.iter().map(|it| it.id);
        let mut suspects = BTreeSet::from_iter(listed.filter(|&relay| presence(relay).is_none()));
        if suspects.len() == self.members.list.len() {
            let down = self.all.iter().filter(|(_, peer)| peer.is_down);
            let zones = BTreeSet::from_iter(down.map(|(&relay, _)| self.members.zone(relay)));
            let is_heard =
                |peer: &Peer| peer.conn.is_some() && !peer.is_down && peer.heard > peer.dialled;
            suspects.retain(|&relay| {
                zones.contains(self.members.zone(relay))
                    && !self.all.get(&relay).is_some_and(is_heard)
            });
        }
        suspects
    }

    /// Notices silence and restarts, dials those that need a connection, and hangs up on the rest.
    /// `presence` gives the boot of each relay that the catalog shows to be running. While this relay
    /// `needs_room` for replicas, it also listens to those that refuse frames.
    pub fn tend(
        &mut self,
        now: Time,
        presence: impl Fn(RelayId) -> Option<u64>,
        needs_room: bool,
        (keys, cluster): (&dyn Authority, &[u64]),
        net: &mut dyn Net,
    ) {
        self.grace_until.take_if(|until| now > *until);
        self.suspects = self.find_suspects(&presence);
        self.members.find_small_zones(&self.suspects);
        let mut ended = Vec::new();
        for (&relay, peer) in &mut self.all {
            let (member, was_down) = (self.members.get(relay), peer.is_down);
            match (
                member,
                peer.review(now, presence(relay), self.grace_until.is_none(), needs_room),
            ) {
                (None, _) | (_, Need::HangUp) => ended.extend(peer.conn),
                (Some(member), Need::Dial) => {
                    let conn = net.dial_listener(member.recorder(), Listener::Recorder);
                    let hello = RecorderHello::new(keys.peer_token(), Right::Peer, None);
                    let hello = RecorderHello { cluster: cluster.to_vec(), ..hello };
                    RecorderMessage::Hello(hello).send(conn, net);
                    (peer.conn, peer.dialled) = (Some(conn), now);
                    peer.next_dial = now + params().redial_interval;
                    self.by_conn.insert(conn, relay);
                }
                (_, Need::Nothing) => {}
            }
            self.changes.holders.extend((peer.is_down && !was_down).then_some(relay));
        }
        for conn in ended {
            net.close(conn);
            self.forget(conn);
        }
        self.all.retain(|&relay, _| self.members.get(relay).is_some());
    }
}
