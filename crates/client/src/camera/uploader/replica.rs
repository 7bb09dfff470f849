//! A camera's connection to the recorder of one of its homes.

use std::net::SocketAddr;

use panorelay_proto::machine::{ConnId, Listener, Net};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::recording::{FrameSet, RecorderHello, RecorderMessage, ReplicaStatus};
use panorelay_proto::units::Time;

use crate::camera::params::params;

#[derive(Debug)]
pub(super) struct Replica {
    pub relay: RelayId,
    address: SocketAddr,
    pub conn: Option<ConnId>,
    /// When it last spoke, was dialled or closed.
    pub heard: Time,
    /// When it last spoke after missing a heartbeat.
    lapsed_at: Option<Time>,
    /// Its latest report on this connection.
    pub status: Option<ReplicaStatus>,
    pub refusing: bool,
    /// Since when it has said that other relays reach the catalog, and it does not.
    pub lacks_catalog_since: Option<Time>,
    /// Since when it has said that it does not reach the catalog, whether or not others do.
    pub uncommitted_since: Option<Time>,
    /// When it last synced a frame, or had none to sync.
    moved: Time,
}

impl Replica {
    pub fn new(now: Time, endpoint: &Endpoint) -> Self {
        Self {
            relay: endpoint.relay,
            address: endpoint.recorder(),
            conn: None,
            heard: now - params().recorder_redial_delay,
            lapsed_at: None,
            status: None,
            refusing: false,
            lacks_catalog_since: None,
            uncommitted_since: None,
            moved: now,
        }
    }

    pub fn on_heard(&mut self, now: Time) {
        self.lapsed_at = self.is_lapsing(now).then_some(now).or(self.lapsed_at);
        self.heard = now;
    }

    fn is_lapsing(&self, now: Time) -> bool {
        self.status.is_some() && now - self.heard > params().recorder_lapse
    }

    /// Whether it has lately missed a heartbeat.
    pub fn is_faltering(&self, now: Time) -> bool {
        self.is_lapsing(now)
            || self.lapsed_at.is_some_and(|at| now - at < params().congestion_memory)
    }

    /// What it has synced.
    pub fn synced(&self) -> FrameSet {
        self.status.as_ref().map(|status| status.held.clone()).unwrap_or_default()
    }

    /// Whether it has synced all these frames.
    pub fn has_all(&self, frames: &FrameSet) -> bool {
        frames.without(&self.synced()).is_empty()
    }

    /// Its latest report, unless it refuses frames.
    pub fn accepting(&self) -> Option<&ReplicaStatus> {
        self.status.as_ref().filter(|_| !self.refusing)
    }

    pub fn on_status(&mut self, now: Time, status: ReplicaStatus) {
        let wants = |status: &ReplicaStatus| status.wanted.all().len();
        let is_rescued = self.status.as_ref().is_some_and(|old| wants(&status) < wants(old));
        let before = self.synced();
        self.status = Some(status);
        if is_rescued || !self.synced().without(&before).is_empty() {
            self.moved = now;
        }
    }

    /// Whether it is stuck, given the frames that it could have had by now.
    pub fn is_stuck(&mut self, now: Time, offered: &FrameSet) -> bool {
        if !self.refusing && offered.without(&self.synced()).is_empty() {
            self.moved = now;
        }
        now - self.moved > params().stuck_timeout
    }

    /// The connection on which to speak to it, dialled anew if the last has failed.
    pub fn connect(
        &mut self,
        now: Time,
        hello: &RecorderHello,
        net: &mut dyn Net,
    ) -> Option<ConnId> {
        if now - self.heard > params().recorder_timeout {
            self.disconnect(net);
        }
        if self.conn.is_none() && now - self.heard >= params().recorder_redial_delay {
            let conn = net.dial_listener(self.address, Listener::Recorder);
            (self.conn, self.heard) = (Some(conn), now);
            RecorderMessage::Hello(hello.clone()).send(conn, net);
        }
        self.conn
    }

    pub fn redial(&mut self, now: Time, hello: &RecorderHello, net: &mut dyn Net) {
        self.disconnect(net);
        (self.heard, self.moved) = (now - params().recorder_redial_delay, now);
        self.connect(now, hello, net);
    }

    pub fn disconnect(&mut self, net: &mut dyn Net) {
        self.status = None;
        self.conn.take().into_iter().for_each(|conn| net.close(conn));
    }
}
