//! The server's side of one RTMP publisher, without I/O: bytes in, a stream key and FLV out.
//!
//! `rtmp-rs` does the handshake and the chunk stream. Its AMF decoder is never given a client's
//! objects: it copies what a reference points to, so a few hundred bytes can expand without limit.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use rtmp_rs::amf::AmfValue;
use rtmp_rs::protocol::chunk::RtmpChunk;
use rtmp_rs::protocol::constants::{
    MSG_ABORT, MSG_AGGREGATE, MSG_AUDIO, MSG_COMMAND_AMF0, MSG_COMMAND_AMF3, MSG_SET_CHUNK_SIZE,
    MSG_VIDEO, MSG_WINDOW_ACK_SIZE,
};
use rtmp_rs::protocol::message::{Command, UserControlEvent};
use rtmp_rs::protocol::{
    ChunkDecoder, ChunkEncoder, ConnectResponseBuilder, Handshake, HandshakeRole, RtmpMessage,
};

use crate::flv;

/// What a client may send before it is accepted, and so the largest message that it may announce.
const MAX_UNAUTHENTICATED_BYTES: usize = 64 << 10;
/// The decoder keeps a partial message for each chunk stream. Encoders use a handful.
const MAX_CHUNK_STREAMS: usize = 16;
/// It sets memory aside for each as soon as that is announced. This is two of the longest.
const MAX_ANNOUNCED_BYTES: u64 = 32 << 20;
/// How much a client may send without an acknowledgement: the most that ffmpeg takes for a valid number.
/// GStreamer asks to be acknowledged that often.
const WINDOW_BYTES: u32 = i32::MAX as u32;
/// The one message stream that a client is given.
const STREAM_ID: u32 = 1;

/// What a client has done.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// It asks to publish at this path, which should hold a stream key. Answer with `accept` or `refuse`.
    Publish(String),
    /// It has sent whole tags of FLV.
    Flv(Bytes),
    /// It has said that it has finished.
    End,
}

/// One connection.
pub struct Session {
    handshake: Handshake,
    decoder: ChunkDecoder,
    encoder: ChunkEncoder,
    input: BytesMut,
    output: BytesMut,
    /// The length of the longest message of each.
    chunk_streams: BTreeMap<[u8; 3], u64>,
    /// The extended timestamp of the message that each is in the middle of, if that has one.
    long_timestamps: BTreeMap<[u8; 3], [u8; 4]>,
    /// The path in the client's URL, before the name that it publishes.
    application: String,
    is_accepted: bool,
    received: u64,
    acknowledged: u64,
    /// How many bytes the client has asked to have acknowledged at a time (RTMP 5.4.4). One that has not asked is
    /// sent nothing while it publishes: if it hangs up with any byte unread, or is sent one afterwards, its system
    /// resets the connection and drops the pictures that it has yet to send (RFC 1122, section 4.2.2.13).
    window_bytes: Option<u32>,
}

impl Default for Session {
    fn default() -> Self {
        let mut handshake = Handshake::new(HandshakeRole::Server);
        handshake.generate_initial();
        Self {
            handshake,
            decoder: ChunkDecoder::new(),
            encoder: ChunkEncoder::new(),
            input: BytesMut::new(),
            output: BytesMut::new(),
            chunk_streams: BTreeMap::new(),
            long_timestamps: BTreeMap::new(),
            application: String::new(),
            is_accepted: false,
            received: 0,
            acknowledged: 0,
            window_bytes: None,
        }
    }
}

impl Session {
    /// Takes bytes from the client. Call `poll` until it gives nothing before giving more.
    pub fn receive(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
        self.received += bytes.len() as u64;
        if self.window_bytes.is_some_and(|it| self.received - self.acknowledged >= it.into()) {
            self.acknowledged = self.received;
            self.send(0, RtmpMessage::Acknowledgement { sequence: self.received as u32 });
        }
    }

    /// The bytes for the client. Take out what is sent.
    pub fn output(&mut self) -> &mut BytesMut {
        &mut self.output
    }

