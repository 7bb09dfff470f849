//! Tells the operator of a load balancer that sends HAProxy's PROXY protocol, which no listener takes.
//!
//! Its header comes before a client's own bytes, so the client would otherwise fail without a trace.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicI64, Ordering};

use panorelay_proto::units::TimeDelta;
use tokio::net::TcpStream;

use crate::clock;

/// How the header of each version begins.
const STARTS: [&[u8]; 2] = [b"PROXY ", b"\r\n\r\n\0\r"];
/// How many of a client's first bytes tell.
const TELLING_BYTES: usize = 6;
/// Anyone can send such a header, and must not be able to fill the log.
const WARN_EVERY: TimeDelta = TimeDelta::ms(10_000);

/// Whether a client's `first` bytes are such a header. If so, a warning names the `listener`.
pub fn is_refused(first: &[u8], listener: &str, peer: SocketAddr) -> bool {
    static NEXT_WARNING: AtomicI64 = AtomicI64::new(i64::MIN);
    if !STARTS.iter().any(|start| first.starts_with(start)) {
        return false;
    }
    let now = clock::now();
    let postpone = |next| (next <= now.0).then_some((now + WARN_EVERY).0);
    if NEXT_WARNING.fetch_update(Ordering::Relaxed, Ordering::Relaxed, postpone).is_ok() {
        tracing::warn!(
            %peer,
            "refused a client of {listener} that began with a PROXY header: turn the PROXY protocol off at the load balancer"
        );
    }
    true
}

/// Waits for a client's first byte, and leaves it unread. It fails if the client [`is_refused`].
pub async fn first_byte(stream: &TcpStream, listener: &str) -> io::Result<u8> {
    // A balancer sends its header in one piece.
    let mut first = [0; TELLING_BYTES];
    let count = stream.peek(&mut first).await?;
    match is_refused(&first[..count], listener, stream.peer_addr()?) {
        true => Err(io::Error::other("it began with a PROXY header")),
        false => Ok(first[0]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_versions_are_told_from_the_first_bytes_of_real_clients() {
        let is_refused = |first: &[u8]| is_refused(first, "a test", ([127, 0, 0, 1], 1).into());
        assert!(is_refused(b"PROXY TCP4 198.51.100.7") && is_refused(b"\r\n\r\n\0\r\nQUIT\n"));
        assert!(!is_refused(b"POST /") && !is_refused(b"\x03\0\0\0\0\0") && !is_refused(b"P"));
    }
}
