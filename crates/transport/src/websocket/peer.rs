//! One viewer's WebSocket, and the limits on what it may cost.

use std::io::{self, IoSlice, Write};

use bytes::Bytes;
use panorelay_proto::machine::StreamState;
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_relay::RateLimit;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tungstenite::{Error, Message, WebSocket};

use super::pipe::{Pipe, READ_BYTES};
use super::tcp::Congestion;

/// Viewers say little. The longest is a first message with its token.
const MAX_FRAME_BYTES: usize = 16 << 10;
/// Several times what a viewer sends. Beyond it, and a burst of this length, TCP holds the peer back.
const MAX_READ_RATE: Rate = Rate(1_000_000);
const READ_BURST: TimeDelta = TimeDelta::ms(250);
/// A system call counts as at least so many bytes. It is also about the size of a report.
const LEAST_READ_BYTES: usize = 256;
/// A feed stops long before so much waits for the kernel, so such a peer only pretends to read.
const MAX_UNSENT_BYTES: usize = 1 << 20;
/// A browser answers each ping, so this much silence means that it has gone.
const IDLE_TIMEOUT: TimeDelta = TimeDelta::ms(30_000);
/// The least mean interval between a peer's pings and pongs: room for the answers to ours, and for a
/// proxy's own. The answers to all ours may come at once, after an outage.
const CONTROL_INTERVAL: TimeDelta = TimeDelta::ms(500);
/// How long a peer gets to read its last frames. Closing a socket that has bytes unread would lose them.
const CLOSE_TIMEOUT: TimeDelta = TimeDelta::ms(2500);

pub(super) struct Peer {
    socket: WebSocket<Pipe>,
    congestion: Congestion,
    /// When it is given up: once it has been silent for long, or soon after it was closed.
    expires: Time,
    is_closed: bool,
    /// When all that has been read would have come at the highest rate.
    read_until: Time,
    controls: RateLimit,
    _permit: Box<dyn Send>,
}

