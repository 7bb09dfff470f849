//! What a connection may send to addresses that have not shown that they receive.
//!
//! quinn keeps the limit of RFC 9000, section 8, for each path. But it starts afresh at every move,
//! and sends a whole packet on any credit. So here the connection has one account for all its paths.

use std::net::SocketAddr;

use crate::packet::MAX_PACKET_BYTES;

const PACKET_BYTES: usize = MAX_PACKET_BYTES as usize;
/// What each byte from the peer earns. It is under QUIC's three, whichever headers are counted.
const CREDIT_PER_BYTE: usize = 2;
/// The handshake has paid for this much, so that a peer's first move is challenged at once.
const FIRST_CREDIT: usize = PACKET_BYTES;
/// Enough to challenge a new path several times, on a link that loses much.
const MAX_CREDIT: usize = 8 * PACKET_BYTES;
/// More than quinn ever sends to an unproven path beyond its limit, probes of the MTU included.
const QUINN_EXCESS: i64 = 8 * PACKET_BYTES as i64;

pub(super) struct Unproven {
    credit: usize,
    /// Without the fast path: the last address known to be proven, and how far quinn has gone
    /// beyond its limit on the path since.
    proven: SocketAddr,
    excess: i64,
}

impl Unproven {
    /// The handshake proves the first address, and until then quinn's own limit holds.
    pub fn new(peer: SocketAddr) -> Self {
        Self { credit: FIRST_CREDIT, proven: peer, excess: 0 }
    }

    /// Counts a packet from the peer, at any address.
    pub fn on_received(&mut self, bytes: usize) {
        self.credit = MAX_CREDIT.min(self.credit + CREDIT_PER_BYTE * bytes);
        self.excess -= 3 * bytes as i64;
    }

    /// Notes that quinn has taken up another path.
    pub fn on_moved(&mut self) {
        self.excess = 0;
    }

    /// Counts what quinn would send to the peer's present address, and gives the last proven one.
    /// quinn does not say when a path is proven, but only then does it ignore its limit.
    pub fn infer_proven(&mut self, peer: SocketAddr, bytes: usize) -> SocketAddr {
        self.excess += bytes as i64;
        if self.excess > QUINN_EXCESS {
            self.proven = peer;
        }
        self.proven
    }

    /// Charges for packets to an unproven address, if there is credit for them.
    pub fn allows(&mut self, bytes: usize) -> bool {
        self.credit.checked_sub(bytes).map(|left| self.credit = left).is_some()
    }
}