    /// The next thing that the client has done. After an error the connection must be closed.
    pub fn poll(&mut self) -> Result<Option<Event>, &'static str> {
        while !self.handshake.is_done() {
            if self.input.len() < self.handshake.bytes_needed() {
                return Ok(None);
            }
            let mut packet = self.input.split_to(self.handshake.bytes_needed()).freeze();
            let answer = self.handshake.process(&mut packet).map_err(|_| "not RTMP")?;
            self.output.extend(answer);
        }
        loop {
            self.check_limits()?;
            if self.repeat_long_timestamp().is_none() {
                return Ok(None);
            }
            let (before, id) = (self.input.len(), chunk_stream(&self.input).map(|it| it.0));
            match self.decoder.decode(&mut self.input).map_err(|_| "a chunk is malformed")? {
                Some(message) => {
                    id.and_then(|id| self.long_timestamps.remove(&id));
                    if let Some(event) = self.handle(message)? {
                        return Ok(Some(event));
                    }
                }
                None if self.input.len() == before => return Ok(None),
                None => {}
            }
        }
    }

    /// Lets the client publish. Returns the header that goes before its FLV tags.
    pub fn accept(&mut self) -> Bytes {
        self.is_accepted = true;
        self.send(0, RtmpMessage::UserControl(UserControlEvent::StreamBegin(STREAM_ID)));
        let status = Command::on_status(STREAM_ID, "status", "NetStream.Publish.Start", "Live");
        self.send(STREAM_ID, RtmpMessage::Command(status));
        Bytes::from_static(flv::HEADER)
    }

    /// Tells the client why it may not publish, or not any longer.
    pub fn refuse(&mut self, reason: &str) {
        let status = Command::on_status(STREAM_ID, "error", "NetStream.Publish.Denied", reason);
        self.send(STREAM_ID, RtmpMessage::Command(status));
    }

    /// Looks at the next chunk's header (RTMP 5.3.1) before the decoder sets memory aside for it.
    fn check_limits(&mut self) -> Result<(), &'static str> {
        let Some((id, rest)) = chunk_stream(&self.input) else { return Ok(()) };
        let has_length = self.input[0] >> 6 < 2;
        let length = rest.get(3..6).filter(|_| has_length).map_or(0, |mut it| it.get_uint(3));
        let last = self.chunk_streams.entry(id).or_default();
        *last = length.max(*last);
        let parsed = self.received - self.input.len() as u64;
        if self.chunk_streams.len() > MAX_CHUNK_STREAMS {
            Err("too many chunk streams")
        } else if !self.is_accepted && parsed + length > MAX_UNAUTHENTICATED_BYTES as u64 {
            Err("too much data before the stream key")
        } else if self.chunk_streams.values().sum::<u64>() > MAX_ANNOUNCED_BYTES {
            Err("too many long messages at once")
        } else {
            Ok(())
        }
    }

    /// Puts a message's extended timestamp into its next chunk, if the sender has left it out, as those from
    /// before the specification of 2012 do (RTMP 5.3.1.3). None until enough of the chunk has come.
    fn repeat_long_timestamp(&mut self) -> Option<()> {
        let (id, rest) = chunk_stream(&self.input)?;
        let header_bytes = [11, 7, 3, 0][usize::from(self.input[0] >> 6)];
        if header_bytes > 0 && rest.get(..3)? == [0xff; 3] {
            self.long_timestamps.insert(id, *rest.get(header_bytes..)?.first_chunk()?);
        } else if header_bytes > 0 {
            self.long_timestamps.remove(&id);
        } else if let Some(timestamp) = self.long_timestamps.get(&id)
            && rest.first_chunk()? != timestamp
        {
            let basic_header = &self.input[..self.input.len() - rest.len()];
            self.input = BytesMut::from(&[basic_header, timestamp, rest].concat()[..]);
        }
        Some(())
    }

    fn handle(&mut self, message: RtmpChunk) -> Result<Option<Event>, &'static str> {
        let mut payload = &message.payload[..];
        match message.message_type {
            MSG_SET_CHUNK_SIZE => match payload.try_get_u32() {
                Ok(size @ 1..) => self.decoder.set_chunk_size(size),
                _ => return Err("the chunk size is malformed"),
            },
            MSG_ABORT => self.decoder.abort(payload.try_get_u32().unwrap_or(0)),
            MSG_WINDOW_ACK_SIZE => self.window_bytes = payload.try_get_u32().ok(),
            MSG_COMMAND_AMF0 => return Ok(self.command(payload)),
            // After a zero, these too are AMF0, until a value asks for more.
            MSG_COMMAND_AMF3 => return Ok(payload.get(1..).and_then(|it| self.command(it))),
            kind @ (MSG_AUDIO | MSG_VIDEO) if self.is_accepted => {
                return Ok(Some(Event::Flv(flv::tag(kind, message.timestamp, payload))));
            }
            MSG_AGGREGATE if self.is_accepted => {
                let tags = unbundle(message.timestamp, payload)
                    .ok_or("an aggregate message is malformed")?;
                return Ok(Some(Event::Flv(tags)));
            }
            _ => {}
        }
        Ok(None)
    }

    /// Answers a command (RTMP 7.2). Those that publishing does not need are ignored.
    fn command(&mut self, mut payload: &[u8]) -> Option<Event> {
        let name = amf_string(&mut payload)?;
        let transaction = payload.strip_prefix(&[0]).and_then(|rest| rest.split_first_chunk());
        let (transaction, rest) = transaction.map(|(id, rest)| (f64::from_be_bytes(*id), rest))?;
        let result =
            |value| RtmpMessage::Command(Command::result(transaction, AmfValue::Null, value));
        match name {
            b"connect" => {
                let property = (0..rest.len()).find_map(|at| rest[at..].strip_prefix(b"\0\x03app"));
                let application = property.and_then(|mut value| amf_string(&mut value));
                self.application = String::from_utf8_lossy(application.unwrap_or_default()).into();
                self.send(0, RtmpMessage::WindowAckSize(WINDOW_BYTES));
                self.send(0, RtmpMessage::SetPeerBandwidth { size: WINDOW_BYTES, limit_type: 2 });
                self.send(
                    0,
                    RtmpMessage::Command(ConnectResponseBuilder::new().build(transaction)),
                );
            }
            b"releaseStream" | b"FCPublish" => self.send(0, result(AmfValue::Undefined)),
            b"createStream" => self.send(0, result(AmfValue::Number(STREAM_ID.into()))),
            b"publish" => {
                // A null stands between the transaction and the key.
                let key = amf_string(&mut rest.get(1..)?)?;
                return Some(Event::Publish(format!(
                    "{}/{}",
                    self.application,
                    String::from_utf8_lossy(key)
                )));
            }
            b"play" => {
                self.refuse("this address is for cameras: viewers open the call's link");
                return Some(Event::End);
            }
            b"FCUnpublish" | b"deleteStream" | b"closeStream" if self.is_accepted => {
                return Some(Event::End);
            }
            _ => {}
        }
        None
    }

    fn send(&mut self, stream_id: u32, message: RtmpMessage) {
        let csid = if matches!(message, RtmpMessage::Command(_)) { 3 } else { 2 };
        let (message_type, payload) = message.encode();
        let chunk = RtmpChunk { csid, timestamp: 0, message_type, stream_id, payload };
        self.encoder.encode(&chunk, &mut self.output);
    }
}

