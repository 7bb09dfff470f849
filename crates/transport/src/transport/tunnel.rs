//! Connections that something other than QUIC carries, as sequences of frames.
//!
//! Each frame is a byte for its kind, then a datagram, a message without its length, or a proxy's
//! account of its socket to the viewer.

use std::ops::Range;

use bytes::Bytes;
use panorelay_proto::machine::{ConnId, Event, StreamState};
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Datagram, Malformed, Message};
use rustc_hash::FxHashMap;

use super::standing::Standing;

const MESSAGE: u8 = 0;
const DATAGRAM: u8 = 1;
const SOCKET_STATE: u8 = 2;

/// Sets tunnels apart from QUIC connections.
const FIRST_CONN: u64 = 1 << 62;

struct Tunnel {
    peer: Standing,
    stream: StreamState,
    /// Whether that comes from a proxy, whose socket crosses the viewer's link as ours does not.
    is_proxied: bool,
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
        if let Some(tunnel) = self.open.get_mut(&conn).filter(|it| !it.is_proxied) {
            tunnel.stream = stream;
        }
    }

    /// The frame by which a proxy passes on what its socket to the viewer says of itself.
    pub fn frame_of_state(StreamState { backlog, held }: StreamState) -> [u8; 5] {
        let field = |value: f64| (value as u16).to_be_bytes();
        let ([a, b], [c, d]) = (field(backlog.as_ms()), field(held as f64));
        [SOCKET_STATE, a, b, c, d]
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
        self.open.insert(
            conn,
            Tunnel { peer: Standing::Stranger, stream: StreamState::UNKNOWN, is_proxied: false },
        );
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
        let Some(Tunnel { peer, stream, is_proxied }) = self.open.get_mut(&conn) else {
            return Ok(None);
        };
        match frame {
            [MESSAGE, json @ ..] => {
                let whole = peer.decode(&[&(json.len() as u32).to_be_bytes(), json].concat())?;
                whole.map(|(message, _)| Some(Event::Message(message))).ok_or(Malformed("message"))
            }
            [DATAGRAM, _, ..] if *peer == Standing::Stranger => Ok(None),
            [DATAGRAM, bytes @ ..] => Datagram::decode(bytes).map(Event::Datagram).map(Some),
            &[SOCKET_STATE, a, b, c, d] => {
                let [backlog_ms, held] = [[a, b], [c, d]].map(u16::from_be_bytes);
                *stream =
                    StreamState { backlog: TimeDelta::ms(backlog_ms.into()), held: held.into() };
                *is_proxied = true;
                Ok(None)
            }
            _ => Err(Malformed("kind of frame")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxys_account_of_its_socket_outranks_that_of_our_own() {
        let mut tunnels = Tunnels::default();
        let (conn, state) = (tunnels.open(), StreamState { backlog: TimeDelta::ms(300), held: 7 });
        assert!(tunnels.decode(conn, &Tunnels::frame_of_state(state)).unwrap().is_none());
        tunnels.set_stream(conn, StreamState::UNKNOWN);
        assert_eq!(tunnels.stream(conn), Some(state));
    }
}
