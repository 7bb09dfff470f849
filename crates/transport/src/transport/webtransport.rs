//! Just enough HTTP/3 for one WebTransport session, after which a browser is like any other peer.

use bytes::Buf;
use panorelay_proto::wire::Malformed;
use quinn_proto::{Connection, Dir, Side, StreamId};
use web_transport_proto::{
    ConnectError, ConnectRequest, ConnectResponse, Frame, Setting, Settings, VarInt,
};

use super::stream::{self, Stream};
use crate::origin;

/// The request, then the stream of messages.
pub(super) const TWO_WAY_STREAMS: u8 = 2;
/// HTTP/3's control stream, two for header compression, and one that browsers open as a test.
pub(super) const ONE_WAY_STREAMS: u8 = 4;
/// Datagrams start with their session's number, and the first request makes session 0.
pub(super) const DATAGRAM_PREFIX: &[u8] = &[0];

/// Several times what browsers send.
const MAX_REQUEST_BYTES: usize = 16 << 10;

/// The settings of draft 14 of WebTransport over HTTP/3, which Safari goes by. It opens no session without the first,
/// and sends nothing beyond the others. QUIC's own limits bind before those do.
const WT_MAX_SESSIONS: u32 = 0x14e9_cd29;
const WT_INITIAL_MAX_DATA: u32 = 0x2b61;
const WT_INITIAL_MAX_STREAMS_BIDI: u32 = 0x2b65;

/// What HTTP/3 announces: one session, in the terms of each draft that browsers speak.
fn settings() -> Settings {
    let mut settings = Settings::default();
    settings.enable_webtransport(1);
    for (setting, value) in [
        (WT_MAX_SESSIONS, VarInt::from_u32(1)),
        (WT_INITIAL_MAX_DATA, VarInt::MAX),
        (WT_INITIAL_MAX_STREAMS_BIDI, VarInt::from_u32(1)),
    ] {
        settings.insert(Setting(VarInt::from_u32(setting)), value);
    }
    settings
}

/// How far a browser has come.
pub(super) enum Session {
    /// Its request is arriving.
    Requesting(Vec<u8>),
    /// The request is granted, and the stream of messages has yet to name its session.
    Granted,
    /// Only messages follow.
    Streaming,
}

impl Session {
    /// Announces WebTransport, which a browser waits for.
    pub fn start(quic: &mut Connection) -> Result<Self, Malformed> {
        let mut bytes = Vec::new();
        settings().encode(&mut bytes);
        let control = quic.streams().open(Dir::Uni).ok_or(Malformed("limit on streams"))?;
        write_all(quic, control, &bytes)?;
        Ok(Self::Requesting(Vec::new()))
    }

    /// The stream that carries messages.
    pub fn message_stream() -> StreamId {
        StreamId::new(Side::Client, Dir::Bi, 1)
    }

    pub fn is_granted(&self) -> bool {
        !matches!(self, Self::Requesting(_))
    }

    /// Reads what has come, and says whether `messages` now holds nothing but messages.
    pub fn read(
        &mut self,
        quic: &mut Connection,
        messages: &mut Stream,
    ) -> Result<bool, Malformed> {
        // One-way streams hold nothing that we need, and the connection's window bounds them.
        let id = StreamId::new(Side::Client, Dir::Bi, 0);
        messages.ended |= stream::read(quic, id, |bytes| {
            if let Self::Requesting(request) = self {
                request.extend_from_slice(bytes);
            }
        });
        if let Self::Requesting(request) = self {
            match ConnectRequest::decode(&mut &request[..]) {
                Ok(request)
                    if messages.limits.local_pages_only && !origin::is_local(&request.headers) =>
                {
                    return Err(Malformed("origin: without keys, it must be localhost"));
                }
                Ok(_) => grant(quic, id)?,
                Err(ConnectError::UnexpectedEnd) if request.len() < MAX_REQUEST_BYTES => {
                    return Ok(false);
                }
                Err(_) => return Err(Malformed("WebTransport request")),
            }
            *self = Self::Granted;
        }
        messages.read(quic);
        if let Self::Granted = self {
            let mut rest = &messages.unread[..];
            match (Frame::decode(&mut rest), VarInt::decode(&mut rest)) {
                (Ok(Frame::WEBTRANSPORT), Ok(_)) => {}
                (Ok(_), Ok(_)) => return Err(Malformed("WebTransport stream")),
                _ => return Ok(false),
            }
            let header_bytes = messages.unread.len() - rest.len();
            messages.unread.advance(header_bytes);
            *self = Self::Streaming;
        }
        Ok(true)
    }
}

fn grant(quic: &mut Connection, request: StreamId) -> Result<(), Malformed> {
    let mut bytes = Vec::new();
    ConnectResponse::OK.encode(&mut bytes).expect("the response is fixed");
    write_all(quic, request, &bytes)
}

fn write_all(quic: &mut Connection, id: StreamId, bytes: &[u8]) -> Result<(), Malformed> {
    let whole = quic.send_stream(id).write(bytes) == Ok(bytes.len());
    whole.then_some(()).ok_or(Malformed("flow control window"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn browsers_of_early_and_late_drafts_are_each_offered_a_session() {
        let mut bytes = Vec::new();
        settings().encode(&mut bytes);
        let read = Settings::decode(&mut &bytes[..]).unwrap();
        assert_eq!(read.supports_webtransport(), 1);
        let late =
            [0x14e9_cd29, 0x2b65].map(|it| read[&Setting(VarInt::from_u32(it))].into_inner());
        assert_eq!(late, [1, 1]);
    }
}
