//! A connection that lets its thread's other connections have their turn.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// What is read in one turn. It may be hundreds of empty frames or records, which the libraries
/// above work through without a pause.
const TURN_BYTES: usize = 1024;

/// A stream that yields to the runtime after each [`TURN_BYTES`] that it has read.
pub struct Fair<S> {
    stream: S,
    left: usize,
    /// How much has been written since this was last reset.
    pub(super) written_bytes: Arc<AtomicUsize>,
}

impl<S> Fair<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, left: TURN_BYTES, written_bytes: Arc::default() }
    }

    fn count(&self, written: usize) -> usize {
        self.written_bytes.fetch_add(written, Ordering::Relaxed);
        written
    }

    pub fn get_ref(&self) -> &S {
        &self.stream
    }

    pub fn into_inner(self) -> S {
        self.stream
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Fair<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.left == 0 {
            self.left = TURN_BYTES;
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut part = ReadBuf::new(out.initialize_unfilled_to(self.left.min(out.remaining())));
        let polled = Pin::new(&mut self.stream).poll_read(cx, &mut part);
        let read = part.filled().len();
        out.advance(read);
        self.left = if polled.is_pending() { TURN_BYTES } else { self.left - read };
        polled
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Fair<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes).map_ok(|len| self.count(len))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, parts).map_ok(|len| self.count(len))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::Waker;

    use tokio::io::AsyncReadExt;

    use super::*;

    #[test]
    fn a_flood_is_read_a_little_at_a_time_and_nothing_is_lost() {
        let (flood, mut got): (Vec<_>, _) = ((0..100_000).map(|n| n as u8).collect(), Vec::new());
        let (mut stream, cx) = (Fair::new(&flood[..]), &mut Context::from_waker(Waker::noop()));
        let mut reading = pin!(stream.read_to_end(&mut got));
        let turns = (1..).find(|_| reading.as_mut().poll(cx).is_ready());
        assert_eq!(turns, Some(flood.len().div_ceil(TURN_BYTES)));
        assert_eq!(got, flood);
    }
}
