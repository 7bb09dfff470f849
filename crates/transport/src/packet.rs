//! UDP packets, as they pass between a socket and a host.

use std::net::{IpAddr, SocketAddr};

use quinn_udp::BATCH_SIZE;
use smallvec::SmallVec;

/// The largest UDP payload for cameras and viewers: 1,500 bytes with IPv6 headers, or with IPv4 over PPPoE. Connections
/// start at 1,200 bytes and probe this size at once, so that they know before media flows.
pub const MAX_PACKET_BYTES: u16 = 1452;

/// Something for each packet of one system call, which as a rule stays off the heap.
pub(crate) type Batch<T> = SmallVec<[T; 2 * BATCH_SIZE]>;

/// One UDP packet that arrived.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    /// Who sent it.
    pub from: SocketAddr,
    /// Which of this machine's addresses it was sent to, if that is known.
    pub local_ip: Option<IpAddr>,
    /// Its payload.
    pub bytes: &'a [u8],
}

/// UDP packets for one address, end to end. All but the last have the same size.
#[derive(Clone, Copy, Debug)]
pub struct Burst<'a> {
    /// Where they go.
    pub to: SocketAddr,
    /// Which of this machine's addresses they must leave from, if any.
    pub local_ip: Option<IpAddr>,
    /// Their payloads.
    pub bytes: &'a [u8],
    /// The size of each.
    pub packet_bytes: usize,
}

impl<'a> Burst<'a> {
    /// Each packet's payload.
    pub fn packets(&self) -> std::slice::Chunks<'a, u8> {
        self.bytes.chunks(self.packet_bytes)
    }
}

/// Where a host puts the packets that it sends. It may lose them, but must not wait.
pub type Sink<'a> = &'a mut dyn FnMut(Burst<'_>);
