//! A recorder's connections to the relays with which it shares takes, and whether they are alive.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::access::{Authority, Right};
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::recording::{Key, RecorderHello, RecorderMessage};
use panorelay_proto::unit::Frame;

/// A peer that has been silent for this long counts as down, and its frames are copied anew.
/// A mistake costs only spare copies; waiting costs part of the ten seconds within which the next
/// failure must be survivable.
const SILENCE: TimeDelta = TimeDelta::ms(1500);
/// After a start, peers get this long to answer: the whole cluster may be starting.
const RESTART_GRACE: TimeDelta = TimeDelta::ms(3000);
/// A peer that is down is dialled no more often than this.
const REDIAL: TimeDelta = TimeDelta::ms(500);
/// A peer that confirms nothing for this long while frames are under way is cut off one way.
const STALL: TimeDelta = TimeDelta::ms(4000);
/// Beyond this many, idle connections take turns, so that a relay's chatter does not grow with
/// the cluster. The member list tells of the death of a peer that is resting.
const MAX_WATCHED: usize = 32;
/// How long an idle connection is kept when others wait their turn, and how often one is woken.
const TURN: TimeDelta = TimeDelta::ms(5000);
const WAKE_EVERY: TimeDelta = TimeDelta::ms(500);
/// The most frames under way to one peer, however small they are said to be.
const MAX_FLYING: usize = 256;

/// One peer.
#[derive(Debug, Default)]
pub(super) struct Peer {
    /// The latest connection. What was said on it stays believed while the peer rests.
    pub conn: Option<ConnId>,
    dialled: Time,
    heard: Time,
    /// When it last had a frame or a change to hear of.
    used: Time,
    pub resting: bool,
    pub down: bool,
    pub refusing: bool,
    /// Frames ordered for it that it has not confirmed, with their likely sizes.
    flying: BTreeMap<(Key, Frame), usize>,
    flying_bytes: usize,
    progress: Time,
}

impl Peer {
    /// Whether it could be given a copy.
    pub fn is_willing(&self) -> bool {
        !self.down && !self.refusing
    }

    pub fn has_room(&self, window_bytes: usize) -> bool {
        self.flying_bytes < window_bytes && self.flying.len() < MAX_FLYING
    }

    /// Notes that a frame is under way. False if it was already.
    pub fn launch(&mut self, now: Time, key: &Key, frame: Frame, bytes: usize) -> bool {
        if self.flying.is_empty() {
            self.progress = now;
        }
        self.used = now;
        let Entry::Vacant(flight) = self.flying.entry((key.clone(), frame)) else { return false };
        self.flying_bytes += *flight.insert(bytes);
        true
    }

    fn forget_flights(&mut self) {
        self.flying.clear();
        self.flying_bytes = 0;
    }
}

#[derive(Debug, Default)]
pub(super) struct Peers {
    all: BTreeMap<RelayId, Peer>,
    by_conn: BTreeMap<ConnId, RelayId>,
    patient_until: Time,
    woken: Time,
    /// Whether any other relay has been heard from since this relay started.
    pub in_touch: bool,
    /// Peers whose takes must be looked at again.
    pub changed: BTreeSet<RelayId>,
    /// Connections that have ended.
    pub closed: Vec<ConnId>,
}

impl Peers {
    pub fn allow_for_restart(&mut self, now: Time) {
        self.patient_until = now + RESTART_GRACE;
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.by_conn.contains_key(&conn)
    }

    pub fn get(&self, relay: RelayId) -> Option<&Peer> {
        self.all.get(&relay)
    }

    /// A peer, which is dialled at the next tick if it is new.
    pub fn entry(&mut self, now: Time, relay: RelayId) -> &mut Peer {
        let new = || Peer { heard: now, used: now, dialled: now - REDIAL, ..Peer::default() };
        self.all.entry(relay).or_insert_with(new)
    }

    /// The connection on which to tell a peer something. A resting one is woken first.
    pub fn address(&mut self, now: Time, relay: RelayId) -> Option<ConnId> {
        let peer = self.entry(now, relay);
        peer.used = now;
        if std::mem::take(&mut peer.resting) {
            (peer.conn, peer.heard) = (None, now);
        }
        peer.conn
    }

