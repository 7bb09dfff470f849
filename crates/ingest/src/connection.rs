//! An admitted camera's bytes, on their way from its network task to its call's thread.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use panorelay_media::Container;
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
    closer: Closer,
}

/// The call's end.
pub struct Connection {
    /// What the bytes are wrapped in.
    pub container: Container,
    /// What admitted it.
    pub admission: Admission,
    /// The bytes.
    pub reader: Reader,
    /// Cuts the camera off.
    pub closer: Closer,
    /// Tells how much is waiting.
    pub gauge: Gauge,
}

/// Watches the queue of one connection.
#[derive(Clone)]
pub struct Gauge(Arc<Semaphore>);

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
    let reader = Reader { pieces, piece: Bytes::new(), arrived: Arc::default() };
    let gauge = Gauge(room.clone());
    (
        Writer { pieces: sender, began: Instant::now(), room, closer: closer.clone() },
        Connection { container, admission, reader, closer, gauge },
    )
}

impl Writer {
    /// Queues bytes, waiting for room unless the connection is closed. What has arrived is never
    /// dropped, so the writer must then stop soon.
    pub async fn write(&self, bytes: Bytes) {
        let size = bytes.len().clamp(MIN_PIECE_BYTES, MAX_QUEUED_BYTES) as u32;
        let arrived = (!Gauge(self.room.clone()).is_full()).then(|| self.began.elapsed());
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

impl Gauge {
    /// The room that is taken by what waits.
    pub fn bytes(&self) -> usize {
        MAX_QUEUED_BYTES - self.0.available_permits()
    }

    /// Whether the camera is being held up, or nearly.
    pub fn is_full(&self) -> bool {
        self.0.available_permits() < MAX_QUEUED_BYTES / 16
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
