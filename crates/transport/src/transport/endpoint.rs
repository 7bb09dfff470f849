//! A host's connections, and their timers.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::BytesMut;
use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::units::Time;
use quinn_proto::{
    ClientConfig, ConnectError, ConnectionHandle, DatagramEvent, EndpointConfig, EndpointEvent,
    Incoming, ServerConfig, Transmit,
};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::config::{Config, PacketPath};
use super::connection::{Connection, Phase};
use super::deferral::Deferral;
use super::handshake_limiter::{Decision, HandshakeLimiter, Load};
use super::ids::{self, Greeting, ID_BYTES, Ids};
use super::pace::Budgets;
use super::path::Path;
use super::stream::{Stream, StreamLimits};
use super::timers::{Timers, VIEWER_SLOTS};
use super::tunnel::Tunnels;
use crate::clock;
use crate::packet::{Burst, Packet, Sink};
use crate::socket::entries::Entries;
use crate::tls::Trust;

/// A [`ConnId`] is a serial number, then so many bits of slot.
const SLOT_BITS: u32 = u16::BITS;

pub(super) struct Endpoint {
    pub quic: Box<quinn_proto::Endpoint>,
    pub tunnels: Tunnels,
    /// Connections that ended in the middle of a call from the machine, which hears after it.
    pub failed: Vec<ConnId>,
    pub deferral: Deferral,
    client: ClientConfig,
    pub learning: Option<Box<Trust>>,
    /// Where a client first dials, if it was told.
    pub entries: Option<Entries>,
    /// The addresses of other relays, and how connections from those are accepted.
    pub relays: FxHashSet<SocketAddr>,
    server_for_relays: Option<Arc<ServerConfig>>,
    /// None if it accepts no connections.
    limiter: Option<HandshakeLimiter>,
    budgets: Budgets,
    ids: Ids,
    slots: SmallVec<[Option<Box<Connection>>; VIEWER_SLOTS]>,
    vacant: Vec<usize>,
    slot_by_handle: FxHashMap<ConnectionHandle, usize>,
    timers: Timers,
    handshakes: usize,
    serial: u64,
    limits: StreamLimits,
    pub packet_path: PacketPath,
    padded_bytes: usize,
}

impl Endpoint {
    pub fn new(config: &Config, tag: u32) -> Self {
        // Each host has its own key for resets, or one would reset another's connections for anyone
        // who asked: RFC 9000, section 21.11.
        let (mut endpoint, ids) = (EndpointConfig::default(), Ids::new(tag));
        let generator = ids.clone();
        endpoint.grease_quic_bit(false).cid_generator(move || Box::new(generator.clone()));
        endpoint
            .max_udp_payload_size(config.max_packet_bytes)
            .expect("the size is within QUIC's range");
        let quic = Box::new(quinn_proto::Endpoint::new(
            Arc::new(endpoint),
            config.server.clone(),
            true,
            None,
        ));
        Self {
            quic,
            tunnels: Tunnels::default(),
            failed: Vec::new(),
            deferral: Deferral::default(),
            client: config.client.clone(),
            learning: config.learning.clone().map(Box::new),
            entries: None,
            relays: FxHashSet::default(),
            server_for_relays: config.server_for_relays.clone(),
            limiter: config.acquaintances.clone().map(HandshakeLimiter::among),
            budgets: Budgets::default(),
            ids,
            slots: SmallVec::new(),
            vacant: Vec::new(),
            slot_by_handle: FxHashMap::default(),
            timers: Timers::default(),
            handshakes: 0,
            serial: 0,
            limits: config.limits,
            packet_path: config.packet_path,
            padded_bytes: config.padded_bytes,
        }
    }

    pub fn connections(&self) -> usize {
        self.quic.open_connections() + self.tunnels.count()
    }

