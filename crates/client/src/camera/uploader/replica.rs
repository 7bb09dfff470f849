//! A camera's connection to the recorder of one of its homes.

use std::net::SocketAddr;

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::recording::{FrameSet, RecorderHello, RecorderMessage, ReplicaStatus};

/// A holder's word counts only while it keeps speaking; after this long it is dialled anew.
const SILENCE: TimeDelta = TimeDelta::ms(2000);
/// A holder that has closed the connection is dialled again after this long.
const REDIAL: TimeDelta = TimeDelta::ms(250);
/// A holder is stuck if it syncs nothing for this long, though the other has frames for it.
const STUCK_AFTER: TimeDelta = TimeDelta::ms(2000);

#[derive(Debug)]
pub(super) struct Replica {
    pub relay: RelayId,
    address: SocketAddr,
    pub conn: Option<ConnId>,
    /// When it last spoke, was dialled or closed.
    pub heard: Time,
    /// Its latest word on this connection.
    pub status: Option<ReplicaStatus>,
    pub refusing: bool,
    /// When it last synced a frame, or had none to sync.
    moved: Time,
}

impl Replica {
    pub fn new(now: Time, place: &Endpoint) -> Self {
        Self {
            relay: place.relay,
            address: place.recorder(),
            conn: None,
            heard: now - REDIAL,
            status: None,
            refusing: false,
            moved: now,
        }
    }

    pub fn held(&self) -> FrameSet {
        self.status.as_ref().map(|status| status.held.clone()).unwrap_or_default()
    }

    /// Its latest word, unless it would take no frames.
    pub fn willing(&self) -> Option<&ReplicaStatus> {
        self.status.as_ref().filter(|_| !self.refusing)
    }

    pub fn on_status(&mut self, now: Time, status: ReplicaStatus) {
        let wants = |status: &ReplicaStatus| status.wanted.all().len();
        let is_rescued = self.status.as_ref().is_some_and(|old| wants(&status) < wants(old));
        if is_rescued || !status.held.without(&self.held()).is_empty() {
            self.moved = now;
        }
        self.status = Some(status);
    }

    /// Whether it is stuck, given the frames that it could have had by now.
    pub fn is_stuck(&mut self, now: Time, offered: &FrameSet) -> bool {
        if !self.refusing && offered.without(&self.held()).is_empty() {
            self.moved = now;
        }
        now - self.moved > STUCK_AFTER
    }

    /// The connection on which to speak to it, dialled anew if the last has failed.
    pub fn reach(&mut self, now: Time, hello: &RecorderHello, net: &mut dyn Net) -> Option<ConnId> {
        if now - self.heard > SILENCE {
            self.hang_up(net);
        }
        if self.conn.is_none() && now - self.heard >= REDIAL {
            let conn = net.dial(self.address);
            (self.conn, self.heard) = (Some(conn), now);
            RecorderMessage::Hello(hello.clone()).send(conn, net);
        }
        self.conn
    }

    pub fn redial(&mut self, now: Time, hello: &RecorderHello, net: &mut dyn Net) {
        self.hang_up(net);
        (self.heard, self.moved) = (now - REDIAL, now);
        self.reach(now, hello, net);
    }

    pub fn hang_up(&mut self, net: &mut dyn Net) {
        self.status = None;
        self.conn.take().into_iter().for_each(|conn| net.close(conn));
    }
}
