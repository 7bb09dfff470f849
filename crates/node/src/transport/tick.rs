//! One tick of a host: the packet that it takes in, and the [`Net`] that its machine sees.

use std::cell::Cell;
use std::net::SocketAddr;

use bytes::BytesMut;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Datagram, Malformed, Message};
use quinn_proto::{DatagramEvent, Transmit};

use super::connection::Phase;
use super::endpoint::Endpoint;
use super::fastpath::{Opened, short_packet_start};
use super::path::Draft;
use super::{Burst, Packet, Sink, ids};
use crate::clock;

/// Buffers that all the hosts of a thread take turns with, so that they stay in the cache.
#[derive(Default)]
struct Scratch {
    opened: Opened,
    draft: Draft,
    /// For quinn's packets.
    buffer: Vec<u8>,
    /// Slots to look at when the tick ends.
    touched: Vec<usize>,
}

thread_local! {
    static SCRATCH: Cell<Option<Box<Scratch>>> = const { Cell::new(None) };
}

pub(super) struct Tick<'a> {
    pub endpoint: &'a mut Endpoint,
    now: Time,
    sink: Sink<'a>,
    scratch: Box<Scratch>,
    /// The slot whose burst is being drafted.
    drafting: Option<usize>,
}

impl<'a> Tick<'a> {
    pub fn new(endpoint: &'a mut Endpoint, now: Time, sink: Sink<'a>) -> Self {
        Self { endpoint, now, sink, scratch: SCRATCH.take().unwrap_or_default(), drafting: None }
    }

    /// Takes in a UDP payload: any packets of the handshake, then at most one other.
    pub fn receive(&mut self, packet: Packet<'_>, machine: &mut impl Machine) {
        let start = short_packet_start(packet.bytes);
        if start != Some(0) {
            self.give_quinn(packet, packet.bytes.into(), machine);
        }
        let Some(start) = start else { return };
        let mut opened = std::mem::take(&mut self.scratch.opened);
        let short = Packet { bytes: &packet.bytes[start..], ..packet };
        let genuine = self.open(short, &mut opened, machine).is_some();
        self.scratch.opened = opened;
        if !genuine && start == 0 {
            // It may be a stateless reset, or deserve one.
            self.give_quinn(packet, packet.bytes.into(), machine);
        }
    }

    /// Deals with a packet of an established connection, if that is what it is.
    fn open(
        &mut self,
        packet: Packet<'_>,
        opened: &mut Opened,
        machine: &mut impl Machine,
    ) -> Option<()> {
        let slot = ids::slot_of(packet.bytes)?;
        let connection =
            self.endpoint.get(slot).filter(|it| it.established && it.path.hears(packet.from))?;
        let (conn, prefix, peer) =
            (connection.id, connection.datagram_prefix(), connection.path.peer);
        let fast = connection.path.fast.as_mut()?;
        match fast.open(self.now, packet.bytes, opened) {
            Ok(genuine) => genuine.then_some(())?,
            Err(malformed) => {
                self.reject(slot, malformed);
                return Some(());
            }
        }
        // Only the newest packet can move a connection to another address.
        let from = if opened.is_newest { packet.from } else { peer };
        let unsettled = from != peer || peer != fast.validated || connection.phase == Phase::Over;
        let inner = fast.inner_packet(packet.bytes, opened, unsettled && opened.is_newest);
        let needs_immediate_ack = fast.needs_immediate_ack();
        if opened.found_black_hole {
            connection.restart_mtu_discovery(self.now);
        }
        if needs_immediate_ack {
            self.acknowledge(slot);
        }
        if let Some(inner) = inner {
            self.give_quinn(Packet { from, ..packet }, inner, machine);
        }
        self.deliver_datagrams(slot, conn, prefix, opened, machine);
        self.scratch.touched.push(slot);
        Some(())
    }

    /// Gives the machine a packet's datagrams, each of which must begin with `prefix`.
    fn deliver_datagrams(
        &mut self,
        slot: usize,
        conn: ConnId,
        prefix: &[u8],
        opened: &Opened,
        machine: &mut impl Machine,
    ) {
        for bytes in opened.datagrams.iter().map(|range| &opened.payload[range.clone()]) {
            if self.endpoint.get(slot).is_none_or(|connection| connection.phase != Phase::Open) {
                return;
            }
            let bytes = bytes.strip_prefix(prefix).ok_or(Malformed("session"));
            match bytes.and_then(Datagram::decode) {
                Ok(datagram) => machine.handle(self.now, conn, Event::Datagram(datagram), self),
                Err(malformed) => self.reject(slot, malformed),
            }
        }
    }

