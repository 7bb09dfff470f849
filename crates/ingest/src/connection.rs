//! An admitted camera's bytes, on their way from its network task to its call's thread.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use panorelay_media::{Container, Input, Sequel, StreamLog};
use panorelay_proto::unit::TakeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

pub use crate::closer::Closer;
use crate::key::Admission;

/// Why a drain closes a connection.
pub const DRAINING: &str = "the server is shutting down";
/// Why one is closed that needs its [full width](Fit::Full).
pub const NO_ROOM: &str = "too few cores are free for its full width, so another ingest is tried";
/// Why one is closed whose call a guide or the owner has ended.
pub const ENDED: &str = "the call has been ended";
/// Why one is closed whose admission no longer holds.
pub const WITHDRAWN: &str = "the stream key has been withdrawn";
/// Why an ingest without the calls refuses a key. One of the API cannot be told from a wrong one.
pub const CANNOT_CHECK: &str =
    "the stream key cannot be checked until the ingest has reached the catalog or a relay";
/// Why one is closed, or refused after a move, whose call has gone on with another.
pub const REPLACED: &str = "a newer connection has taken over the call";
/// Why a share is closed whose stream is not to be recorded any further.
pub const DELETED: &str = "the recording has been deleted";
/// What is said of one that has ended without its camera's goodbye.
pub const BROKEN_OFF: &str = "the camera's connection broke off before the end of its stream, so its last pictures may be missing";
/// What may wait for the decoder: seconds of the fastest camera. Beyond it the camera is held up.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// What each piece counts for at least, so that tiny pieces cannot use up memory either.
const MIN_PIECE_BYTES: usize = 256;

/// Bytes, the room that they take, and how long after the connection began they arrived. That is not known
/// of those that had to wait for room.
type Piece = (Bytes, Option<OwnedSemaphorePermit>, Option<Duration>);

/// How far a stream may be narrowed to fit the free cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fit {
    /// Not at all, since another ingest may have more room.
    Full,
    /// As far as a new call is.
    Narrowed,
    /// As far as it takes, since its call is under way.
    Any,
}

/// The terms on which a stream comes to a tiler.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Offer {
    /// How far it may be narrowed.
    pub fit: Fit,
    /// When it lost its last tiler, if it has had one, in milliseconds since 1970. Its takes are numbered from
    /// then on, so that a connection which its camera has made since then outranks it.
    pub moved_ms: Option<u64>,
    /// How much later than that it goes live again, since it has been recorded without a tiler meanwhile.
    pub waited_ms: u64,
    /// Its last take, if a wrong clock has numbered that later still.
    pub misdated_take: Option<TakeId>,
    /// Whether it came while the ingest had no copy of the cluster's calls.
    pub is_unchecked: bool,
}

impl From<Fit> for Offer {
    fn from(fit: Fit) -> Self {
        Self { fit, moved_ms: None, waited_ms: 0, misdated_take: None, is_unchecked: false }
    }
}

/// The network task's end. Dropping it ends the stream.
pub struct Writer {
    pieces: mpsc::UnboundedSender<Piece>,
    began: Instant,
    room: Arc<Semaphore>,
    pub closer: Closer,
    _alive: Arc<()>,
}

/// The call's end.
pub struct Connection<T = Content> {
    /// What admitted it.
    pub admission: Admission,
    /// How far it may be narrowed.
    pub fit: Fit,
    /// What the camera sends.
    pub content: T,
    /// Cuts the camera off.
    pub closer: Closer,
    /// Whether the one before it was never played. A take of that may then come between.
    pub follows_gap: bool,
    /// Whether it came while the ingest had no copy of the cluster's calls.
    pub is_unchecked: bool,
}

/// What a camera sends.
pub enum Content {
    /// Its bytes, and what they are wrapped in.
    Unread(Container, Reader),
    /// A stream that is being read as it arrives.
    Read(Box<Sequel>),
    /// One that a standby is decoding, and the camera's frame rate.
    Decoded(Box<Input>, f64),
}

/// Blocks its thread until the camera sends more.
pub struct Reader {
    pieces: mpsc::UnboundedReceiver<Piece>,
    piece: Bytes,
    arrived: Arc<Mutex<Option<Duration>>>,
}

