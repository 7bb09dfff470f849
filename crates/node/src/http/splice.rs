//! Joins a viewer's WebSocket to one with its relay, for a reverse proxy that must add no queue of its own.
//!
//! The relay's socket reaches only the proxy. So the proxy tells the relay what its own says of the viewer's link.

use std::io::{self, Write};

use panorelay_proto::machine::StreamState;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_util::either::Either;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::frame::{Frame, FrameHeader};

use super::listener::Stream;
use crate::clock;
use crate::transport::Tunnels;
use crate::websocket::Congestion;

/// A full frame with its header. Each goes in a record of its own, as from a relay.
const RECORD_BYTES: usize = Tunnels::FRAME_BYTES + 4;
const RECORDS_AT_ONCE: usize = 24;
/// A relay has given a viewer up by then.
const WRITE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(30);

/// Copies both ways until either side ends. The viewer's bytes begin with some that are `unread`.
pub async fn splice(
    (mut viewer, unread): (Stream, &[u8]),
    mut relay: impl AsyncRead + AsyncWrite + Unpin,
) -> io::Result<()> {
    let mut congestion = Congestion::new(clock::now(), tcp(&viewer));
    let (mut reports, mut media) = ([0; RECORD_BYTES], vec![0; RECORDS_AT_ONCE * RECORD_BYTES]);
    let mut upstream = Upstream::default();
    relay.write_all(&upstream.pass(None, unread)?).await?;
    loop {
        let len = tokio::select! {
            read = viewer.read(&mut reports) => {
                let len = read?;
                let state = congestion.review(clock::now(), tcp(&viewer));
                relay.write_all(&upstream.pass(state, &reports[..len])?).await.map(|()| len)?
            }
            read = relay.read(&mut media) => {
                let len = read?;
                congestion.on_written(len);
                tokio::time::timeout(WRITE_TIMEOUT, send(&mut viewer, &media[..len])).await??;
                len
            }
        };
        if len == 0 {
            return Ok(());
        }
    }
}

/// Follows the frames that a viewer sends, so that the proxy's own can go between two messages.
#[derive(Default)]
struct Upstream {
    /// What has come of the next frame's header.
    header: Vec<u8>,
    /// How much of the present frame has yet to come.
    payload_bytes: usize,
    /// Whether a message has further frames.
    is_continued: bool,
    /// The socket's latest state, and the last that the relay was told.
    state: Option<StreamState>,
    told: Option<StreamState>,
}

impl Upstream {
    /// What to send the relay for the viewer's next `bytes`, given any fresh `state` of its socket.
    fn pass(&mut self, state: Option<StreamState>, bytes: &[u8]) -> io::Result<Vec<u8>> {
        self.state = state.or(self.state);
        let is_between = self.header.is_empty() && self.payload_bytes == 0 && !self.is_continued;
        let mut out = Vec::new();
        if let Some(state) = self.state.filter(|_| is_between && self.state != self.told) {
            let payload = Tunnels::frame_of_state(state).to_vec();
            let mut frame = Frame::message(payload, OpCode::Data(Data::Binary), true);
            frame.header_mut().mask = Some([0; 4]);
            frame.format(&mut out).map_err(io::Error::other)?;
            self.told = self.state;
        }
        self.follow(bytes).map_err(io::Error::other)?;
        out.extend_from_slice(bytes);
        Ok(out)
    }

    fn follow(&mut self, mut bytes: &[u8]) -> tungstenite::Result<()> {
        loop {
            let payload = self.payload_bytes.min(bytes.len());
            self.payload_bytes -= payload;
            let [byte, rest @ ..] = &bytes[payload..] else { return Ok(()) };
            self.header.push(*byte);
            bytes = rest;
            if let Some((header, len)) = FrameHeader::parse(&mut io::Cursor::new(&self.header))? {
                self.header.clear();
                self.payload_bytes = len as usize;
                if let OpCode::Data(_) = header.opcode {
                    self.is_continued = !header.is_final;
                }
            }
        }
    }
}

async fn send(viewer: &mut Stream, media: &[u8]) -> io::Result<()> {
    match viewer {
        Either::Left(plain) => plain.write_all(media).await,
        Either::Right(secure) => {
            let tls = secure.get_mut().1;
            media.chunks(RECORD_BYTES).try_for_each(|record| tls.writer().write_all(record))?;
            secure.flush().await
        }
    }
}

fn tcp(stream: &Stream) -> &TcpStream {
    match stream {
        Either::Left(plain) => plain.get_ref(),
        Either::Right(secure) => secure.get_ref().0.get_ref(),
    }
}

#[cfg(test)]
mod tests {
    use tungstenite::protocol::{Message, Role, WebSocket};

    use super::*;

    #[test]
    fn the_sockets_state_goes_between_a_viewers_messages_however_those_are_cut() {
        let socket = |bytes, role| WebSocket::from_raw_socket(io::Cursor::new(bytes), role, None);
        let mut viewer = socket(Vec::new(), Role::Client);
        for (kind, len, is_final) in
            [(Data::Binary, 300, false), (Data::Continue, 9, true), (Data::Binary, 70, true)]
        {
            let frame = Frame::message(vec![1; len], OpCode::Data(kind), is_final);
            viewer.send(Message::Frame(frame)).unwrap();
        }
        let (mut upstream, state) =
            (Upstream::default(), |held| StreamState { held, ..StreamState::UNKNOWN });
        let bytes = viewer.get_ref().get_ref().iter().enumerate();
        let passed = bytes.flat_map(|(at, &byte)| upstream.pass(Some(state(at)), &[byte]).unwrap());
        let mut relay = socket(passed.collect(), Role::Server);
        let read = Vec::from_iter(std::iter::from_fn(|| relay.read().ok()).map(Message::into_data));
        let told = |held| Tunnels::frame_of_state(state(held)).to_vec();
        assert_eq!(read, [told(0), vec![1; 309], told(323), vec![1; 70]]);
    }
}
