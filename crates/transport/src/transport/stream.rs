//! A connection's one stream of messages.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use panorelay_proto::units::Time;
use panorelay_proto::wire::{MAX_MESSAGE_BYTES, Malformed, Message};
use quinn_proto::{ReadError, Side, StreamId};

use super::pace::{self, Budgets, Pace};
use super::standing::Standing;

/// Messages are joined into chunks of about this size. quinn walks all unacknowledged chunks for each
/// packet that it fills, so they must be few.
const CHUNK_BYTES: usize = 128 << 10;

/// What a peer is allowed on its stream.
#[derive(Clone, Copy, Default)]
pub(super) struct StreamLimits {
    /// The flow control window, in each direction.
    pub window_bytes: u32,
    /// A peer that leaves more than this unread is dropped.
    pub unsent_bytes: usize,
    // Saves copies of a growing buffer, which were not measured alone. Off because each of
    // thousands of viewers would hold a buffer. Turn it on for streams that carry recordings. See
    // journal/archive.md.
    /// Whether the receive buffer is kept while it is empty. Growing it anew copies all that it holds.
    pub keeps_buffer: bool,
    // Keeps other sites' pages from a relay on loopback, which has no figure. Off because with keys
    // any site may embed a call. A relay without keys turns it on. See journal/access.md.
    /// Whether a browser is refused unless its page is from this machine.
    pub local_pages_only: bool,
}

/// Buffers on both sides of QUIC's, which hold no memory while they are empty.
#[derive(Default)]
pub(super) struct Stream {
    /// None until the client has opened it.
    pub id: Option<StreamId>,
    /// What has come of the next messages.
    pub unread: BytesMut,
    /// Whether the peer has ended its side.
    pub ended: bool,
    /// Whether a message was ever queued.
    pub used: bool,
    /// What quinn has yet to take, and its size. The last chunk is still `open`.
    unsent: VecDeque<Bytes>,
    open: Vec<u8>,
    unsent_bytes: usize,
    has_new_messages: bool,
    /// Whether pieces share `unread`, which is then replaced a chunk at a time.
    has_had_piece: bool,
    pub limits: StreamLimits,
    peer: Standing,
    /// Whether the receive window is still a stranger's.
    has_narrow_window: bool,
    pace: Option<Box<Pace>>,
    /// Whether the pace has kept a message waiting since `unread` last ran out. Until it does again,
    /// nothing is taken from QUIC.
    pub is_held: bool,
    /// Whether the machine wants no messages for now.
    pub is_paused: bool,
    /// When the message that is waiting may be read.
    pub resumes: Option<Time>,
}

impl Stream {
    pub fn new(limits: StreamLimits, side: Side) -> Self {
        let peer = if side.is_server() { Standing::Stranger } else { Standing::Trusted };
        Self { limits, peer, has_narrow_window: side.is_server(), ..Self::default() }
    }

    pub fn queue(&mut self, message: &Message) -> Result<(), Malformed> {
        let before = self.open.len();
        if matches!(message, Message::Piece(_)) && before > 0 && self.limits.keeps_buffer {
            self.open.reserve(CHUNK_BYTES.saturating_sub(before));
        }
        message.encode(&mut self.open);
        let unsent_bytes = self.unsent_bytes + self.open.len() - before;
        if unsent_bytes > self.limits.unsent_bytes {
            self.open.truncate(before);
            return Err(Malformed("reading: messages are piling up"));
        }
        if self.open.len() >= CHUNK_BYTES * 7 / 8 {
            self.close_chunk();
        }
        (self.unsent_bytes, self.used, self.has_new_messages) = (unsent_bytes, true, true);
        Ok(())
    }

    fn close_chunk(&mut self) {
        if !self.open.is_empty() {
            // The limit on what is unsent must bound the memory too.
            self.open.shrink_to(2 * self.open.len());
            self.unsent.push_back(std::mem::take(&mut self.open).into());
        }
    }

    /// Whether messages have been queued since the last [`Self::write`].
    pub fn has_new_messages(&self) -> bool {
        self.has_new_messages
    }