    /// Starts a connection, and gives its slot.
    pub fn dial(
        &mut self,
        now: Time,
        address: SocketAddr,
        greeting: Option<Greeting>,
    ) -> Result<usize, ConnectError> {
        self.reserve_slot().ok_or(ConnectError::CidsExhausted)?;
        let made = self.connect(now, address, greeting)?;
        let slot = self.insert(now, made);
        let connection = self.get(slot).expect("the slot is in use");
        connection.is_referable = matches!(greeting, Some(Greeting::Newcomer));
        Ok(slot)
    }

    fn connect(
        &mut self,
        now: Time,
        address: SocketAddr,
        greeting: Option<Greeting>,
    ) -> Result<(ConnectionHandle, quinn_proto::Connection), ConnectError> {
        let (mut config, name) = (self.client.clone(), address.ip().to_string());
        if let Some(greeting) = greeting {
            config.initial_dst_cid_provider(Arc::new(move || ids::first_id(greeting)));
        }
        self.quic.connect(clock::instant(now), config, address, &name)
    }

    /// Has the connection with this `id` dial another `port` of the host that it has dialled, if the referral is
    /// `from` there. Returns its slot.
    pub fn follow_referral(
        &mut self,
        now: Time,
        from: SocketAddr,
        (id, port): (&[u8; ID_BYTES], u16),
    ) -> Option<usize> {
        let slot = ids::slot_in(id);
        let is_waiting = |it: &&Connection| it.is_referable && it.phase == Phase::Opening;
        let old = self.peek(slot).filter(|it| is_waiting(it) && it.path.peer == from)?.handle;
        self.is_id_of(now, slot, id).then_some(())?;
        self.ids.issue_for(slot);
        let address = SocketAddr::new(from.ip(), port);
        let (handle, quic) = self.connect(now, address, Some(Greeting::Referred)).ok()?;
        self.quic.handle_event(old, EndpointEvent::drained());
        self.slot_by_handle.remove(&old);
        self.slot_by_handle.insert(handle, slot);
        let path = Path::new(&quic, self.packet_path, self.padded_bytes);
        self.get(slot)?.restart(handle, quic, path);
        Some(slot)
    }

    /// Whether a packet would begin a connection. It needs no keys.
    pub fn begins_connection(&mut self, now: Time, packet: Packet<'_>) -> bool {
        let Some(id) = ids::initial_id(packet.bytes) else { return false };
        let is_under_way = <&[u8; ID_BYTES]>::try_from(id)
            .is_ok_and(|id| self.is_id_of(now, ids::slot_in(id), id));
        self.limiter.is_some() && !is_under_way
    }

    pub fn is_relay(&self, address: SocketAddr) -> bool {
        self.relays.contains(&SocketAddr::new(address.ip().to_canonical(), address.port()))
    }

    /// Answers a client's first packet: with a slot, or else with what is in `reply`, or not at all.
    pub fn admit(
        &mut self,
        now: Time,
        incoming: Incoming,
        reply: &mut Vec<u8>,
    ) -> Result<usize, Option<Transmit>> {
        let (from, validated) =
            (incoming.remote_address().ip(), incoming.remote_address_validated());
        let load = Load { handshakes: self.handshakes, connections: self.quic.open_connections() };
        let is_relay = self.is_relay(incoming.remote_address());
        // Running calls need new links whenever a relay fails, so no flood may keep those out.
        let decide = |limiter: &mut HandshakeLimiter| {
            if is_relay && validated {
                Decision::Accept
            } else {
                limiter.decide(now, from, validated, load)
            }
        };
        match self.limiter.as_mut().map(decide) {
            Some(Decision::Accept) if self.reserve_slot().is_some() => {
                let config = self.server_for_relays.clone().filter(|_| is_relay);
                let made = self.quic.accept(incoming, clock::instant(now), reply, config);
                let slot = self.insert(now, made.map_err(|error| error.response)?);
                if let (true, Some(limiter), Some(connection)) =
                    (validated, &mut self.limiter, &mut self.slots[slot])
                {
                    limiter.begin(from);
                    connection.source = Some(from);
                }
                Ok(slot)
            }
            Some(Decision::Retry) if incoming.may_retry() => {
                self.ids.issue_for_retry(incoming.orig_dst_cid());
                Err(self.quic.retry(incoming, reply).ok())
            }
            _ => {
                self.quic.ignore(incoming);
                Err(None)
            }
        }
    }

