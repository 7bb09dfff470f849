//! A perfect network.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use panorelay_proto::machine::{ConnId, Event, Net};
use panorelay_proto::wire::{Datagram, Message};

/// Connections, and what is on its way along them.
#[derive(Default)]
pub struct Wires {
    /// Whether each message must be short enough to be decoded.
    pub checks_lengths: bool,
    /// Who is acting.
    node: usize,
    /// Each open end's node. A connection's ends have an even number and the next.
    pub ends: BTreeMap<ConnId, usize>,
    dialled: u64,
    pub flying: VecDeque<Flying>,
}

pub type Flying = (ConnId, Event<'static>);

impl Net for Wires {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        self.dialled += 2;
        let (near, far) = (ConnId(self.dialled), ConnId(self.dialled + 1));
        self.ends.extend([(near, self.node), (far, address.port().into())]);
        self.flying.push_back((far, Event::Opened));
        near
    }

    fn close(&mut self, conn: ConnId) {
        self.ends.remove(&conn);
        self.flying.push_back((ConnId(conn.0 ^ 1), Event::Closed));
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        if self.checks_lengths {
            let mut bytes = Vec::new();
            message.encode(&mut bytes);
            Message::decode(&bytes).expect("a real connection would end here");
        }
        self.flying.push_back((ConnId(conn.0 ^ 1), Event::Message(message)));
    }

    fn send_datagram(&mut self, _: ConnId, _: Datagram<'_>) {
        unreachable!("recordings travel as messages");
    }

    fn max_datagram(&self, _: ConnId) -> usize {
        0
    }
}

impl Wires {
    pub fn of(&mut self, node: usize) -> &mut Self {
        self.node = node;
        self
    }

    /// Closes a node's connections, and returns them.
    pub fn hang_up(&mut self, node: usize) -> Vec<ConnId> {
        let ends = self.ends.iter().filter(|(_, owner)| **owner == node);
        let conns = Vec::from_iter(ends.map(|(&conn, _)| conn));
        conns.iter().for_each(|&conn| self.close(conn));
        conns
    }

    /// A node's process ends. Nobody is told. A dial that has yet to arrive may reach its next one.
    pub fn forget(&mut self, node: usize) {
        let is_opening =
            |end| self.flying.iter().any(|it| matches!(it, (conn, Event::Opened) if *conn == end));
        self.ends.retain(|&end, owner| *owner != node || is_opening(end));
    }
}
