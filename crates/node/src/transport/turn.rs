//! One turn of a host: the [`Net`] that its machine sees, and the packets that result.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use panorelay_core::machine::{ConnId, Event, Machine, Net};
use panorelay_core::quantity::Time;
use panorelay_core::wire::{Datagram, Message};
use quinn_proto::{DatagramEvent, Incoming, Transmit};

use super::connection::{Arrival, Phase};
use super::endpoint::Endpoint;
use super::gate::Verdict;
use super::{Burst, MAX_PACKET_BYTES, Outlet, Packet};
use crate::clock;

/// As many full packets as one system call takes.
const BURST_PACKETS: usize = 65_000 / MAX_PACKET_BYTES as usize;

/// Buffers that all the hosts of a thread take turns with, so that they stay in the cache.
#[derive(Default)]
struct Scratch {
    /// The datagrams of the burst being gathered, end to end, and where each ends.
    datagrams: Vec<u8>,
    ends: Vec<usize>,
    /// Sealed packets.
    packets: Vec<u8>,
    /// Slots to look at when the turn ends.
    touched: Vec<usize>,
}

thread_local! {
    static SCRATCH: Cell<Option<Box<Scratch>>> = const { Cell::new(None) };
}

pub(super) struct Turn<'a> {
    pub endpoint: &'a mut Endpoint,
    now: Time,
    instant: Instant,
    outlet: Outlet<'a>,
    scratch: Box<Scratch>,
    /// Whose burst is being gathered.
    gathering: Option<ConnId>,
}

impl<'a> Turn<'a> {
    pub fn new(endpoint: &'a mut Endpoint, now: Time, outlet: Outlet<'a>) -> Self {
        let scratch = SCRATCH.take().unwrap_or_default();
        Self { endpoint, now, instant: clock::instant(now), outlet, scratch, gathering: None }
    }

    /// Gives a packet to QUIC, and says which slot it was for.
    pub fn receive(&mut self, Packet { from, local_ip, bytes }: Packet<'_>) -> Option<usize> {
        let (quic, reply) = (&mut self.endpoint.quic, &mut self.scratch.packets);
        match quic.handle(self.instant, from, local_ip, None, BytesMut::from(bytes), reply)? {
            DatagramEvent::ConnectionEvent(handle, event) => {
                self.endpoint.get(handle.0)?.quic.handle_event(event);
                Some(handle.0)
            }
            DatagramEvent::NewConnection(incoming) => self.admit(incoming),
            DatagramEvent::Response(transmit) => {
                emit(self.outlet, &transmit, reply);
                None
            }
        }
    }

    fn admit(&mut self, incoming: Incoming) -> Option<usize> {
        let (from, proven) = (incoming.remote_address().ip(), incoming.remote_address_validated());
        let burden = self.endpoint.burden();
        let verdict = self.endpoint.gate.as_mut()?.judge(self.now, from, proven, burden);
        let (quic, reply) = (&mut self.endpoint.quic, &mut self.scratch.packets);
        let response = match verdict {
            Verdict::Accept => match quic.accept(incoming, self.instant, reply, None) {
                Ok((handle, connection)) => {
                    self.endpoint.insert(self.now, handle.0, connection);
                    return Some(handle.0);
                }
                Err(error) => error.response,
            },
            Verdict::Retry if incoming.may_retry() => quic.retry(incoming, reply).ok(),
            Verdict::Retry | Verdict::Ignore => {
                quic.ignore(incoming);
                None
            }
        };
        emit(self.outlet, &response?, reply);
        None
    }

    /// Runs the next connection whose timer has gone off, and says which it was.
    pub fn expire_next(&mut self) -> Option<usize> {
        self.send_gathered();
        let slot = self.endpoint.pop_due(self.now)?;
        let connection = self.endpoint.get(slot)?;
        if !connection.can_wait(self.now) {
            connection.quic.handle_timeout(self.instant);
        }
        Some(slot)
    }

