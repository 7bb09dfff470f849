//! A connection that something other than QUIC carries, as a sequence of frames.

use std::sync::atomic::{AtomicU64, Ordering};

use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::wire::{Datagram, Malformed, Message};
use tokio::sync::mpsc;

use super::standing::Standing;

const MESSAGE: u8 = 0;
const DATAGRAM: u8 = 1;

/// A fifth of a second at 25 Mbit/s. Datagrams beyond it are lost, as on any full link.
const QUEUED_DATAGRAMS: usize = 448;
/// Room that only messages may use.
const QUEUED_MESSAGES: usize = 64;
/// About what WebSocket, TLS, TCP and IP add to a frame.
const OVERHEAD_BYTES: u64 = 60;

/// Sets tunnels apart from QUIC connections.
const FIRST_CONN: u64 = 1 << 62;
static NEXT_CONN: AtomicU64 = AtomicU64::new(FIRST_CONN);

/// A host's end of a tunnel. Each frame is a byte for its kind, then a datagram, or a message
/// without its length.
pub struct Tunnel {
    conn: ConnId,
    frames: mpsc::Sender<Vec<u8>>,
    peer: Standing,
}

impl Tunnel {
    /// As large as on QUIC, so that `hop` sees the same kind of link.
    pub(super) const MAX_DATAGRAM: usize = 1400;

    /// A tunnel, and the frames that its host sends. They end when the host closes it.
    pub fn new() -> (Self, mpsc::Receiver<Vec<u8>>) {
        let (frames, receiver) = mpsc::channel(QUEUED_DATAGRAMS + QUEUED_MESSAGES);
        let conn = ConnId(NEXT_CONN.fetch_add(1, Ordering::Relaxed));
        (Self { conn, frames, peer: Standing::Stranger }, receiver)
    }

    /// What the machine knows it as.
    pub fn conn(&self) -> ConnId {
        self.conn
    }

    /// Returns how many bytes that puts on the wire.
    pub(super) fn send(&self, message: &Message) -> Result<u64, Malformed> {
        let mut frame = Vec::new();
        message.encode(&mut frame);
        frame.splice(..size_of::<u32>(), [MESSAGE]);
        self.queue(frame).ok_or(Malformed("reading: messages are piling up"))
    }

    /// Returns how many bytes that puts on the wire.
    pub(super) fn send_datagram(&self, datagram: &Datagram<'_>) -> u64 {
        if self.frames.capacity() <= QUEUED_MESSAGES {
            return 0;
        }
        let mut frame = Vec::with_capacity(1 + Self::MAX_DATAGRAM);
        frame.push(DATAGRAM);
        datagram.encode(&mut frame);
        self.queue(frame).unwrap_or(0)
    }

    fn queue(&self, frame: Vec<u8>) -> Option<u64> {
        let bytes = frame.len() as u64 + OVERHEAD_BYTES;
        self.frames.try_send(frame).ok().map(|()| bytes)
    }

    /// What a frame means to the machine. A stranger's datagram means nothing, and is not read.
    pub(super) fn decode<'a>(&mut self, frame: &'a [u8]) -> Result<Option<Event<'a>>, Malformed> {
        match frame {
            [MESSAGE, json @ ..] => {
                let whole =
                    self.peer.decode(&[&(json.len() as u32).to_be_bytes(), json].concat())?;
                whole.map(|(message, _)| Some(Event::Message(message))).ok_or(Malformed("message"))
            }
            [DATAGRAM, _, ..] if self.peer == Standing::Stranger => Ok(None),
            [DATAGRAM, bytes @ ..] => Datagram::decode(bytes).map(Event::Datagram).map(Some),
            _ => Err(Malformed("kind of frame")),
        }
    }
}
