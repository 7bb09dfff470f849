//! A host's connections, and their timers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use panorelay_core::machine::ConnId;
use panorelay_core::quantity::Time;
use quinn_proto::{ClientConfig, ConnectionHandle};
use rustc_hash::FxHashMap;

use super::config::Config;
use super::connection::{Connection, Phase};
use super::gate::{Burden, Gate};
use super::stream::Stream;
use super::tag::TaggedIds;
use super::tunnel::Tunnel;

/// A [`ConnId`] is a serial number, then so many bits of the slot that QUIC gave the connection.
const SLOT_BITS: u32 = 20;

pub(super) struct Endpoint {
    pub quic: quinn_proto::Endpoint,
    pub client: ClientConfig,
    /// None if it accepts no connections.
    pub gate: Option<Gate>,
    pub tunnels: FxHashMap<ConnId, Tunnel>,
    /// Connections that ended in the middle of a call from the machine, which hears after it.
    pub failed: Vec<ConnId>,
    slots: Vec<Option<Slot>>,
    /// An entry is stale unless its time is its connection's `armed`.
    timers: BinaryHeap<Reverse<(Time, usize)>>,
    handshakes: usize,
    serial: u64,
    max_unsent_bytes: usize,
}

struct Slot {
    /// Kept here because machines ask for it without lending the connection.
    max_datagram: usize,
    connection: Box<Connection>,
}

impl Endpoint {
    pub fn new(config: &Config, tag: u32) -> Self {
        let mut endpoint = config.endpoint.clone();
        endpoint.cid_generator(move || Box::new(TaggedIds(tag)));
        Self {
            quic: quinn_proto::Endpoint::new(Arc::new(endpoint), config.server.clone(), true, None),
            client: config.client.clone(),
            gate: config.server.is_some().then(Gate::new),
            tunnels: FxHashMap::default(),
            failed: Vec::new(),
            slots: Vec::new(),
            timers: BinaryHeap::new(),
            handshakes: 0,
            serial: 0,
            max_unsent_bytes: config.max_unsent_bytes,
        }
    }

    pub fn connections(&self) -> usize {
        self.quic.open_connections() + self.tunnels.len()
    }

    pub fn burden(&self) -> Burden {
        Burden { handshakes: self.handshakes, connections: self.connections() }
    }

    pub fn new_id(&mut self, slot: usize) -> ConnId {
        self.serial += 1;
        ConnId(self.serial << SLOT_BITS | slot as u64)
    }

    pub fn insert(&mut self, now: Time, slot: usize, quic: quinn_proto::Connection) -> ConnId {
        let stream = Stream::new(self.max_unsent_bytes);
        let mut connection = Box::new(Connection::new(now, self.new_id(slot), quic, stream));
        self.handshakes += usize::from(connection.unfinished);
        let id = connection.id;
        self.slots.resize_with(self.slots.len().max(slot + 1), || None);
        self.slots[slot] = Some(Slot { max_datagram: connection.max_datagram(), connection });
        id
    }

    pub fn slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get(&mut self, slot: usize) -> Option<&mut Connection> {
        Some(&mut self.slots.get_mut(slot)?.as_mut()?.connection)
    }

    /// A connection that the machine may still use, and its slot.
    pub fn find(&mut self, conn: ConnId) -> Option<(usize, &mut Connection)> {
        let slot = slot_of(conn);
        self.get(slot).filter(|found| found.id == conn && found.is_known()).map(|c| (slot, c))
    }

    pub fn max_datagram(&self, conn: ConnId) -> usize {
        let slot = self.slots.get(slot_of(conn)).and_then(Option::as_ref);
        let slot = slot.filter(|slot| slot.connection.id == conn);
        slot.map_or(Tunnel::MAX_DATAGRAM, |slot| slot.max_datagram)
    }

    /// Lets a connection have identifiers from QUIC's endpoint, or leave it.
    pub fn exchange(&mut self, slot: usize) {
        let Some(Slot { connection, .. }) = &mut self.slots[slot] else { return };
        if connection.unfinished && connection.phase != Phase::Opening {
            // One that failed counts until it is gone, because it holds memory until then.
            connection.unfinished =
                connection.phase == Phase::Over && !connection.quic.is_drained();
            self.handshakes -= usize::from(!connection.unfinished);
        }
        // A connection that drained before the machine heard of its end waits until it has.
        if connection.quic.is_drained() && connection.phase != Phase::Over {
            return;
        }
        while let Some(event) = connection.quic.poll_endpoint_events() {
            let drained = event.is_drained();
            if let Some(answer) = self.quic.handle_event(ConnectionHandle(slot), event) {
                connection.quic.handle_event(answer);
            }
            if drained {
                self.slots[slot] = None;
                return;
            }
        }
    }

    /// Notes what may have changed in a connection. A timer is only ever moved earlier.
    pub fn rearm(&mut self, now: Time, slot: usize) {
        let Some(Slot { connection, max_datagram }) = &mut self.slots[slot] else { return };
        *max_datagram = connection.max_datagram();
        let deadline = connection.deadline(now);
        if deadline < connection.armed {
            connection.armed = deadline;
            self.timers.push(Reverse((deadline, slot)));
        }
    }

    pub fn deadline(&self) -> Time {
        self.timers.peek().map_or(Time::NEVER, |Reverse((time, _))| *time)
    }

    /// The next slot whose timer has gone off, and is now unarmed.
    pub fn pop_due(&mut self, now: Time) -> Option<usize> {
        while self.deadline() <= now {
            let Reverse((time, slot)) = self.timers.pop()?;
            if let Some(connection) = self.get(slot).filter(|found| found.armed == time) {
                connection.armed = Time::NEVER;
                return Some(slot);
            }
        }
        None
    }
}

fn slot_of(conn: ConnId) -> usize {
    conn.0 as usize & ((1 << SLOT_BITS) - 1)
}
