//! A recorder's connections to the relays with which it shares takes, and whether they are alive.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use crate::access::{Authority, Right};
use crate::machine::{ConnId, Net};
use crate::member::{Member, RelayId};
use crate::quantity::{Span, Time};
use crate::recording::{Greeting, Key, Note};
use crate::unit::Frame;

/// A partner that has been silent for this long counts as down, and its frames are copied anew.
/// A mistake costs only spare copies; waiting costs part of the ten seconds within which the next
/// failure must be survivable.
const SILENCE: Span = Span::ms(1500);
/// After a start, partners get this long to answer: the whole cluster may be starting.
const RESTART_GRACE: Span = Span::ms(3000);
/// A partner that is down is dialled no more often than this.
const REDIAL: Span = Span::ms(500);
/// A partner that confirms nothing for this long while frames are under way is cut off one way.
const STALL: Span = Span::ms(4000);
/// Beyond this many, idle connections take turns, so that a relay's chatter does not grow with
/// the cluster. The member list tells of the death of a partner that is resting.
const MAX_WATCHED: usize = 32;
/// How long an idle connection is kept when others wait their turn, and how often one is woken.
const TURN: Span = Span::ms(5000);
const WAKE_EVERY: Span = Span::ms(500);
/// The most frames under way to one partner, however small they are said to be.
const MAX_FLYING: usize = 256;

/// One partner.
#[derive(Debug, Default)]
pub(super) struct Partner {
    /// The latest connection. What was said on it stays believed while the partner rests.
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

impl Partner {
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
pub(super) struct Partners {
    all: BTreeMap<RelayId, Partner>,
    by_conn: BTreeMap<ConnId, RelayId>,
    patient_until: Time,
    woken: Time,
    /// Whether any other relay has been heard from since this relay started.
    pub in_touch: bool,
    /// Partners whose takes must be looked at again.
    pub changed: BTreeSet<RelayId>,
    /// Connections that have ended.
    pub closed: Vec<ConnId>,
}

impl Partners {
    pub fn allow_for_restart(&mut self, now: Time) {
        self.patient_until = now + RESTART_GRACE;
    }

    pub fn owns(&self, conn: ConnId) -> bool {
        self.by_conn.contains_key(&conn)
    }

    pub fn get(&self, relay: RelayId) -> Option<&Partner> {
        self.all.get(&relay)
    }

    /// A partner, which is dialled at the next tick if it is new.
    pub fn entry(&mut self, now: Time, relay: RelayId) -> &mut Partner {
        let new = || Partner { heard: now, used: now, dialled: now - REDIAL, ..Partner::default() };
        self.all.entry(relay).or_insert_with(new)
    }

    /// The connection on which to tell a partner something. A resting one is woken first.
    pub fn address(&mut self, now: Time, relay: RelayId) -> Option<ConnId> {
        let partner = self.entry(now, relay);
        partner.used = now;
        if std::mem::take(&mut partner.resting) {
            (partner.conn, partner.heard) = (None, now);
        }
        partner.conn
    }

    /// Notes a partner's message, and returns whose it is. One that cannot hear goes on reporting,
    /// so only a heartbeat is a sign of life, or any answer on the new connection to one that is down.
    pub fn heard(&mut self, now: Time, conn: ConnId, note: &Note) -> Option<RelayId> {
        let &relay = self.by_conn.get(&conn)?;
        let partner = self.all.get_mut(&relay)?;
        if partner.down || matches!(note, Note::Alive { .. }) {
            partner.heard = now;
        }
        self.in_touch = true;
        if std::mem::take(&mut partner.down) {
            self.changed.insert(relay);
        }
        Some(relay)
    }

    /// Gives every partner something to answer with its heartbeat.
    pub fn call_out(&self, net: &mut dyn Net) {
        self.by_conn.keys().for_each(|&conn| Note::Alive { refusal: None }.send(conn, net));
    }

    pub fn set_refusing(&mut self, now: Time, relay: RelayId, refusing: bool) {
        let partner = self.entry(now, relay);
        if refusing {
            partner.forget_flights();
        }
        if std::mem::replace(&mut partner.refusing, refusing) != refusing {
            self.changed.insert(relay);
        }
    }

    /// Ends the flights of a take's frames that `done` picks.
    pub fn landed(&mut self, now: Time, conn: ConnId, key: &Key, done: impl Fn(Frame) -> bool) {
        let Some(partner) = self.by_conn.get(&conn).and_then(|id| self.all.get_mut(id)) else {
            return;
        };
        let of_take = (key.clone(), 0)..=(key.clone(), Frame::MAX);
        for (_, bytes) in partner.flying.extract_if(of_take, |&(_, frame), _| done(frame)) {
            partner.flying_bytes -= bytes;
            partner.progress = now;
        }
    }

    /// A partner is not to blame for a stall while its frames are `held_up` here.
    pub fn excuse(&mut self, now: Time, held_up: impl Fn(ConnId) -> bool) {
        let waiting = self.all.values_mut().filter(|partner| partner.conn.is_some_and(&held_up));
        waiting.for_each(|partner| partner.progress = now);
    }

    /// Forgets a connection, and so all that was said on it.
    pub fn hang_up(&mut self, conn: ConnId) {
        let Some(relay) = self.by_conn.remove(&conn) else { return };
        if let Some(partner) = self.all.get_mut(&relay) {
            partner.conn = None;
            partner.forget_flights();
        }
        self.changed.insert(relay);
        self.closed.push(conn);
    }

    /// Notices silence, dials whoever has no connection, and lets idle partners take turns.
    pub fn tend(&mut self, now: Time, members: &[Member], keys: &dyn Authority, net: &mut dyn Net) {
        let listed: BTreeMap<RelayId, &Member> = match self.all.is_empty() {
            true => return,
            false => members.iter().map(|member| (member.id, member)).collect(),
        };
        let mut dead = Vec::new();
        for (&relay, partner) in &mut self.all {
            let member = listed.get(&relay);
            if partner.resting && member.is_some() {
                continue;
            }
            if std::mem::take(&mut partner.resting) {
                partner.conn = None;
            }
            let silent = now - partner.heard > SILENCE;
            if silent && now > self.patient_until && !std::mem::replace(&mut partner.down, true) {
                self.changed.insert(relay);
            }
            let stalled = !partner.flying.is_empty() && now - partner.progress > STALL;
            match (partner.conn, member) {
                (Some(conn), _) if stalled || (silent && now - partner.dialled > SILENCE) => {
                    dead.push(conn);
                }
                (None, Some(member)) if now - partner.dialled >= REDIAL => {
                    let conn = net.dial(member.recorder());
                    Note::Hello(Greeting::new(keys.peer_token(), Right::Peer, None))
                        .send(conn, net);
                    (partner.conn, partner.dialled) = (Some(conn), now);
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
        let idle = |partner: &&mut Partner| {
            let open = partner.conn.is_some() && !partner.resting && !partner.down;
            open && partner.flying.is_empty() && now - partner.used > TURN
        };
        let surplus = self.by_conn.len().saturating_sub(MAX_WATCHED);
        for partner in self.all.values_mut().filter(idle).take(surplus) {
            partner.resting = true;
            if let Some(conn) = partner.conn {
                net.close(conn);
                self.by_conn.remove(&conn);
            }
        }
        if now - self.woken >= WAKE_EVERY {
            self.woken = now;
            let resting = self.all.iter().filter(|(_, partner)| partner.resting);
            if let Some((&relay, _)) = resting.min_by_key(|(_, partner)| partner.used) {
                self.address(now, relay);
            }
        }
    }
}