    /// Refuses the connection that a packet would begin. That takes no key exchange, and leaves no state.
    pub fn refuse(&mut self, now: Time, packet: Packet<'_>, sink: Sink<'_>) {
        let (Packet { from, local_ip, bytes }, reply) = (packet, &mut Vec::new());
        let at = clock::instant(now);
        if let Some(DatagramEvent::NewConnection(incoming)) =
            self.quic.handle(at, from, local_ip, None, bytes.into(), reply)
        {
            let size = self.quic.refuse(incoming, reply).size;
            sink(Burst { to: from, local_ip, bytes: &reply[..size], packet_bytes: size });
        }
    }

    /// Chooses the slot that the next [`Self::insert`] fills.
    fn reserve_slot(&mut self) -> Option<()> {
        if self.vacant.is_empty() && self.slots.len() < 1 << SLOT_BITS {
            self.vacant.push(self.slots.len());
            self.slots.push(None);
            self.timers.add_slot();
        }
        self.vacant.last().map(|&slot| self.ids.issue_for(slot))
    }

    fn insert(
        &mut self,
        now: Time,
        (handle, quic): (ConnectionHandle, quinn_proto::Connection),
    ) -> usize {
        let slot = self.vacant.pop().expect("a slot was reserved");
        let stream = Stream::new(self.limits, quic.side());
        let (id, path) = (self.new_id(slot), Path::new(&quic, self.packet_path, self.padded_bytes));
        let connection = Box::new(Connection::new(now, id, handle, quic, path, stream));
        self.handshakes += usize::from(connection.unfinished);
        self.slot_by_handle.insert(handle, slot);
        self.slots[slot] = Some(connection);
        slot
    }

    pub fn new_id(&mut self, slot: usize) -> ConnId {
        self.serial += 1;
        ConnId(self.serial << SLOT_BITS | slot as u64)
    }

    pub fn slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn slot_with(&self, handle: ConnectionHandle) -> Option<usize> {
        self.slot_by_handle.get(&handle).copied()
    }

    /// Whether `id` was issued to the connection in `slot`, and has not been retired. quinn says so
    /// only by routing a packet, so it is given one that is too short to draw a stateless reset.
    pub fn is_id_of(&mut self, now: Time, slot: usize, id: &[u8; ID_BYTES]) -> bool {
        const SHORT_HEADER: u8 = 0x40;
        let Some(connection) = self.peek(slot) else { return false };
        let (owner, peer) = (connection.handle, connection.path.peer);
        let mut probe = BytesMut::from(&[SHORT_HEADER][..]);
        probe.extend_from_slice(id);
        let routed =
            self.quic.handle(clock::instant(now), peer, None, None, probe, &mut Vec::new());
        matches!(routed, Some(DatagramEvent::ConnectionEvent(handle, _)) if handle == owner)
    }

    pub fn get(&mut self, slot: usize) -> Option<&mut Connection> {
        self.slots.get_mut(slot)?.as_deref_mut()
    }

    /// The next thing to tell the machine of the connection in a slot, other than a datagram.
    pub fn poll(&mut self, now: Time, slot: usize) -> Option<(ConnId, Event<'static>)> {
        let connection = self.slots.get_mut(slot)?.as_deref_mut()?;
        if let Some(limiter) = self.limiter.as_ref().filter(|_| connection.is_new)
            && connection.is_believed()
        {
            connection.is_new = false;
            limiter.acquaintances.add(connection.path.peer.ip());
        }
        Some((connection.id, connection.poll(now, &mut self.budgets)?))
    }