impl Peer {
    pub fn new(now: Time, pipe: Pipe, permit: Box<dyn Send>) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(LEAST_READ_BYTES)
            .write_buffer_size(0)
            .max_frame_size(Some(MAX_FRAME_BYTES))
            .max_message_size(Some(MAX_FRAME_BYTES));
        Self {
            congestion: Congestion::new(now, &pipe.tcp),
            socket: WebSocket::from_raw_socket(pipe, Role::Server, Some(config)),
            expires: now + IDLE_TIMEOUT,
            is_closed: false,
            read_until: now,
            controls: RateLimit::new(now, IDLE_TIMEOUT),
            _permit: permit,
        }
    }

    /// Reads some of what has arrived, and says whether there may be more.
    pub fn fetch(&mut self, now: Time) -> io::Result<bool> {
        if self.read_until > now + READ_BURST {
            return Ok(true);
        }
        let len = self.socket.get_mut().fetch()?;
        self.read_until =
            self.read_until.max(now) + MAX_READ_RATE.time_for(len.max(LEAST_READ_BYTES));
        Ok(len == READ_BYTES)
    }

    /// The next frame among what has been fetched. An empty one says that no more will come.
    pub fn next_frame(&mut self, now: Time) -> Option<Bytes> {
        while !self.is_closed {
            let message = match self.socket.read() {
                Err(Error::Io(_)) => return None,
                read => read.ok(),
            };
            self.expires = now + IDLE_TIMEOUT;
            let offence = match message {
                Some(Message::Binary(frame)) => return Some(frame),
                Some(Message::Ping(_) | Message::Pong(_)) => {
                    if self.controls.allows(now, CONTROL_INTERVAL) {
                        continue;
                    }
                    Some(CloseFrame { code: CloseCode::Policy, reason: "too many pings".into() })
                }
                _ => None,
            };
            self.close(now, offence);
            return Some(Bytes::new());
        }
        _ = io::copy(self.socket.get_mut(), &mut io::sink());
        None
    }

    /// What its socket says of itself, if it is time to ask that again.
    pub fn review(&mut self, now: Time) -> Option<StreamState> {
        self.congestion.review(now, &self.socket.get_ref().tcp)
    }

    pub fn prefetch(&self) {
        prefetch(self);
        self.socket.get_ref().tls.as_deref().into_iter().for_each(prefetch);
    }

    /// Queues a binary frame. It bypasses the library's buffer, which would copy it and is cold.
    pub fn write(&mut self, frame: &[u8]) {
        if self.socket.can_write() {
            let header =
                FrameHeader { opcode: OpCode::Data(Data::Binary), ..FrameHeader::default() };
            let mut start = io::Cursor::new([0; 2 + size_of::<u64>()]);
            header.format(frame.len() as u64, &mut start).expect("an unmasked header fits");
            let start = &start.get_ref()[..start.position() as usize];
            // It fails only once TLS has, which the next read shows.
            _ = self.socket.get_mut().write_vectored(&[start, frame].map(IoSlice::new));
        }
    }

    pub fn ping(&mut self) {
        // It fails only once the peer has been closed.
        _ = self.socket.write(Message::Ping(Bytes::new()));
    }

    pub fn has_unsent(&self) -> bool {
        self.socket.get_ref().unsent_bytes() > 0
    }

    pub fn close(&mut self, now: Time, offence: Option<CloseFrame>) {
        if !std::mem::replace(&mut self.is_closed, true) {
            self.expires = now + CLOSE_TIMEOUT;
            _ = self.socket.close(offence);
        }
    }

    /// Hands the kernel what has been written, and returns how much it has taken.
    pub fn send(&mut self) -> io::Result<usize> {
        if self.socket.get_ref().unsent_bytes() > MAX_UNSENT_BYTES {
            return Err(io::Error::other("the peer does not read"));
        }
        self.socket.get_mut().send().inspect(|&bytes| self.congestion.on_written(bytes))
    }

    pub fn has_expired(&self, now: Time) -> bool {
        now > self.expires
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    /// A peer that has been sent so many of one message.
    fn flooded(message: &Message, count: usize) -> (Peer, WebSocket<TcpStream>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut client = WebSocket::from_raw_socket(client, Role::Client, None);
        (0..count).for_each(|_| client.write(message.clone()).unwrap());
        client.send(Message::binary("last")).unwrap();
        let pipe = Pipe::new(listener.accept().unwrap().0, None, &[]);
        (Peer::new(Time(0), pipe, Box::new(())), client)
    }

    fn first_frame(peer: &mut Peer) -> Bytes {
        let next = || peer.fetch(Time(0)).map(|_| peer.next_frame(Time(0))).unwrap();
        std::iter::repeat_with(next).flatten().next().unwrap()
    }

    #[test]
    fn a_flood_of_pings_or_pongs_ends_the_connection() {
        for control in [Message::Ping(Bytes::new()), Message::Pong(Bytes::new())] {
            let (mut peer, mut client) = flooded(&control, 999);
            assert_eq!(first_frame(&mut peer), "");
            peer.send().unwrap();
            let last = std::iter::repeat_with(|| client.read().unwrap()).find(Message::is_close);
            assert_eq!(last.unwrap().into_text().unwrap(), "too many pings");
        }
    }

    #[test]
    fn the_pongs_that_the_longest_outage_has_held_back_may_come_at_once() {
        let held = 2 * (IDLE_TIMEOUT / super::super::PING_INTERVAL) as usize;
        assert_eq!(first_frame(&mut flooded(&Message::Pong(Bytes::new()), held).0), "last");
    }

    #[test]
    fn a_flood_is_read_a_little_at_a_time_and_no_faster_than_the_limit() {
        let (mut peer, _client) = flooded(&Message::binary(vec![1; 94]), 500);
        let mut turn = |now| {
            peer.fetch(now).unwrap();
            100 * std::iter::from_fn(|| peer.next_frame(now)).count()
        };
        let turns = Vec::from_iter((0..100).map(|_| turn(Time(0))));
        assert!(turns.iter().all(|&bytes| bytes <= READ_BYTES + 100));
        assert!(turns.iter().sum::<usize>() <= MAX_READ_RATE.bytes_in(READ_BURST) + READ_BYTES);
        assert!(turn(Time(0) + READ_BURST) > 0);
    }

    #[test]
    fn a_peer_that_does_not_read_is_given_up() {
        let (mut peer, _client) = flooded(&Message::binary(""), 0);
        socket2::SockRef::from(&peer.socket.get_ref().tcp).set_nonblocking(true).unwrap();
        let mut burst = |_| {
            peer.write(&[1; 100_000]);
            peer.send().map(drop)
        };
        assert!((0..200).try_for_each(&mut burst).is_err());
    }
}
