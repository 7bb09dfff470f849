//! Connections that something other than QUIC carries, as sequences of frames.
//!
//! Each frame is a byte for its kind, then a datagram, or a message without its length.

use std::ops::Range;

use bytes::Bytes;
use panorelay_proto::machine::{ConnId, Event, StreamState};
use panorelay_proto::wire::{Datagram, Malformed, Message};
use rustc_hash::FxHashMap;

use super::standing::Standing;

const MESSAGE: u8 = 0;
const DATAGRAM: u8 = 1;

/// Sets tunnels apart from QUIC connections.
const FIRST_CONN: u64 = 1 << 62;

struct Tunnel {
    peer: Standing,
    stream: StreamState,
}

/// A host's ends of its tunnels.
#[derive(Default)]
pub struct Tunnels {
    open: FxHashMap<ConnId, Tunnel>,
    opened: u64,
    /// The frames that wait to be sent, one after another, and where each lies.
    frames: Vec<u8>,
    output: Vec<(ConnId, Option<Range<usize>>)>,
}

impl Tunnels {
    /// A frame of this size, with the headers of WebSocket and TLS, fills one usual segment of TCP. So a
    /// datagram can be used, and its arrival be timed, as soon as that has come.
    pub const FRAME_BYTES: usize = 1422;

    /// The frames that the host has sent since this was last asked, in order. None ends a tunnel.
    pub fn output(&mut self) -> impl Iterator<Item = (ConnId, Option<&[u8]>)> {
        let frames = &self.frames;
        self.output.drain(..).map(move |(conn, place)| (conn, place.map(|it| &frames[it])))
    }

    /// Notes what the socket that carries a tunnel says of itself.
    pub fn set_stream(&mut self, conn: ConnId, stream: StreamState) {
        self.open.entry(conn).and_modify(|tunnel| tunnel.stream = stream);
    }

    /// The frame that holds a message.
    pub fn frame_of(message: &Message) -> Bytes {
        let mut frame = Vec::new();
        message.encode(&mut frame);
        frame.splice(..size_of::<u32>(), [MESSAGE]);
        frame.into()
    }

    pub(super) fn stream(&self, conn: ConnId) -> Option<StreamState> {
        (conn.0 >= FIRST_CONN).then(|| Some(self.open.get(&conn)?.stream))?
    }

    pub(super) fn count(&self) -> usize {
        self.open.len()
    }

    pub(super) fn open(&mut self) -> ConnId {
        self.opened += 1;
        let conn = ConnId(FIRST_CONN + self.opened);
        self.open.insert(conn, Tunnel { peer: Standing::Stranger, stream: StreamState::UNKNOWN });
        conn
    }

    pub(super) fn close(&mut self, conn: ConnId) {
        self.output.extend(self.open.remove(&conn).map(|_| (conn, None)));
    }

    pub(super) fn close_all(&mut self) {
        self.output.extend(self.open.drain().map(|(conn, _)| (conn, None)));
    }

    pub(super) fn send(&mut self, conn: ConnId, message: &Message) {
        self.push(conn, |frames| frames.extend_from_slice(&Self::frame_of(message)));
    }

    pub(super) fn send_datagram(&mut self, conn: ConnId, datagram: &Datagram<'_>) {
        self.push(conn, |frames| {
            frames.push(DATAGRAM);
            datagram.encode(frames);
        });
    }

    fn push(&mut self, conn: ConnId, append_frame: impl FnOnce(&mut Vec<u8>)) {
        if self.output.is_empty() {
            self.frames.clear();
        }
        if self.open.contains_key(&conn) {
            let start = self.frames.len();
            append_frame(&mut self.frames);
            self.output.push((conn, Some(start..self.frames.len())));
        }
    }

    /// What a frame means to the machine. A stranger's datagram means nothing, and is not read.
    pub(super) fn decode<'a>(
        &mut self,
        conn: ConnId,
        frame: &'a [u8],
    ) -> Result<Option<Event<'a>>, Malformed> {
        let Some(Tunnel { peer, .. }) = self.open.get_mut(&conn) else { return Ok(None) };
        match frame {
            [MESSAGE, json @ ..] => {
                let whole = peer.decode(&[&(json.len() as u32).to_be_bytes(), json].concat())?;
                whole.map(|(message, _)| Some(Event::Message(message))).ok_or(Malformed("message"))
            }
            [DATAGRAM, _, ..] if *peer == Standing::Stranger => Ok(None),
            [DATAGRAM, bytes @ ..] => Datagram::decode(bytes).map(Event::Datagram).map(Some),
            _ => Err(Malformed("kind of frame")),
        }
    }
}
