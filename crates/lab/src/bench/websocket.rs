//! One viewer's WebSockets, over TLS and the kernel's own TCP. They share no code with a relay's.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::Arc;

use panorelay_proto::machine::{ConnId, Event, Machine, Net, StreamState};
use panorelay_proto::member::Endpoint;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Datagram, Message};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use socket2::{Domain, Socket, Type};
use tungstenite::handshake::MidHandshake;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{ClientHandshake, HandshakeError, WebSocket};

/// What a frame begins with.
const MESSAGE: u8 = 0;
const DATAGRAM: u8 = 1;
const MAX_DATAGRAM_BYTES: usize = 1400;
/// The library clears this much for each read.
const READ_BYTES: usize = 4096;

type Stream = StreamOwned<ClientConnection, Tcp>;

/// A socket that spares the system call which would only find it empty.
struct Tcp {
    socket: TcpStream,
    is_empty: bool,
}

impl Read for Tcp {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if std::mem::replace(&mut self.is_empty, true) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.socket.read(buffer).inspect(|&len| self.is_empty = len < buffer.len())
    }
}

impl Write for Tcp {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

enum State {
    Opening(Box<MidHandshake<ClientHandshake<Stream>>>),
    Open(Box<WebSocket<Stream>>),
    /// TCP has failed. The viewer is not told, since a relay that a scenario kills must be silent.
    Silent,
}

struct Connection {
    id: ConnId,
    /// Its own TCP port.
    port: u16,
    state: State,
    /// The frames that have yet to be written.
    unsent: Vec<Vec<u8>>,
}

impl Connection {
    /// Notes that its socket has been given data.
    fn on_data(&mut self) {
        match &mut self.state {
            State::Opening(handshake) => handshake.get_mut().get_mut().sock.is_empty = false,
            State::Open(socket) => socket.get_mut().sock.is_empty = false,
            State::Silent => {}
        }
    }

    /// Goes on with its handshake, and says whether that has just finished.
    fn finishes_opening(&mut self) -> bool {
        let state = std::mem::replace(&mut self.state, State::Silent);
        let State::Opening(handshake) = state else {
            self.state = state;
            return false;
        };
        self.state = State::after(handshake.handshake());
        matches!(self.state, State::Open(_))
    }

    fn read(&mut self) -> Option<tungstenite::Message> {
        let State::Open(socket) = &mut self.state else { return None };
        socket.read().ok()
    }

    /// Writes its frames, and says whether it had any.
    fn flush(&mut self) -> bool {
        let (State::Open(socket), [_, ..]) = (&mut self.state, &self.unsent[..]) else {
            return false;
        };
        // What the kernel has no room for waits in the library.
        self.unsent.drain(..).for_each(|frame| _ = socket.write(frame.into()));
        _ = socket.flush();
        true
    }
}

impl State {
    fn after<T>(
        step: Result<(WebSocket<Stream>, T), HandshakeError<ClientHandshake<Stream>>>,
    ) -> Self {
        match step {
            Ok((socket, _)) => Self::Open(socket.into()),
            Err(HandshakeError::Interrupted(handshake)) => Self::Opening(handshake.into()),
            Err(HandshakeError::Failure(_)) => Self::Silent,
        }
    }
}

/// What all the viewers of a thread dial with.
pub(super) struct Dialer<'a> {
    /// Those that a viewer may dial by their addresses alone. There is at least one.
    pub entries: &'a [Endpoint],
    pub tls: Arc<ClientConfig>,
}

/// The network of one viewer.
pub(super) struct WebSockets<'a> {
    dialer: &'a Dialer<'a>,
    address: Ipv4Addr,
    connections: Vec<Connection>,
    dialled: u64,
    /// Whether a socket has been opened or closed since the last flush.
    has_changed: bool,
}

impl<'a> WebSockets<'a> {
    pub fn new(dialer: &'a Dialer<'a>, address: Ipv4Addr) -> Self {
        Self { dialer, address, connections: Vec::new(), dialled: 0, has_changed: false }
    }

    /// Gives the viewer all that can be read now that the kernel has been given this IP packet.
    pub fn receive(&mut self, now: Time, packet: &[u8], viewer: &mut impl Machine) {
        let Some((port, has_data)) = segment_of(packet) else { return };
        let Some(connection) = self.connections.iter_mut().find(|it| it.port == port) else {
            return;
        };
        let id = connection.id;
        if has_data {
            connection.on_data();
        }
        if connection.finishes_opening() {
            viewer.handle(now, id, Event::Opened, self);
        }
        while has_data && let Some(message) = self.find(id).and_then(Connection::read) {
            let event = match &message {
                tungstenite::Message::Binary(frame) => decode(frame).unwrap_or(Event::Closed),
                tungstenite::Message::Close(_) => Event::Closed,
                _ => continue,
            };
            if matches!(event, Event::Closed) {
                self.close(id);
            }
            viewer.handle(now, id, event, self);
        }
    }

