//! A model of QUIC: connections over simulated packets, for one [`Machine`].

use std::net::SocketAddr;

use panorelay_proto::machine::{ConnId, Event, Machine, Net, StreamState};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Datagram, Message, Refusal};
use rustc_hash::FxHashMap;

use super::packet::{
    ACCEPTED, Address, Body, HEADER_BYTES, MAX_PAYLOAD_BYTES, NEWCOMER, Packet, Segment,
};
use super::stream::Stream;
use super::tcp::Tcp;

/// A connection ends when nothing has been heard on it for this long.
const IDLE_TIMEOUT: TimeDelta = TimeDelta::ms(30_000);
/// A connection that has not opened ends when nothing has been heard on it for this long.
const HANDSHAKE_TIMEOUT: TimeDelta = TimeDelta::ms(10_000);
/// A side that has sent nothing for this long sends a ping.
const KEEP_ALIVE: TimeDelta = TimeDelta::ms(2500);
/// How often connections are checked for the idle timeout and the keep-alive.
const SWEEP: TimeDelta = TimeDelta::ms(250);
/// How long a closed connection goes on trying to deliver its messages.
const LINGER: TimeDelta = TimeDelta::ms(1000);
/// An acknowledgement, a ping or a close, after the headers.
const CONTROL_BYTES: usize = 8;

#[derive(Debug)]
struct Connection {
    peer: Address,
    open: bool,
    /// When the machine closed it.
    closed: Option<Time>,
    heard: Time,
    spoke: Time,
    stream: Stream,
    /// What carries its datagrams, if it stands for a WebSocket.
    tcp: Option<Box<Tcp>>,
}

impl Connection {
    fn has_timed_out(&self, now: Time) -> bool {
        now - self.heard >= if self.open { IDLE_TIMEOUT } else { HANDSHAKE_TIMEOUT }
    }
}

/// One socket's connections.
#[derive(Debug)]
pub struct Endpoint {
    address: Address,
    now: Time,
    connections: FxHashMap<ConnId, Connection>,
    dialled: u32,
    deadline: Time,
    scratch: Vec<u8>,
    /// Whether the connections that it dials stand for WebSockets.
    pub dials_tcp: bool,
    /// What it has sent, in order, for its owner to put on the network.
    pub sent: Vec<Packet>,
}

impl Endpoint {
    /// A socket without connections.
    pub fn new(address: Address) -> Self {
        Self {
            address,
            now: Time(0),
            connections: FxHashMap::default(),
            dialled: 0,
            deadline: Time::NEVER,
            scratch: Vec::new(),
            dials_tcp: false,
            sent: Vec::new(),
        }
    }

    /// Forgets every connection without a word, as a process that is killed does.
    pub fn reset(&mut self) {
        self.connections.clear();
    }

    /// Advances the endpoint's time, unless that is later already, and returns it.
    pub fn advance(&mut self, to: Time) -> Time {
        self.now = self.now.max(to);
        self.now
    }

    /// When [`Self::wake`] is next needed.
    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// Takes in a packet.
    pub fn receive(&mut self, packet: Packet, machine: &mut impl Machine) {
        let conn = packet.conn;
        let Some(connection) = self.connections.get_mut(&conn) else { return self.accept(packet) };
        connection.heard = self.now;
        if connection.stream.on_heard() {
            self.deadline = self.now;
        }
        let listening = connection.open && connection.closed.is_none();
        match packet.body {
            Body::Media(media) if listening => {
                machine.handle(self.now, conn, Event::Datagram(Datagram::Media(media)), self);
            }
            Body::Feedback(bytes) if listening => {
                let datagram = Datagram::decode(&bytes).expect("a machine's own datagram decodes");
                machine.handle(self.now, conn, Event::Datagram(datagram), self);
            }
            Body::Segment(segment) => self.on_segment(conn, segment, machine),
            Body::Ack { number, received } => {
                connection.stream.on_ack(self.now, number, received);
                self.transmit(conn);
            }
            Body::Tcp { number, sent, datagram } => {
                let tcp = connection.tcp.get_or_insert_default();
                let (ack, released) = tcp.on_segment(number, sent, *datagram);
                self.emit(conn, 0, ack);
                for body in released {
                    self.receive(Packet { body, ..packet }, machine);
                }
            }
            Body::TcpAck { number, sent, received } => {
                connection.tcp.get_or_insert_default().on_ack(self.now, number, sent, received);
                self.transmit_tcp(conn);
            }
            Body::Close => self.end(conn, machine),
            Body::Refusal if !connection.open => {
                let refused = Message::Refused(Refusal::of_handshake());
                machine.handle(self.now, conn, Event::Message(refused), self);
                self.end(conn, machine);
            }
            Body::Media(_) | Body::Feedback(_) | Body::Ping | Body::Refusal => {}
        }
    }