    /// Tells the machine all that a connection has for it.
    pub fn deliver(&mut self, slot: usize, machine: &mut impl Machine) {
        let now = self.now;
        while let Some(connection) = self.endpoint.get(slot) {
            let conn = connection.id;
            match connection.poll(now) {
                None => break,
                Some(Arrival::Opened) => {
                    self.endpoint.rearm(now, slot);
                    machine.handle(now, conn, Event::Opened, self);
                }
                Some(Arrival::Closed) => machine.handle(now, conn, Event::Closed, self),
                Some(Arrival::Message(message)) => {
                    machine.handle(now, conn, Event::Message(message), self);
                }
                Some(Arrival::Datagram(bytes)) => match Datagram::decode(&bytes) {
                    Ok(datagram) => machine.handle(now, conn, Event::Datagram(datagram), self),
                    Err(malformed) => {
                        connection.reject(now, malformed);
                        self.endpoint.failed.push(conn);
                    }
                },
            }
        }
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
            self.transmit(slot);
            if let Some(connection) = self.endpoint.get(slot) {
                connection.abort(self.now, "");
                self.scratch.touched.push(slot);
            }
        }
    }

    /// Sends whatever the turn has left to send.
    pub fn finish(mut self, machine: &mut impl Machine) {
        while let Some(conn) = self.endpoint.failed.pop() {
            machine.handle(self.now, conn, Event::Closed, &mut self);
        }
        self.send_gathered();
        while let Some(slot) = self.scratch.touched.pop() {
            self.endpoint.exchange(slot);
            if self.endpoint.get(slot).is_some_and(|found| !found.can_wait(self.now)) {
                self.transmit(slot);
            }
            self.endpoint.rearm(self.now, slot);
        }
        SCRATCH.set(Some(self.scratch));
    }

    fn send_gathered(&mut self) {
        let Some(conn) = self.gathering.take() else { return };
        let all = Bytes::from(std::mem::take(&mut self.scratch.datagrams));
        let mut start = 0;
        let burst = self.scratch.ends.drain(..);
        let burst = burst.map(|end| all.slice(std::mem::replace(&mut start, end)..end));
        if let Some((slot, connection)) = self.endpoint.find(conn) {
            connection.send_datagrams(self.now, self.instant, burst);
            self.transmit(slot);
            self.endpoint.rearm(self.now, slot);
        }
        // QUIC has let go of every datagram, unless the peer has stopped acknowledging.
        self.scratch.datagrams = all.try_into_mut().map(Vec::from).unwrap_or_default();
        self.scratch.datagrams.clear();
    }

    fn transmit(&mut self, slot: usize) {
        let Some(connection) = self.endpoint.get(slot) else { return };
        let packets = &mut self.scratch.packets;
        while let Some(transmit) =
            connection.quic.poll_transmit(self.instant, BURST_PACKETS, packets)
        {
            emit(self.outlet, &transmit, packets);
        }
        connection.urgent = false;
    }
}

fn emit(outlet: Outlet<'_>, transmit: &Transmit, packets: &mut Vec<u8>) {
    outlet(Burst {
        to: transmit.destination,
        local_ip: transmit.src_ip,
        bytes: &packets[..transmit.size],
        packet_bytes: transmit.segment_size.unwrap_or(transmit.size),
    });
    packets.clear();
}

impl Net for Turn<'_> {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        let (config, name) = (self.endpoint.client.clone(), address.ip().to_string());
        match self.endpoint.quic.connect(self.instant, config, address, &name) {
            Ok((handle, connection)) => {
                self.scratch.touched.push(handle.0);
                self.endpoint.insert(self.now, handle.0, connection)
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
        self.send_gathered();
        self.endpoint.failed.retain(|&failed| failed != conn);
        self.endpoint.tunnels.remove(&conn);
        if let Some((slot, connection)) = self.endpoint.find(conn) {
            connection.close(self.now);
            self.scratch.touched.push(slot);
        }
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        self.send_gathered();
        if let Some((slot, connection)) = self.endpoint.find(conn) {
            if let Err(malformed) = connection.send(&message) {
                connection.reject(self.now, malformed);
                self.endpoint.failed.push(conn);
            }
            self.scratch.touched.push(slot);
        } else if self.endpoint.tunnels.get(&conn).is_some_and(|to| to.send(&message).is_err()) {
            self.fail(conn);
        }
    }

    fn send_datagram(&mut self, conn: ConnId, datagram: Datagram<'_>) {
        if self.gathering != Some(conn) || self.scratch.ends.len() == BURST_PACKETS {
            self.send_gathered();
        }
        let Some((slot, connection)) = self.endpoint.find(conn) else {
            if let Some(tunnel) = self.endpoint.tunnels.get(&conn) {
                tunnel.send_datagram(&datagram);
            }
            return;
        };
        if connection.phase != Phase::Open {
            return;
        }
        let prefix = connection.datagram_prefix();
        // QUIC puts datagrams before stream data, and a message must not be overtaken by the media
        // that it announces.
        if connection.urgent {
            self.transmit(slot);
        }
        self.gathering = Some(conn);
        self.scratch.datagrams.extend_from_slice(prefix);
        datagram.encode(&mut self.scratch.datagrams);
        self.scratch.ends.push(self.scratch.datagrams.len());
    }

    fn max_datagram(&self, conn: ConnId) -> usize {
        self.endpoint.max_datagram(conn)
    }
}