    /// Writes what the viewer has sent, and says whether its sockets have had anything to do.
    pub fn flush(&mut self) -> bool {
        let has_changed = std::mem::take(&mut self.has_changed);
        self.connections.iter_mut().fold(has_changed, |any, connection| connection.flush() | any)
    }

    fn find(&mut self, id: ConnId) -> Option<&mut Connection> {
        self.connections.iter_mut().find(|it| it.id == id)
    }

    fn connect(&self, endpoint: &Endpoint) -> io::Result<(u16, State)> {
        let (shard, web) = (endpoint.address, endpoint.web.as_ref());
        let query = endpoint.shard.map(|index| format!("&index={index}")).unwrap_or_default();
        let relay = SocketAddr::new(shard.ip(), web.ok_or(io::ErrorKind::NotFound)?.http_port);
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        // Viewers' own systems use CUBIC or something like it.
        socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"))?;
        socket.bind(&SocketAddr::from((self.address, 0)).into())?;
        // It is in progress, and any failure shows in the handshake.
        _ = socket.connect(&relay.into());
        let tcp = TcpStream::from(socket);
        let port = tcp.local_addr()?.port();
        let tls = ClientConnection::new(self.dialer.tls.clone(), relay.ip().into());
        let stream =
            StreamOwned::new(tls.map_err(io::Error::other)?, Tcp { socket: tcp, is_empty: true });
        let config = Some(WebSocketConfig::default().read_buffer_size(READ_BYTES));
        let url = format!("wss://{relay}/ws?shard={shard}{query}");
        Ok((port, State::after(tungstenite::client::client_with_config(url, stream, config))))
    }
}

/// The port that an IPv4 packet's TCP segment is for, and whether that has data.
fn segment_of(packet: &[u8]) -> Option<(u16, bool)> {
    // Each header states its length in words of four bytes.
    let segment = packet.get(usize::from(packet.first()? & 15) * 4..)?;
    let header_bytes = usize::from(segment.get(12)? >> 4) * 4;
    Some((u16::from_be_bytes([segment[2], segment[3]]), segment.len() > header_bytes))
}

fn decode(frame: &[u8]) -> Option<Event<'_>> {
    match frame {
        [MESSAGE, json @ ..] => serde_json::from_slice(json).ok().map(Event::Message),
        [DATAGRAM, bytes @ ..] => Datagram::decode(bytes).ok().map(Event::Datagram),
        _ => None,
    }
}

impl Net for WebSockets<'_> {
    fn dial(&mut self, address: SocketAddr) -> ConnId {
        let entries = self.dialer.entries;
        self.dial_endpoint(entries.iter().find(|it| it.address == address).unwrap_or(&entries[0]))
    }

    fn dial_endpoint(&mut self, endpoint: &Endpoint) -> ConnId {
        let (port, state) = self.connect(endpoint).unwrap_or_else(|error| {
            tracing::warn!(address = %endpoint.address, %error, "cannot dial");
            (0, State::Silent)
        });
        self.dialled += 1;
        self.has_changed = true;
        self.connections.push(Connection {
            id: ConnId(self.dialled),
            port,
            state,
            unsent: Vec::new(),
        });
        ConnId(self.dialled)
    }

    fn close(&mut self, conn: ConnId) {
        self.has_changed = true;
        self.connections.extract_if(.., |it| it.id == conn).for_each(|mut it| _ = it.flush());
    }

    fn send(&mut self, conn: ConnId, message: Message) {
        let mut frame = vec![MESSAGE];
        serde_json::to_writer(&mut frame, &message).expect("a message is JSON");
        if let Some(connection) = self.find(conn) {
            connection.unsent.push(frame);
        }
    }

    fn send_datagram(&mut self, conn: ConnId, datagram: Datagram<'_>) {
        if let Some(Connection { state: State::Open(_), unsent, .. }) = self.find(conn) {
            let mut frame = vec![DATAGRAM];
            datagram.encode(&mut frame);
            unsent.push(frame);
        }
    }

    fn max_datagram(&self, _: ConnId) -> usize {
        MAX_DATAGRAM_BYTES
    }

    fn stream(&self, _: ConnId) -> Option<StreamState> {
        Some(StreamState::UNKNOWN)
    }
}