/// The chunk stream that a chunk's basic header names (RTMP 5.3.1.1), and what follows that.
fn chunk_stream(chunk: &[u8]) -> Option<([u8; 3], &[u8])> {
    match *chunk {
        [first, second, ref rest @ ..] if first & 63 == 0 => Some(([0, second, 0], rest)),
        [first, second, third, ref rest @ ..] if first & 63 == 1 => {
            Some(([1, second, third], rest))
        }
        [first, ref rest @ ..] if first & 63 > 1 => Some(([first & 63, 0, 0], rest)),
        _ => None,
    }
}

/// Takes an AMF0 string from the start of `bytes`.
fn amf_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    *bytes = bytes.strip_prefix(&[2])?;
    let len = bytes.try_get_u16().ok()?;
    bytes.split_off(..usize::from(len))
}

/// The tags in an aggregate message (RTMP 7.1.6), whose timestamp is that of the first.
fn unbundle(timestamp_ms: u32, mut payload: &[u8]) -> Option<Bytes> {
    let (mut tags, mut offset_ms) = (BytesMut::new(), None);
    while let Ok(kind) = payload.try_get_u8() {
        let (len, own_ms) =
            (payload.try_get_uint(3).ok()? as usize, payload.try_get_u32().ok()?.rotate_right(8));
        let offset_ms = *offset_ms.get_or_insert(timestamp_ms.wrapping_sub(own_ms));
        // The stream's ID comes before the body, and the tag's size after it.
        tags.put(flv::tag(kind, own_ms.wrapping_add(offset_ms), payload.get(3..3 + len)?));
        payload = payload.get(3 + len + 4..).unwrap_or_default();
    }
    Some(tags.freeze())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_handshake(bytes: &[u8]) -> Result<Option<Event>, &'static str> {
        let mut session = Session::default();
        session.receive(&[&[3; 1 + 2 * 1536], bytes].concat());
        session.poll()
    }

    #[test]
    fn a_stranger_can_neither_send_pictures_nor_make_the_server_keep_memory() {
        let video = |id, length: [u8; 3]| {
            [&[id, 0, 0, 0], &length[..], &[MSG_VIDEO, 1, 0, 0, 0, 7]].concat()
        };
        assert_eq!(after_handshake(&video(6, [0, 0, 1])), Ok(None));
        assert_eq!(
            after_handshake(&video(6, [255; 3])),
            Err("too much data before the stream key")
        );
        let many: Vec<_> = (2..40).flat_map(|id| video(id, [0, 0, 1])).collect();
        assert_eq!(after_handshake(&many), Err("too many chunk streams"));
    }

    /// The FLV that a camera's chunks give, if they come byte by byte.
    fn flv_of(chunks: &[u8]) -> Vec<u8> {
        let (mut session, mut flv) = (Session::default(), Vec::new());
        session.accept();
        for byte in [&[3; 1 + 2 * 1536], chunks].concat() {
            session.receive(&[byte]);
            while let Some(Event::Flv(tags)) = session.poll().unwrap() {
                flv.extend(tags);
            }
        }
        flv
    }

    #[test]
    fn a_camera_is_acknowledged_only_if_it_asks() {
        let picture = [&[6, 0, 0, 0, 0, 0, 100, MSG_VIDEO, 1, 0, 0, 0][..], &[9; 100]].concat();
        let window = [2, 0, 0, 0, 0, 0, 4, MSG_WINDOW_ACK_SIZE, 0, 0, 0, 0, 0, 1, 0, 0];
        for (request, is_answered) in [(&[][..], false), (&window, true)] {
            let mut session = Session::default();
            session.accept();
            session.receive(&[&[3; 1 + 2 * 1536], request].concat());
            assert_eq!(session.poll(), Ok(None));
            session.output().clear();
            session.receive(&picture.repeat(50_000));
            assert_eq!(!session.output().is_empty(), is_answered);
        }
    }

    #[test]
    fn an_aggregate_message_gives_its_tags_from_its_own_time_on() {
        let tags = |ms| {
            [flv::tag(MSG_VIDEO, ms, b"picture"), flv::tag(MSG_AUDIO, ms + 20, b"sound")].concat()
        };
        let header = [6, 0, 1, 0, 0, 0, tags(7).len() as u8, MSG_AGGREGATE, 1, 0, 0, 0];
        assert_eq!(flv_of(&[&header[..], &tags(7)].concat()), tags(256));
    }

    #[test]
    fn later_chunks_may_repeat_an_extended_timestamp_or_not() {
        for repeated in [&[1, 0, 0, 5][..], &[]] {
            let header = [6, 255, 255, 255, 0, 0, 200, MSG_VIDEO, 1, 0, 0, 0, 1, 0, 0, 5];
            let message = [&header[..], &[9; 128], &[0xc6], repeated, &[9; 72]].concat();
            assert_eq!(
                flv_of(&message.repeat(2)),
                flv::tag(MSG_VIDEO, 0x100_0005, &[9; 200]).repeat(2)
            );
        }
    }

    #[test]
    fn a_camera_may_begin_the_longest_message_on_two_chunk_streams_and_no_more() {
        let mut session = Session::default();
        session.accept();
        session.receive(&[3; 1 + 2 * 1536]);
        let outcomes = [4, 5, 6].map(|id| {
            session.receive(
                &[&[id, 0, 0, 0, 255, 255, 255, MSG_VIDEO, 1, 0, 0, 0], &[0; 128][..]].concat(),
            );
            session.poll()
        });
        assert_eq!(outcomes, [Ok(None), Ok(None), Err("too many long messages at once")]);
    }
}
