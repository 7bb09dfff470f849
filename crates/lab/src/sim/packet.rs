//! What the simulated network carries, and between whom.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use panorelay_proto::machine::ConnId;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Media, Message};
use smallvec::SmallVec;

/// QUIC's short header (1 + 8 + 2), its AEAD tag (16) and a frame's own header (3).
pub const HEADER_BYTES: usize = 30;
/// The most that one packet carries after its headers.
pub const MAX_PAYLOAD_BYTES: usize = 1400;

/// Set in a connection's number on the side that accepted it. The other bits are the dialler's.
pub const ACCEPTED: u64 = 1;
/// Set in a connection's number by a viewer that has yet to be admitted.
pub const NEWCOMER: u64 = 1 << 27;

/// Hosts are numbered from 10.0.0.0.
const FIRST_IP: u32 = 10 << 24;
const FIRST_PORT: u16 = 4433;

/// One socket. Relays are the first hosts, and cameras and viewers follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    /// Its machine.
    pub host: u32,
    /// Which of that machine's sockets, from 0.
    pub port: u16,
}

impl fmt::Display for Address {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}:{}", self.host, self.port)
    }
}

impl From<Address> for SocketAddr {
    fn from(Address { host, port }: Address) -> Self {
        (Ipv4Addr::from(FIRST_IP + host), FIRST_PORT + port).into()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        let host = match address.ip() {
            IpAddr::V4(ip) => u32::from(ip).wrapping_sub(FIRST_IP),
            IpAddr::V6(_) => u32::MAX,
        };
        Self { host, port: address.port().wrapping_sub(FIRST_PORT) }
    }
}

/// One UDP packet.
#[derive(Debug)]
pub struct Packet {
    /// When it left its sender, and later when it arrives.
    pub at: Time,
    /// Its sender.
    pub from: Address,
    /// Its receiver.
    pub to: Address,
    /// Its connection, as the receiver numbers it.
    pub conn: ConnId,
    /// The size of its UDP payload.
    pub bytes: u32,
    /// What it carries.
    pub body: Body,
    /// For the report alone: what its sender takes the link to carry, if it has an estimate.
    pub estimate: Option<Rate>,
}

impl Packet {
    /// Its connection, as the sender numbers it.
    pub fn senders_conn(&self) -> ConnId {
        ConnId(self.conn.0 ^ ACCEPTED)
    }
}

/// What a packet carries.
#[derive(Clone, Debug)]
pub enum Body {
    /// A media datagram, whose fragments have sizes and no bytes.
    Media(Media<'static>),
    /// Any other datagram, as its real bytes, so that it is rounded as on a real wire.
    Feedback(SmallVec<[u8; 128]>),
    /// A part of the handshake or of the reliable stream.
    Segment(Segment),
    /// Confirms one segment, and every segment before `received`.
    Ack {
        /// The segment that came.
        number: u64,
        /// How many have come in order.
        received: u64,
    },
    /// A datagram in a segment of TCP, with that segment's place in its stream and when it was sent.
    Tcp { number: u64, sent: Time, datagram: Box<Body> },
    /// Confirms one such segment, and every one before `received`.
    TcpAck { number: u64, sent: Time, received: u64 },
    /// Keeps the connection from timing out.
    Ping,
    /// Ends the connection.
    Close,
    /// Answers a newcomer's first packet in place of a handshake.
    Refusal,
}

/// One packet's worth of the handshake or of the stream.
#[derive(Clone, Debug)]
pub struct Segment {
    /// Its place in its stream.
    pub number: u64,
    /// Its size after the headers.
    pub bytes: usize,
    /// The message that it completes.
    pub message: Option<Box<Message>>,
}
