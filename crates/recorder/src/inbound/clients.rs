//! What the holders of one call's tokens may have of a recorder's connections and memory.
//!
//! The transport paces what they send. Here their reads wait until earlier frames have left.

use std::collections::{BTreeMap, VecDeque};

use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::recording::{Key, RecorderHello};
use panorelay_proto::unit::Frame;

use crate::outbox::{Outbox, Source};

/// The most connections with one right over one call. Each may hold a message of 1 MiB.
const MAX_CONNECTIONS: usize = 256;
/// With so much on its way to a call's readers, each gets no more than an equal part of it. It is
/// the windows of four readers of 8K.
const MAX_READ_BYTES: usize = 64 << 20;
/// With so much of any answers left unread by them, the connection with the most is closed.
const MAX_UNSENT_BYTES: usize = 256 << 20;

type Party = (Right, Option<CallName>);

/// A frame that has been asked for.
#[derive(Debug)]
pub(crate) struct Read {
    pub key: Key,
    pub frame: Frame,
    pub source: Source,
    pub digest: bool,
}

/// The inbound connections that are not relays', by the right and the call of their first hello.
#[derive(Debug, Default)]
pub(crate) struct Clients {
    parties: BTreeMap<Party, BTreeMap<ConnId, VecDeque<Read>>>,
    party_of: BTreeMap<ConnId, Party>,
    waiting_reads: usize,
}

impl Clients {
    /// Counts a connection whose hello is good. If that makes too many, returns the one to close.
    pub fn add(&mut self, conn: ConnId, hello: &RecorderHello) -> Option<ConnId> {
        if hello.right == Right::Peer || self.party_of.contains_key(&conn) {
            return None;
        }
        let party = (hello.right, hello.call.clone());
        self.party_of.insert(conn, party.clone());
        let conns = self.parties.entry(party).or_default();
        conns.insert(conn, VecDeque::new());
        // A camera that reconnects leaves dead connections behind, but a reader may be at work.
        let oldest = conns.keys().next().copied().filter(|_| hello.right == Right::Publish);
        (conns.len() > MAX_CONNECTIONS).then_some(oldest.unwrap_or(conn))
    }

    pub fn forget(&mut self, conn: ConnId) {
        let Some(party) = self.party_of.remove(&conn) else { return };
        let conns = self.parties.get_mut(&party).expect("it has been added");
        self.waiting_reads -= conns.remove(&conn).map_or(0, |reads| reads.len());
        if conns.is_empty() {
            self.parties.remove(&party);
        }
    }

    /// The oldest connection of this one's party, which stands for all when they take turns.
    pub fn lane(&self, conn: ConnId) -> ConnId {
        self.conns(conn).and_then(|conns| conns.keys().next().copied()).unwrap_or(conn)
    }

    pub fn has_waiting_reads(&self) -> bool {
        self.waiting_reads > 0
    }

    pub fn waiting_reads(&self, conn: ConnId) -> usize {
        self.conns(conn).map_or(0, |conns| conns[&conn].len())
    }

    /// The connections whose reads are waiting.
    pub fn readers(&self) -> Vec<ConnId> {
        let conns = self.parties.values().flatten();
        conns.filter(|(_, reads)| !reads.is_empty()).map(|(&conn, _)| conn).collect()
    }

    /// Queues a read. A relay's is handed back, since it need not wait.
    pub fn ask(&mut self, conn: ConnId, read: Read) -> Option<Read> {
        let Some(reads) = self.reads(conn) else { return Some(read) };
        reads.push_back(read);
        self.waiting_reads += 1;
        None
    }

    /// A connection's next read, if there is room for its frame.
    pub fn next_read(&mut self, conn: ConnId, outbox: &Outbox, net: &dyn Net) -> Option<Read> {
        let owed = |&conn: &ConnId| outbox.bytes_for(conn) + net.unsent_bytes(conn);
        let conns = self.conns(conn).filter(|conns| !conns[&conn].is_empty())?;
        let own = owed(&conn);
        let is_modest = own < MAX_READ_BYTES / conns.len();
        if !is_modest && conns.keys().map(owed).sum::<usize>() >= MAX_READ_BYTES {
            return None;
        }
        self.waiting_reads -= 1;
        self.reads(conn)?.pop_front()
    }

    /// For each party that leaves too much unread, the connection that leaves most.
    pub fn hoarders(&self, net: &dyn Net) -> Vec<ConnId> {
        let unsent = |&conn: &ConnId| net.unsent_bytes(conn);
        let parties = self.parties.values();
        let over = parties.filter(|it| it.keys().map(unsent).sum::<usize>() > MAX_UNSENT_BYTES);
        over.filter_map(|conns| conns.keys().copied().max_by_key(unsent)).collect()
    }

    fn conns(&self, conn: ConnId) -> Option<&BTreeMap<ConnId, VecDeque<Read>>> {
        self.parties.get(self.party_of.get(&conn)?)
    }

    fn reads(&mut self, conn: ConnId) -> Option<&mut VecDeque<Read>> {
        self.parties.get_mut(self.party_of.get(&conn)?)?.get_mut(&conn)
    }
}