    fn give_quinn(&mut self, packet: Packet<'_>, bytes: BytesMut, machine: &mut impl Machine) {
        self.send_draft();
        let (at, buffer) = (clock::instant(self.now), &mut self.scratch.buffer);
        let outcome = match self.endpoint.quic.handle(
            at,
            packet.from,
            packet.local_ip,
            None,
            bytes,
            buffer,
        ) {
            Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                let slot =
                    self.endpoint.slot_with(handle).expect("quinn knows only our connections");
                self.endpoint.get(slot).expect("the slot is in use").on_packet(event);
                Ok(slot)
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.endpoint.admit(self.now, incoming, buffer)
            }
            Some(DatagramEvent::Response(reply)) => Err(Some(reply)),
            None => Err(None),
        };
        if let Err(Some(Transmit { destination: to, src_ip: local_ip, size, .. })) = outcome {
            (self.sink)(Burst { to, local_ip, bytes: &buffer[..size], packet_bytes: size });
        }
        buffer.clear();
        if let Ok(slot) = outcome {
            self.deliver(slot, machine);
        }
    }

    /// Runs the connections whose timers have gone off.
    pub fn expire(&mut self, machine: &mut impl Machine) {
        self.send_draft();
        while let Some(slot) = self.endpoint.pop_due(self.now) {
            let connection = self.endpoint.get(slot).expect("the slot is in use");
            connection.on_timer(self.now);
            if connection.path.ack_due() <= self.now {
                self.acknowledge(slot);
            }
            self.deliver(slot, machine);
            self.send_draft();
        }
    }

    fn acknowledge(&mut self, slot: usize) {
        self.send_draft();
        if let Some(connection) = self.endpoint.get(slot) {
            connection.path.acknowledge(self.now, &mut self.scratch.draft, self.sink);
        }
    }

    /// Tells the machine all that quinn has for it on a connection.
    fn deliver(&mut self, slot: usize, machine: &mut impl Machine) {
        while let Some(connection) = self.endpoint.get(slot)
            && let Some(event) = connection.poll(self.now)
        {
            let conn = connection.id;
            machine.handle(self.now, conn, event, self);
        }
        self.scratch.touched.push(slot);
    }

    /// Ends a connection because of what the peer did, and has the machine told.
    fn reject(&mut self, slot: usize, malformed: Malformed) {
        let Some(connection) = self.endpoint.get(slot) else { return };
        let conn = connection.reject(self.now, malformed).map(|_| connection.id);
        self.endpoint.failed.extend(conn);
        self.scratch.touched.push(slot);
    }

    /// Ends a tunnel, and has the machine told.
    pub fn fail(&mut self, conn: ConnId) {
        self.endpoint.tunnels.remove(&conn);
        self.endpoint.failed.push(conn);
    }

    pub fn abort_all(&mut self) {
        self.endpoint.tunnels.clear();
        for slot in 0..self.endpoint.slot_count() {
            if let Some(connection) = self.endpoint.get(slot) {
                connection.abort(self.now, "");
                self.scratch.touched.push(slot);
            }
        }
    }

    /// Sends whatever the tick has left to send.
    pub fn finish(mut self, machine: &mut impl Machine) {
        while let Some(conn) = self.endpoint.failed.pop() {
            machine.handle(self.now, conn, Event::Closed, &mut self);
        }
        self.send_draft();
        while let Some(slot) = self.scratch.touched.pop() {
            self.endpoint.exchange(slot);
            if let Some(connection) = self.endpoint.get(slot).filter(|found| found.needs_poll) {
                connection.transmit(self.now, &mut self.scratch.buffer, self.sink);
                connection.needs_poll = false;
            }
            self.endpoint.rearm(self.now, slot);
        }
        SCRATCH.set(Some(self.scratch));
    }

    fn send_draft(&mut self) {
        if let Some(connection) = self.drafting.take().and_then(|slot| self.endpoint.get(slot)) {
            connection.path.send(self.now, &mut self.scratch.draft, self.sink);
        }
    }
}

impl Net for Tick<'_> {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        match self.endpoint.dial(self.now, address) {
            Ok(slot) => {
                self.scratch.touched.push(slot);
                self.endpoint.get(slot).expect("the slot is in use").id
            }
            Err(error) => {
                tracing::warn!(%address, %error, "cannot dial");
                let conn = self.endpoint.new_id(0);
                self.endpoint.failed.push(conn);
                conn
            }
        }
    }

    fn close(&mut self, conn: ConnId) {
        self.endpoint.failed.retain(|&failed| failed != conn);
        self.endpoint.tunnels.remove(&conn);
        if let Some((slot, connection)) = self.endpoint.find(conn) {
            connection.close(self.now);
            self.scratch.touched.push(slot);
        }
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        self.send_draft();
        if let Some((slot, connection)) = self.endpoint.find(conn) {
            self.scratch.touched.push(slot);
            connection.send(&message).unwrap_or_else(|malformed| self.reject(slot, malformed));
        } else if self.endpoint.tunnels.get(&conn).is_some_and(|to| to.send(&message).is_err()) {
            self.fail(conn);
        }
    }

    fn send_datagram(&mut self, conn: ConnId, datagram: Datagram<'_>) {
        let Some((slot, _)) = self.endpoint.find(conn) else {
            return self.endpoint.tunnels.get(&conn).map_or((), |to| to.send_datagram(&datagram));
        };
        let starts_burst = self.drafting != Some(slot) || self.scratch.draft.is_full();
        if starts_burst {
            self.send_draft();
        }
        let Some(connection) = self.endpoint.get(slot).filter(|it| it.phase == Phase::Open) else {
            return;
        };
        if starts_burst && connection.needs_poll {
            // A message must not be overtaken by the media that it announces.
            connection.transmit(self.now, &mut self.scratch.buffer, self.sink);
        }
        self.drafting = Some(slot);
        connection.path.draft(connection.datagram_prefix(), &datagram, &mut self.scratch.draft);
    }

    fn max_datagram(&self, conn: ConnId) -> usize {
        self.endpoint.max_datagram(conn)
    }

    fn prefetch(&self, conn: ConnId) {
        self.endpoint.prefetch_for_sealing(conn);
    }
}