    /// Leaves the messages of the connection in a slot for its next turn.
    pub fn defer(&mut self, slot: usize) {
        if let Some(connection) = self.slots[slot].as_deref_mut()
            && !connection.defer()
        {
            self.deferral.turns.push_back(connection.id);
        }
    }

    pub fn unsent_bytes(&self, conn: ConnId) -> usize {
        self.peek(slot_of(conn)).filter(|it| it.id == conn).map_or(0, Connection::unsent_bytes)
    }

    pub fn peek(&self, slot: usize) -> Option<&Connection> {
        self.slots.get(slot)?.as_deref()
    }

    pub fn prefetch_for_sealing(&self, conn: ConnId) {
        self.peek(slot_of(conn)).into_iter().for_each(Connection::prefetch_for_sealing);
    }

    /// A connection that the machine may still use, and its slot.
    pub fn find(&mut self, conn: ConnId) -> Option<(usize, &mut Connection)> {
        let slot = slot_of(conn);
        self.get(slot).filter(|found| found.id == conn && found.is_known()).map(|c| (slot, c))
    }

    pub fn max_datagram(&self, conn: ConnId) -> usize {
        self.peek(slot_of(conn))
            .filter(|found| found.id == conn)
            .map_or(Tunnels::FRAME_BYTES - 1, Connection::max_datagram)
    }

    /// Lets a connection have identifiers from quinn's endpoint, or leave it.
    pub fn exchange(&mut self, slot: usize) {
        let Some(connection) = self.slots[slot].as_mut().filter(|found| found.needs_poll) else {
            return;
        };
        let (over, drained) = (connection.phase == Phase::Over, connection.quic.is_drained());
        if connection.unfinished && connection.phase != Phase::Opening {
            // One that failed counts until it is gone, because it holds memory until then.
            connection.unfinished = over && !drained;
            self.handshakes -= usize::from(!connection.unfinished);
            if let (Some(limiter), Some(from)) =
                (&mut self.limiter, connection.source.take_if(|_| !connection.unfinished))
            {
                limiter.end(from);
            }
        }
        // A connection that drained before the machine heard of its end waits until it has.
        if drained && !over {
            return;
        }
        self.ids.issue_for(slot);
        while let Some(event) = connection.quic.poll_endpoint_events() {
            let is_last = event.is_drained();
            if let Some(answer) = self.quic.handle_event(connection.handle, event) {
                connection.quic.handle_event(answer);
            }
            if is_last {
                self.slot_by_handle.remove(&connection.handle);
                self.slots[slot] = None;
                return self.vacant.push(slot);
            }
        }
    }

    /// Notes a connection's deadlines.
    pub fn rearm(&mut self, slot: usize) {
        let deadlines = self.peek(slot).map(|it| (it.deadline(), it.path.ack_due()));
        let (due, ack_due) = deadlines.unwrap_or((Time::NEVER, Time::NEVER));
        self.timers.set(slot, due, ack_due);
    }

    /// Notes that a connection no longer owes an acknowledgement.
    pub fn on_acknowledged(&mut self, slot: usize) {
        self.timers.cancel_ack(slot);
    }

    /// Asks the processor for the connection that is in use.
    pub fn prefetch(&self) {
        let Some(connection) = self.peek(self.timers.last_delayed) else { return };
        prefetch(connection);
        connection.prefetch_for_opening();
        connection.prefetch_for_sealing();
    }

    pub fn deadline(&self) -> Time {
        self.timers.deadline()
    }

    /// The next slot whose timer has gone off. It must be rearmed.
    pub fn pop_due(&mut self, now: Time) -> Option<usize> {
        self.timers.pop_due(now)
    }
}

fn slot_of(conn: ConnId) -> usize {
    conn.0 as usize & ((1 << SLOT_BITS) - 1)
}
