//! Finds out whether a relay that etcd has lost still runs.
//!
//! A QUIC server answers a packet of a reserved version with Version Negotiation (RFC 9000, section 6).
//! That takes no connection, and no call. An answer only keeps the relay's record from being forgotten.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::time::timeout;

/// A long header of version 0x0a0a0a0a, with two connection ids of eight bytes.
const HEADER: &[u8] = b"\xc0\x0a\x0a\x0a\x0a\x08pingping\x08pongpong";
/// A server may ignore a shorter packet.
const PACKET_BYTES: usize = 1200;
const TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn answers(address: SocketAddr) -> bool {
    matches!(timeout(TIMEOUT, exchange(address)).await, Ok(Ok(_)))
}

async fn exchange(address: SocketAddr) -> io::Result<usize> {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let (socket, mut packet) = (UdpSocket::bind((any, 0)).await?, [0; PACKET_BYTES]);
    packet[..HEADER.len()].copy_from_slice(HEADER);
    socket.connect(address).await?;
    socket.send(&packet).await?;
    socket.recv(&mut packet).await
}
