//! An admitted camera's bytes, on their way from its network task to its call's thread.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use panorelay_media::{Container, Provenance, Sequel, StreamLog};
use panorelay_proto::unit::TakeId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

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
/// What may wait for the decoder: seconds of the fastest camera. Beyond it the camera is held up.
pub const MAX_QUEUED_BYTES: usize = 64 << 20;
/// What each piece counts for at least, so that tiny pieces cannot use up memory either.
const MIN_PIECE_BYTES: usize = 256;

/// Bytes, the room that they take, and how long after the connection began they arrived. That is not known
/// of those that had to wait for room.
type Piece = (Bytes, Option<OwnedSemaphorePermit>, Option<Duration>);

/// How far a stream may be narrowed to fit the free cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
pub enum Fit {
    /// Not at all, since another ingest may have more room.
    Full,
    /// As far as a new call is.
    Narrowed,
    /// As far as it takes, since its call is under way.
    Any,
}

/// The terms on which a stream comes to a tiler.
#[derive(Clone, Copy)]
pub struct Offer {
    /// How far it may be narrowed.
    pub fit: Fit,
    /// When it lost its last tiler, if it has had one, in milliseconds since 1970. Its takes are numbered from
    /// then on, so that a connection which its camera has made since then outranks it.
    pub moved_ms: Option<u64>,
    /// Its last take, if a wrong clock has numbered that later still.
    pub misdated_take: Option<TakeId>,
    /// Where in its camera's stream it begins. None if it cannot move.
    pub provenance: Option<Provenance>,
}

impl From<Fit> for Offer {
    fn from(fit: Fit) -> Self {
        Self { fit, moved_ms: None, misdated_take: None, provenance: None }
    }
}

/// The network task's end. Dropping it ends the stream.
pub struct Writer {
    pieces: mpsc::UnboundedSender<Piece>,
    began: Instant,
    room: Arc<Semaphore>,
    sent_bytes: Arc<AtomicUsize>,
    pub closer: Closer,
    reader_alive: watch::Sender<()>,
    _alive: Arc<()>,
}

/// The call's end.
pub struct Connection {
    /// What admitted it.
    pub admission: Admission,
    /// How far it may be narrowed.
    pub fit: Fit,
    /// What the camera sends.
    pub content: Content,
    /// Cuts the camera off.
    pub closer: Closer,
    /// Whether the one before it was never played. A take of that may then come between.
    pub follows_gap: bool,
    /// Whether it came while the ingest had no copy of the cluster's calls.
    pub is_unchecked: bool,
    arrived: Arc<Mutex<Option<Duration>>>,
    sent_bytes: Arc<AtomicUsize>,
}

/// What a camera sends.
pub enum Content {
    /// Its bytes, what they are wrapped in, and where in its stream they begin.
    Unread(Container, Reader, Option<Provenance>),
    /// A stream that is being read as it arrives.
    Read(Box<Sequel>),
}

/// Blocks its thread until the camera sends more.
pub struct Reader {
    pieces: mpsc::UnboundedReceiver<Piece>,
    piece: Bytes,
    _alive: watch::Receiver<()>,
    arrived: Arc<Mutex<Option<Duration>>>,
}

/// The two ends of a queue of bytes.
pub fn pipe() -> (Writer, Reader) {
    let ((sender, pieces), (reader_alive, _alive)) =
        (mpsc::unbounded_channel(), watch::channel(()));
    let alive = Arc::new(());
    let writer = Writer {
        pieces: sender,
        reader_alive,
        began: Instant::now(),
        room: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
        sent_bytes: Arc::default(),
        closer: Closer::new(Arc::downgrade(&alive)),
        _alive: alive,
    };
    (writer, Reader { pieces, piece: Bytes::new(), _alive, arrived: Arc::default() })
}

/// The two ends of a new connection.
pub fn pair(container: Container, admission: Admission, offer: Offer) -> (Writer, Connection) {
    let ((writer, reader), Offer { fit, moved_ms, misdated_take, provenance }) = (pipe(), offer);
    writer.closer.set_moved_ms(moved_ms);
    writer.closer.note_misdated_take(misdated_take);
    let (closer, sent_bytes) = (writer.closer.clone(), writer.sent_bytes.clone());
    let (arrived, content) =
        (reader.arrived.clone(), Content::Unread(container, reader, provenance));
    (
        writer,
        Connection {
            admission,
            fit,
            content,
            closer,
            follows_gap: false,
            is_unchecked: false,
            arrived,
            sent_bytes,
        },
    )
}

impl Connection {
    /// Has all that it brings logged from now on, however long it waits for its call.
    pub fn with_log(self, log: Arc<StreamLog>) -> Self {
        let arrivals = self.arrivals();
        Self { content: Content::Read(self.content.read(arrivals, Some(log)).into()), ..self }
    }

    /// Whether all that it brings is logged.
    pub fn is_logged(&self) -> bool {
        matches!(self.content, Content::Read(_))
    }

    /// Its stream.
    pub fn read(self) -> Sequel {
        let arrivals = self.arrivals();
        self.content.read(arrivals, None)
    }

    /// The room that all which the camera has sent would take.
    pub fn sent_bytes(&self) -> usize {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Tells when the bytes that were last read had arrived, unless the camera was being held up.
    pub fn arrivals(&self) -> impl Fn() -> Option<Duration> + use<> {
        let arrived = self.arrived.clone();
        move || *arrived.lock()
    }

    /// All its bytes.
    #[cfg(test)]
    pub fn read_to_end(self) -> Vec<u8> {
        let Content::Unread(_, mut reader, _) = self.content else { panic!("it is being read") };
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| bytes).unwrap()
    }
}

impl Content {
    fn read(
        self,
        arrivals: impl Fn() -> Option<Duration> + Send + 'static,
        log: Option<Arc<StreamLog>>,
    ) -> Sequel {
        match self {
            Self::Unread(container, reader, provenance) => {
                Sequel::of_stream(container, reader, arrivals, log, provenance)
            }
            Self::Read(stream) => *stream,
        }
    }
}

impl Writer {
    /// Queues bytes, waiting for room unless the connection is closed. What has arrived is never
    /// dropped, so the writer must then stop soon.
    pub async fn write(&self, bytes: Bytes) {
        let size = bytes.len().clamp(MIN_PIECE_BYTES, MAX_QUEUED_BYTES) as u32;
        self.sent_bytes.fetch_add(size as usize, Ordering::Relaxed);
        self.closer.note_written(bytes.len(), self.began.elapsed());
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

    /// Ends the stream, waits until its reader has gone, and returns why it was closed.
    pub async fn finish(self) -> String {
        let Self { pieces, closer, reader_alive, .. } = self;
        drop(pieces);
        reader_alive.closed().await;
        closer.closed().await
    }
}

impl Reader {
    /// The next bytes, for a task that must not block. None at the end.
    pub async fn next(&mut self) -> Option<Bytes> {
        self.pieces.recv().await.map(|(bytes, ..)| bytes)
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