/// The two ends of a queue of bytes.
pub fn pipe() -> (Writer, Reader) {
    let (sender, pieces) = mpsc::unbounded_channel();
    let alive = Arc::new(());
    let writer = Writer {
        pieces: sender,
        began: Instant::now(),
        room: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
        closer: Closer::new(Arc::downgrade(&alive)),
        _alive: alive,
    };
    (writer, Reader { pieces, piece: Bytes::new(), arrived: Arc::default() })
}

impl<T> Connection<T> {
    pub fn new(admission: Admission, offer: Offer, content: T, closer: Closer) -> Self {
        let Offer { fit, moved_ms, waited_ms, misdated_take, is_unchecked } = offer;
        closer.set_moved_ms(moved_ms);
        closer.set_waited_ms(waited_ms);
        closer.note_misdated_take(misdated_take);
        Self { admission, fit, content, closer, follows_gap: false, is_unchecked }
    }

    /// The room that all which the camera has sent would take.
    pub fn sent_bytes(&self) -> usize {
        self.closer.written_bytes()
    }

    /// Whether it has brought nothing.
    pub fn is_empty(&self) -> bool {
        self.sent_bytes() == 0
    }
}

impl Connection {
    /// The log in the spool that has all which it brings, if there is one.
    pub fn log(&self) -> Option<&Arc<StreamLog>> {
        match &self.content {
            Content::Unread(..) => None,
            Content::Read(stream) => stream.account().recorded_log(),
            Content::Decoded(input, _) => input.account().recorded_log(),
        }
    }

    /// Its stream, or else the decoder that has it and the camera's frame rate.
    pub fn read(self) -> Result<Sequel, (Box<Input>, f64)> {
        match self.content {
            Content::Unread(container, reader) => {
                let arrivals = reader.arrivals();
                Ok(Sequel::of_stream(container, reader, arrivals, None))
            }
            Content::Read(stream) => Ok(*stream),
            Content::Decoded(input, camera_fps) => Err((input, camera_fps)),
        }
    }

    /// All its bytes.
    #[cfg(test)]
    pub fn read_to_end(self) -> Vec<u8> {
        let Content::Unread(_, mut reader) = self.content else { panic!("it is being read") };
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| bytes).unwrap()
    }
}

impl Writer {
    /// Queues bytes, waiting for room unless the connection is closed. What has arrived is never
    /// dropped, so the writer must then stop soon.
    pub async fn write(&self, bytes: Bytes) {
        let size = bytes.len().clamp(MIN_PIECE_BYTES, MAX_QUEUED_BYTES) as u32;
        self.closer.note_written(size as usize);
        let is_held_up = self.room.available_permits() < MAX_QUEUED_BYTES / 16;
        let arrived = (!is_held_up).then(|| self.began.elapsed());
        let permit = tokio::select! {
            permit = self.room.clone().acquire_many_owned(size) => permit.ok(),
            _ = self.closed() => None,
        };
        // If the decoder has gone, the call is about to close the connection.
        let _ = self.pieces.send((bytes, permit, arrived));
    }

    /// Whether a drain has closed the connection. The call then plays whatever is still written.
    pub fn is_drained(&self) -> bool {
        self.closer.reason().as_deref() == Some(DRAINING)
    }

    /// Waits until the call closes the connection, and returns why.
    pub async fn closed(&self) -> String {
        self.closer.closed().await
    }
}

impl Reader {
    /// Tells when the bytes that were last read had arrived, unless the camera was being held up.
    pub fn arrivals(&self) -> impl Fn() -> Option<Duration> + use<> {
        let arrived = self.arrived.clone();
        move || *arrived.lock()
    }
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.piece.is_empty() {
            match self.pieces.blocking_recv() {
                Some((piece, _permit, arrived)) => {
                    (self.piece, *self.arrived.lock()) = (piece, arrived)
                }
                None => return Ok(0),
            }
        }
        let len = buffer.len().min(self.piece.len());
        self.piece.copy_to_slice(&mut buffer[..len]);
        Ok(len)
    }
}