    /// Answers the first packet of a handshake. Other packets of unknown connections are ignored.
    fn accept(&mut self, Packet { from, conn, body, .. }: Packet) {
        let Body::Segment(hello @ Segment { number: 0, .. }) = body else { return };
        if conn.0 & ACCEPTED == 0 {
            return;
        }
        let stream = &mut self.add(conn, from).stream;
        stream.on_segment(hello);
        stream.read();
        stream.write_handshake();
        self.emit(conn, CONTROL_BYTES, Body::Ack { number: 0, received: 1 });
        self.transmit(conn);
    }

    /// Refuses the first packet of a handshake.
    pub fn refuse(&mut self, first: Packet) {
        let (conn, bytes) = (first.senders_conn(), (HEADER_BYTES + CONTROL_BYTES) as u32);
        let (at, from, to, body) = (self.now, self.address, first.from, Body::Refusal);
        self.sent.push(Packet { at, from, to, conn, bytes, body, estimate: None });
    }

    /// Dials a connection that has these `flags` in its number.
    fn connect(&mut self, address: SocketAddr, flags: u64) -> ConnId {
        self.dialled += 1;
        tracing::trace!("{} {} > {}: dial", self.now, self.address, Address::from(address));
        let Address { host, port } = self.address;
        let socket = u64::from(host) << 40 | u64::from(port) << 28;
        let conn = ConnId(socket | flags | u64::from(self.dialled) << 1);
        let stream = &mut self.add(conn, address.into()).stream;
        stream.write_handshake();
        stream.write_handshake();
        self.transmit(conn);
        conn
    }

    fn add(&mut self, conn: ConnId, peer: Address) -> &mut Connection {
        let (now, stream) = (self.now, Stream::default());
        self.deadline = self.deadline.min(now + SWEEP);
        let tcp = self.dials_tcp.then(Box::default);
        let connection =
            Connection { peer, open: false, closed: None, heard: now, spoke: now, stream, tcp };
        self.connections.entry(conn).or_insert(connection)
    }