    /// Notes a peer's message, and returns whose it is. One that cannot hear goes on reporting,
    /// so only a heartbeat is a sign of life, or any answer on the new connection to one that is down.
    pub fn heard(&mut self, now: Time, conn: ConnId, note: &RecorderMessage) -> Option<RelayId> {
        let &relay = self.by_conn.get(&conn)?;
        let peer = self.all.get_mut(&relay)?;
        if peer.down || matches!(note, RecorderMessage::Alive { .. }) {
            peer.heard = now;
        }
        self.in_touch = true;
        if std::mem::take(&mut peer.down) {
            self.changed.insert(relay);
        }
        Some(relay)
    }

    /// Gives every peer something to answer with its heartbeat.
    pub fn call_out(&self, net: &mut dyn Net) {
        self.by_conn
            .keys()
            .for_each(|&conn| RecorderMessage::Alive { refusal: None }.send(conn, net));
    }

    pub fn set_refusing(&mut self, now: Time, relay: RelayId, refusing: bool) {
        let peer = self.entry(now, relay);
        if refusing {
            peer.forget_flights();
        }
        if std::mem::replace(&mut peer.refusing, refusing) != refusing {
            self.changed.insert(relay);
        }
    }

    /// Ends the flights of a take's frames that `done` picks.
    pub fn landed(&mut self, now: Time, conn: ConnId, key: &Key, done: impl Fn(Frame) -> bool) {
        let Some(peer) = self.by_conn.get(&conn).and_then(|id| self.all.get_mut(id)) else {
            return;
        };
        let of_take = (key.clone(), 0)..=(key.clone(), Frame::MAX);
        for (_, bytes) in peer.flying.extract_if(of_take, |&(_, frame), _| done(frame)) {
            peer.flying_bytes -= bytes;
            peer.progress = now;
        }
    }

    /// A peer is not to blame for a stall while its frames are `held_up` here.
    pub fn excuse(&mut self, now: Time, held_up: impl Fn(ConnId) -> bool) {
        let waiting = self.all.values_mut().filter(|peer| peer.conn.is_some_and(&held_up));
        waiting.for_each(|peer| peer.progress = now);
    }

    /// Forgets a connection, and so all that was said on it.
    pub fn hang_up(&mut self, conn: ConnId) {
        let Some(relay) = self.by_conn.remove(&conn) else { return };
        if let Some(peer) = self.all.get_mut(&relay) {
            peer.conn = None;
            peer.forget_flights();
        }
        self.changed.insert(relay);
        self.closed.push(conn);
    }

    /// Notices silence, dials whoever has no connection, and lets idle peers take turns.
    pub fn tend(&mut self, now: Time, members: &[Member], keys: &dyn Authority, net: &mut dyn Net) {
        let listed: BTreeMap<RelayId, &Member> = match self.all.is_empty() {
            true => return,
            false => members.iter().map(|member| (member.id, member)).collect(),
        };
        let mut dead = Vec::new();
        for (&relay, peer) in &mut self.all {
            let member = listed.get(&relay);
            if peer.resting && member.is_some() {
                continue;
            }
            if std::mem::take(&mut peer.resting) {
                peer.conn = None;
            }
            let silent = now - peer.heard > SILENCE;
            if silent && now > self.patient_until && !std::mem::replace(&mut peer.down, true) {
                self.changed.insert(relay);
            }
            let stalled = !peer.flying.is_empty() && now - peer.progress > STALL;
            match (peer.conn, member) {
                (Some(conn), _) if stalled || (silent && now - peer.dialled > SILENCE) => {
                    dead.push(conn);
                }
                (None, Some(member)) if now - peer.dialled >= REDIAL => {
                    let conn = net.dial(member.recorder());
                    RecorderMessage::Hello(RecorderHello::new(
                        keys.peer_token(),
                        Right::Peer,
                        None,
                    ))
                    .send(conn, net);
                    (peer.conn, peer.dialled) = (Some(conn), now);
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
        self.take_turns(now, net);
    }

    fn take_turns(&mut self, now: Time, net: &mut dyn Net) {
        let idle = |peer: &&mut Peer| {
            let open = peer.conn.is_some() && !peer.resting && !peer.down;
            open && peer.flying.is_empty() && now - peer.used > TURN
        };
        let surplus = self.by_conn.len().saturating_sub(MAX_WATCHED);
        for peer in self.all.values_mut().filter(idle).take(surplus) {
            peer.resting = true;
            if let Some(conn) = peer.conn {
                net.close(conn);
                self.by_conn.remove(&conn);
            }
        }
        if now - self.woken >= WAKE_EVERY {
            self.woken = now;
            let resting = self.all.iter().filter(|(_, peer)| peer.resting);
            if let Some((&relay, _)) = resting.min_by_key(|(_, peer)| peer.used) {
                self.address(now, relay);
            }
        }
    }
}
