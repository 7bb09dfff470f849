//! A TCP socket with or without TLS, which makes a system call only when it is told to.

use std::cell::Cell;
use std::io::{self, IoSlice, Read, Write};

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use rustls::ServerConnection;

/// The most that one system call reads.
pub const READ_BYTES: usize = 2048;

thread_local! {
    /// An empty buffer that a thread's sockets take turns with, so that it stays in the processor's cache.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Reading gives what has been fetched, and what is written waits to be sent.
pub struct Pipe {
    pub(super) tcp: TcpStream,
    pub(super) tls: Option<Box<ServerConnection>>,
    unread: BytesMut,
    unsent: Vec<u8>,
}

impl Pipe {
    /// One for a socket that does not block, of which some plain text has been read already.
    pub fn new(tcp: std::net::TcpStream, tls: Option<ServerConnection>, unread: &[u8]) -> Self {
        let mut tls = tls.map(Box::new);
        tls.iter_mut().for_each(|tls| tls.set_buffer_limit(None));
        Self { tcp: TcpStream::from_std(tcp), tls, unread: unread.into(), unsent: Vec::new() }
    }

    /// Reads from the socket once, and returns how much. It fails at the stream's end.
    pub(super) fn fetch(&mut self) -> io::Result<usize> {
        let mut buffer = [0; READ_BYTES];
        let len = match self.tcp.read(&mut buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            read => or_none_yet(read)?,
        };
        let Some(tls) = &mut self.tls else {
            self.unread.extend_from_slice(&buffer[..len]);
            return Ok(len);
        };
        let mut sealed = &buffer[..len];
        while !sealed.is_empty() && tls.read_tls(&mut sealed)? > 0 {
            let state = tls.process_new_packets().map_err(io::Error::other)?;
            let start = self.unread.len();
            self.unread.resize(start + state.plaintext_bytes_to_read(), 0);
            tls.reader().read_exact(&mut self.unread[start..])?;
        }
        Ok(len)
    }

    /// Writes to the socket once, and returns how much.
    pub(super) fn send(&mut self) -> io::Result<usize> {
        if self.unsent.is_empty() {
            return Ok(0);
        }
        let len = or_none_yet(self.tcp.write(&self.unsent))?;
        self.unsent.drain(..len);
        if self.unsent.is_empty() {
            SPARE.set(std::mem::take(&mut self.unsent));
        }
        Ok(len)
    }

    pub(super) fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }
}

fn or_none_yet(moved: io::Result<usize>) -> io::Result<usize> {
    moved
        .or_else(|error| if error.kind() == io::ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}

impl Read for Pipe {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        (&mut self.unread).reader().read(buffer)
    }
}

/// Each write is a record of its own, since a record cannot be read until all of it has come.
impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    /// It takes all that it is given, since neither buffer has a limit.
    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        if self.unsent.capacity() == 0 {
            self.unsent = SPARE.take();
        }
        let Some(tls) = &mut self.tls else { return self.unsent.write_vectored(parts) };
        let len = tls.writer().write_vectored(parts)?;
        while tls.wants_write() {
            tls.write_tls(&mut self.unsent)?;
        }
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
