//! An admitted camera's bytes, on their way from its network task to its call's thread.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use panorelay_media::{Container, Sequel, StreamLog};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::key::Admission;

/// Why a drain closes a connection.
pub const DRAINING: &str = "the server is shutting down";
/// What may wait for the decoder: seconds of the fastest camera. Beyond it the camera is held up.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// What each piece counts for at least, so that tiny pieces cannot use up memory either.
const MIN_PIECE_BYTES: usize = 256;

/// Bytes, the room that they take, and how long after the connection began they arrived. That is not known
/// of those that had to wait for room.
type Piece = (Bytes, Option<OwnedSemaphorePermit>, Option<Duration>);

/// The network task's end. Dropping it ends the stream.
pub struct Writer {
    pieces: mpsc::UnboundedSender<Piece>,
    began: Instant,
    room: Arc<Semaphore>,
    sent_bytes: Arc<AtomicUsize>,
    closer: Closer,
}

/// The call's end.
pub struct Connection {
    /// What admitted it.
    pub admission: Admission,
    /// What the camera sends.
    pub content: Content,
    /// Cuts the camera off.
    pub closer: Closer,
    arrived: Arc<Mutex<Option<Duration>>>,
    sent_bytes: Arc<AtomicUsize>,
}

/// What a camera sends.
pub enum Content {
    /// Its bytes, and what they are wrapped in.
    Unread(Container, Reader),
    /// A stream that is being read as it arrives.
    Read(Box<Sequel>),
}

/// Blocks its thread until the camera sends more.
pub struct Reader {
    pieces: mpsc::UnboundedReceiver<Piece>,
    piece: Bytes,
    arrived: Arc<Mutex<Option<Duration>>>,
}

/// Cuts one connection off. Clones cut the same one.
#[derive(Clone)]
pub struct Closer(watch::Sender<Option<String>>);

/// The two ends of a new connection.
pub fn pair(container: Container, admission: Admission) -> (Writer, Connection) {
    let ((sender, pieces), closer) = (mpsc::unbounded_channel(), Closer(watch::Sender::new(None)));
    let room = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
    let (arrived, sent_bytes) = (Arc::<Mutex<_>>::default(), Arc::<AtomicUsize>::default());
    let reader = Reader { pieces, piece: Bytes::new(), arrived: arrived.clone() };
    let (content, began) = (Content::Unread(container, reader), Instant::now());
    (
        Writer {
            pieces: sender,
            began,
            room,
            sent_bytes: sent_bytes.clone(),
            closer: closer.clone(),
        },
        Connection { admission, content, closer, arrived, sent_bytes },
    )
}

impl Connection {
    /// Has all that it brings logged from now on, however long it waits for its call.
    pub fn with_log(self, log: Arc<StreamLog>) -> Self {
        let arrivals = self.arrivals();
        Self { content: Content::Read(self.content.read(arrivals, Some(log)).into()), ..self }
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
        let Content::Unread(_, mut reader) = self.content else { panic!("it is being read") };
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
            Self::Unread(container, reader) => Sequel::of_stream(container, reader, arrivals, log),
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
        self.closer.0.borrow().as_deref() == Some(DRAINING)
    }

    /// Waits until the call closes the connection, and returns why.
    pub async fn closed(&self) -> String {
        let mut reasons = self.closer.0.subscribe();
        let reason = reasons.wait_for(Option::is_some).await.expect("this end has a sender");
        reason.clone().unwrap_or_default()
    }
}

impl Closer {
    /// Closes the connection. The first reason given is the one that the camera is told.
    pub fn close(&self, reason: &str) {
        self.0.send_modify(|first| *first = first.take().or_else(|| Some(reason.into())));
    }

    /// Whether `close` has been called.
    pub fn is_closed(&self) -> bool {
        self.0.borrow().is_some()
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