    /// Hands QUIC as much as it takes, and with `last` ends the stream once that is everything.
    pub fn write(&mut self, quic: &mut quinn_proto::Connection, last: bool) {
        let Some(id) = self.id else { return };
        self.has_new_messages = false;
        self.close_chunk();
        // quinn says when there is room again only after it has refused a write outright.
        while !self.unsent.is_empty()
            && let Ok(written) = quic.send_stream(id).write_chunks(self.unsent.as_mut_slices().0)
        {
            self.unsent.drain(..written.chunks);
            self.unsent_bytes -= written.bytes;
        }
        if self.unsent.is_empty() {
            self.unsent = VecDeque::new();
        }
        if last && self.unsent.is_empty() {
            // It fails only if the stream has ended already.
            quic.send_stream(id).finish().ok();
        }
    }

    /// The bytes that QUIC has yet to take.
    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Whether the peer has dialled, and has yet to send a message.
    pub fn is_from_stranger(&self) -> bool {
        self.peer == Standing::Stranger
    }

    /// Takes what QUIC has received.
    pub fn read(&mut self, quic: &mut quinn_proto::Connection) {
        self.is_held |= self.is_paused;
        if let Some(id) = self.id.filter(|_| !self.is_held) {
            self.ended |= read(quic, id, |bytes| {
                let lacks_room = self.unread.capacity() - self.unread.len() < bytes.len();
                if self.has_had_piece && lacks_room {
                    self.unread.reserve(CHUNK_BYTES);
                }
                self.unread.extend_from_slice(bytes)
            });
        }
    }

    /// The next message. It is asked for only while the machine keeps the connection open.
    pub fn next(
        &mut self,
        now: Time,
        quic: &mut quinn_proto::Connection,
        budgets: &mut Budgets,
    ) -> Result<Option<Message>, Malformed> {
        if self.is_paused {
            self.is_held = true;
            return Ok(None);
        }
        if self.has_narrow_window && !self.peer.is_short() {
            let most = if self.pace.is_some() { pace::WINDOW_BYTES } else { u32::MAX };
            quic.set_receive_window(self.limits.window_bytes.min(most).into());
            self.has_narrow_window = false;
        }
        if let (Some(pace), Some(&len)) = (&mut self.pace, self.unread.first_chunk()) {
            let len = u32::from_be_bytes(len).min(MAX_MESSAGE_BYTES as u32);
            self.resumes = Some(pace.turn(now, len, budgets)).filter(|&turn| turn > now);
            if self.resumes.is_some() {
                self.is_held = true;
                return Ok(None);
            }
        }
        if self.limits.keeps_buffer
            && self.peer == Standing::Trusted
            && self.pace.is_none()
            && let Some(piece) = Message::split_piece(&mut self.unread)?
        {
            self.has_had_piece = true;
            return Ok(Some(piece));
        }
        let is_first = self.is_from_stranger();
        let Some((message, len)) = self.peer.decode(&self.unread)? else {
            if !std::mem::take(&mut self.is_held) {
                return Ok(None);
            }
            self.read(quic);
            return self.next(now, quic, budgets);
        };
        match &mut self.pace {
            Some(pace) => pace.on_read(&message),
            None if is_first => self.pace = Pace::after(&message).map(Box::new),
            None => {}
        }
        self.unread.advance(len);
        if self.unread.is_empty() && !self.limits.keeps_buffer {
            self.unread = BytesMut::new();
        }
        Ok(Some(message))
    }
}

/// Passes on all that a stream has ready, and says whether it has ended.
pub(super) fn read(
    quic: &mut quinn_proto::Connection,
    id: StreamId,
    mut take: impl FnMut(&[u8]),
) -> bool {
    let mut stream = quic.recv_stream(id);
    let Ok(mut chunks) = stream.read(true) else { return true };
    loop {
        match chunks.next(usize::MAX) {
            Ok(Some(chunk)) => take(&chunk.bytes),
            Err(ReadError::Blocked) => return false,
            Ok(None) | Err(ReadError::Reset(_)) => return true,
        }
    }
}
