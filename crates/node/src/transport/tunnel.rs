//! A connection that something other than QUIC carries, as a sequence of frames.

use std::sync::atomic::{AtomicU64, Ordering};

use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::wire::{Datagram, Malformed, Message};
use tokio::sync::mpsc;

const MESSAGE: u8 = 0;
const DATAGRAM: u8 = 1;

/// A fifth of a second at 25 Mbit/s. Datagrams beyond it are lost, as on any full link.
const QUEUED_DATAGRAMS: usize = 448;
/// Room that only messages may use.
const QUEUED_MESSAGES: usize = 64;

/// Sets tunnels apart from QUIC connections.
const FIRST_CONN: u64 = 1 << 62;
static NEXT_CONN: AtomicU64 = AtomicU64::new(FIRST_CONN);

/// A host's end of a tunnel. Each frame is a byte for its kind, then a datagram, or a message
/// without its length.
pub struct Tunnel {
    conn: ConnId,
    frames: mpsc::Sender<Vec<u8>>,
}

impl Tunnel {
    /// As large as on QUIC, so that `hop` sees the same kind of link.
    pub(super) const MAX_DATAGRAM: usize = 1400;

    /// A tunnel, and the frames that its host sends. They end when the host closes it.
    pub fn new() -> (Self, mpsc::Receiver<Vec<u8>>) {
        let (frames, receiver) = mpsc::channel(QUEUED_DATAGRAMS + QUEUED_MESSAGES);
        (Self { conn: ConnId(NEXT_CONN.fetch_add(1, Ordering::Relaxed)), frames }, receiver)
    }

    /// What the machine knows it as.
    pub fn conn(&self) -> ConnId {
        self.conn
    }

    pub(super) fn send(&self, message: &Message) -> Result<(), Malformed> {
        let mut frame = Vec::new();
        message.encode(&mut frame);
        frame.splice(..size_of::<u32>(), [MESSAGE]);
        self.frames.try_send(frame).map_err(|_| Malformed("reading: messages are piling up"))
    }

    pub(super) fn send_datagram(&self, datagram: &Datagram<'_>) {
        if self.frames.capacity() > QUEUED_MESSAGES {
            let mut frame = Vec::with_capacity(1 + Self::MAX_DATAGRAM);
            frame.push(DATAGRAM);
            datagram.encode(&mut frame);
            self.frames.try_send(frame).ok();
        }
    }
}

pub(super) fn decode(frame: &[u8]) -> Result<Event<'_>, Malformed> {
    match frame {
        [MESSAGE, json @ ..] => {
            let whole = Message::decode(&[&(json.len() as u32).to_be_bytes(), json].concat())?;
            whole.map(|(message, _)| Event::Message(message)).ok_or(Malformed("message"))
        }
        [DATAGRAM, bytes @ ..] => Datagram::decode(bytes).map(Event::Datagram),
        _ => Err(Malformed("kind of frame")),
    }
}
