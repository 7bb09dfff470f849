//! A thread that carries some of a recorder's connections, and decides nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use panorelay_proto::machine::{ConnId, Event, Listener, Machine, Net};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

/// The recorder's id for a worker's connection has that thread's number from this bit up. The bit below
/// is set if the recorder has dialled, and so has chosen the rest.
const THREAD_BIT: u32 = 60;

/// The recorder's id for a connection that it dials through a thread.
pub(super) fn dialled_id(thread: usize, serial: u64) -> ConnId {
    ConnId((thread as u64) << THREAD_BIT | 1 << (THREAD_BIT - 1) | serial)
}

/// Whether the recorder has dialled a worker's connection.
pub(super) fn is_dialled(conn: ConnId) -> bool {
    conn.0 >> (THREAD_BIT - 1) & 1 == 1
}

/// The thread that carries a connection. The recorder's own is number 0.
pub(super) fn thread_of(conn: ConnId) -> usize {
    (conn.0 >> THREAD_BIT) as usize
}

/// What the recorder has a worker do with a connection.
#[expect(clippy::large_enum_variant, reason = "nearly every action is a message")]
pub(super) enum Action {
    Dial(SocketAddr),
    Send(Message),
    Close,
    /// The recorder has accepted the first message.
    Resume,
}

/// What a worker has to tell the recorder after one turn.
pub(super) struct Report {
    pub events: Vec<(ConnId, Event<'static>)>,
    /// The connections with messages that wait for the peer, and the size of those.
    pub unsent_bytes: BTreeMap<ConnId, usize>,
    /// How many batches of actions that takes into account.
    pub batches: u64,
}

#[derive(Default)]
pub(super) struct Worker {
    thread: usize,
    /// Its host's id of each connection by the recorder's, and the reverse.
    own_ids: BTreeMap<ConnId, ConnId>,
    recorder_ids: BTreeMap<ConnId, ConnId>,
    /// The accepted connections that have yet to send a message.
    strangers: BTreeSet<ConnId>,
    events: Vec<(ConnId, Event<'static>)>,
    batches: u64,
    /// The `batches` and `unsent_bytes` of the last report.
    reported: (u64, BTreeMap<ConnId, usize>),
}

impl Worker {
    pub fn new(thread: usize) -> Self {
        Self { thread, ..Self::default() }
    }

    pub fn obey(&mut self, batch: Vec<(ConnId, Action)>, net: &mut dyn Net) {
        self.batches += 1;
        for (conn, action) in batch {
            match (action, self.own_ids.get(&conn).copied()) {
                (Action::Dial(address), _) => {
                    self.add(conn, net.dial_listener(address, Listener::Recorder))
                }
                (Action::Send(message), Some(own)) => net.send(own, message),
                (Action::Close, Some(own)) => {
                    self.remove(conn, own);
                    net.close(own);
                }
                (Action::Resume, Some(own)) => net.pause_reading(own, false),
                // The recorder has yet to hear that it has ended.
                (_, None) => {}
            }
        }
    }

    /// Its news, if it has any.
    pub fn report(&mut self, net: &dyn Net) -> Option<Report> {
        let unsent = self.own_ids.iter().map(|(&conn, &own)| (conn, net.unsent_bytes(own)));
        let state = (self.batches, unsent.filter(|&(_, bytes)| bytes > 0).collect());
        if self.events.is_empty() && state == self.reported {
            return None;
        }
        self.reported = state.clone();
        Some(Report {
            events: std::mem::take(&mut self.events),
            batches: state.0,
            unsent_bytes: state.1,
        })
    }

    fn add(&mut self, conn: ConnId, own: ConnId) {
        self.own_ids.insert(conn, own);
        self.recorder_ids.insert(own, conn);
    }

    fn remove(&mut self, conn: ConnId, own: ConnId) {
        self.own_ids.remove(&conn);
        self.strangers.remove(&conn);
        self.recorder_ids.remove(&own);
    }
}

impl Machine for Worker {
    fn handle(&mut self, _: Time, own: ConnId, event: Event<'_>, net: &mut dyn Net) {
        let accepted = ConnId((self.thread as u64) << THREAD_BIT | own.0);
        let conn = self.recorder_ids.get(&own).copied().unwrap_or(accepted);
        let event = match event {
            Event::Opened => {
                self.add(conn, own);
                self.strangers.extend((conn == accepted).then_some(conn));
                Event::Opened
            }
            Event::Closed => {
                self.remove(conn, own);
                Event::Closed
            }
            Event::Message(message) => {
                if self.strangers.remove(&conn) {
                    net.pause_reading(own, true);
                }
                Event::Message(message)
            }
            Event::Datagram(_) => return,
        };
        self.events.push((conn, event));
    }

    fn wake(&mut self, _: Time, _: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}