    fn on_segment(&mut self, conn: ConnId, new: Segment, machine: &mut impl Machine) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let number = new.number;
        connection.stream.on_segment(new);
        let mut events = Vec::new();
        while let Some(segment) = connection.stream.read() {
            // The dialler has sent two flights by the time that the other side may speak.
            let opens = segment.number == conn.0 & ACCEPTED;
            connection.open |= opens;
            events.extend(opens.then_some(Event::Opened));
            events.extend(segment.message.map(|message| Event::Message(*message)));
        }
        let received = connection.stream.received();
        self.emit(conn, CONTROL_BYTES, Body::Ack { number, received });
        self.transmit(conn);
        for event in events {
            if self.connections.get(&conn).is_some_and(|connection| connection.closed.is_none()) {
                machine.handle(self.now, conn, event, self);
            }
        }
    }

    /// Forgets a connection, and tells the machine if it knows of it and did not close it itself.
    fn end(&mut self, conn: ConnId, machine: &mut impl Machine) {
        let Some(connection) = self.connections.remove(&conn) else { return };
        if connection.closed.is_none() && (connection.open || conn.0 & ACCEPTED == 0) {
            machine.handle(self.now, conn, Event::Closed, self);
        }
    }

    /// Resends, pings and times out.
    pub fn wake(&mut self, machine: &mut impl Machine) {
        let now = self.now;
        self.deadline = if self.connections.is_empty() { Time::NEVER } else { now + SWEEP };
        let needs_care = |connection: &Connection| {
            !connection.stream.is_flushed()
                || connection.tcp.as_ref().is_some_and(|tcp| tcp.deadline() < now + SWEEP)
                || now - connection.spoke >= KEEP_ALIVE
                || connection.has_timed_out(now)
        };
        let due = self.connections.iter().filter(|(_, connection)| needs_care(connection));
        for conn in due.map(|(&conn, _)| conn).collect::<Vec<_>>() {
            let Some(connection) = self.connections.get(&conn) else { continue };
            if connection.has_timed_out(now) {
                self.end(conn, machine);
                continue;
            }
            if connection.open && now - connection.spoke >= KEEP_ALIVE {
                self.emit(conn, CONTROL_BYTES, Body::Ping);
            }
            self.transmit_tcp(conn);
            self.transmit(conn);
        }
    }

    /// Sends what a connection's stream has due, and finishes closing it.
    fn transmit(&mut self, conn: ConnId) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        let mut segments = Vec::new();
        let next = connection.stream.transmit(self.now, |segment| segments.push(segment));
        self.deadline = self.deadline.min(next);
        let over = connection.closed.is_some_and(|closed| {
            !connection.open || connection.stream.is_flushed() || self.now - closed >= LINGER
        });
        for segment in segments {
            self.emit(conn, segment.bytes, Body::Segment(segment));
        }
        if over {
            self.emit(conn, CONTROL_BYTES, Body::Close);
            self.connections.remove(&conn);
        }
    }

    fn transmit_tcp(&mut self, conn: ConnId) {
        let Some(tcp) = self.connections.get_mut(&conn).and_then(|it| it.tcp.as_mut()) else {
            return;
        };
        let segments = tcp.transmit(self.now);
        self.deadline = self.deadline.min(tcp.deadline());
        segments.into_iter().for_each(|(bytes, body)| self.emit(conn, bytes, body));
    }

    fn emit(&mut self, conn: ConnId, payload_bytes: usize, body: Body) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        if !connection.open && matches!(body, Body::Media(_) | Body::Feedback(_)) {
            return;
        }
        connection.spoke = self.now;
        // Most of TCP's acknowledgements ride on other packets.
        let header_bytes = if matches!(body, Body::TcpAck { .. }) { 0 } else { HEADER_BYTES };
        self.sent.push(Packet {
            at: self.now,
            from: self.address,
            to: connection.peer,
            conn: ConnId(conn.0 ^ ACCEPTED),
            bytes: (header_bytes + payload_bytes) as u32,
            body,
            estimate: None,
        });
    }
}

impl Net for Endpoint {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        self.connect(address, 0)
    }

    fn dial_as_newcomer(&mut self, address: SocketAddr) -> ConnId {
        self.connect(address, NEWCOMER)
    }

    fn close(&mut self, conn: ConnId) {
        if let Some(connection) = self.connections.get_mut(&conn) {
            connection.closed.get_or_insert(self.now);
            self.transmit(conn);
        }
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        let Some(connection) = self.connections.get_mut(&conn) else { return };
        tracing::trace!("{} {} > {}: {message:?}", self.now, self.address, connection.peer);
        self.scratch.clear();
        message.encode(&mut self.scratch);
        connection.stream.write(message, self.scratch.len());
        self.transmit(conn);
    }

    fn send_datagram(&mut self, conn: ConnId, datagram: Datagram<'_>) {
        let (bytes, body) = if let Datagram::Media(media) = &datagram {
            let hollow = media.hollow();
            (media.encoded_len(), Body::Media(hollow))
        } else {
            self.scratch.clear();
            datagram.encode(&mut self.scratch);
            (self.scratch.len(), Body::Feedback(self.scratch.as_slice().into()))
        };
        assert!(bytes <= MAX_PAYLOAD_BYTES, "a datagram of {bytes} bytes fits no packet");
        match self.connections.get_mut(&conn).filter(|it| it.open).and_then(|it| it.tcp.as_mut()) {
            Some(tcp) => {
                tcp.write(self.now, body, bytes);
                self.transmit_tcp(conn);
            }
            None => self.emit(conn, bytes, body),
        }
    }

    fn stream(&self, conn: ConnId) -> Option<StreamState> {
        self.connections.get(&conn)?.tcp.as_deref().map(Tcp::state)
    }

    fn max_datagram(&self, _: ConnId) -> usize {
        MAX_PAYLOAD_BYTES
    }
}
