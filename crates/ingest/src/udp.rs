//! The UDP socket that SRT and WHIP share. It answers each caller from the address that was dialled, since on a machine
//! that has several, a caller ignores an answer from any other.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use bytes::Bytes;
use panorelay_node::socket::{self, RecvBuffer, proxy_header};
use panorelay_node::transport::Burst;
use tokio::io::Interest;

pub struct Socket {
    socket: socket::Socket,
    /// The same socket, by which the runtime waits for packets.
    readiness: tokio::net::UdpSocket,
}

/// The two ends of a caller's packets.
#[derive(Clone, Copy)]
pub struct Path {
    pub peer: SocketAddr,
    local_ip: Option<IpAddr>,
}

/// The packets that one system call has read.
#[derive(Default)]
pub struct Inbox {
    buffer: RecvBuffer,
    packets: VecDeque<(Bytes, Path)>,
}

/// Makes a bound socket fit for the listener.
pub fn prepare(udp: UdpSocket) -> io::Result<Socket> {
    udp.set_nonblocking(true)?;
    let readiness = udp.try_clone()?.try_into()?;
    Ok(Socket { socket: socket::Socket::new(udp)?, readiness })
}

impl Socket {
    /// The next packet. None is lost if the future is dropped.
    pub async fn receive(&self, inbox: &mut Inbox) -> (Bytes, Path) {
        loop {
            // A flood must leave time for the tasks that take the packets.
            tokio::task::consume_budget().await;
            if let Some(next) = inbox.packets.pop_front() {
                return next;
            }
            self.readiness.async_io(Interest::READABLE, || self.read(inbox)).await.ok();
        }
    }

    fn read(&self, inbox: &mut Inbox) -> io::Result<()> {
        let mut has_read = false;
        let may_have_more = self.socket.receive(&mut inbox.buffer, |batch| {
            has_read = !batch.is_empty();
            for (packet, _) in batch {
                if !proxy_header::is_refused(packet.bytes, "SRT", packet.from) {
                    let path = Path { peer: packet.from, local_ip: packet.local_ip };
                    inbox.packets.push_back((Bytes::copy_from_slice(packet.bytes), path));
                }
            }
        });
        if has_read || may_have_more { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    /// Sends a packet. One that the kernel will not take is lost.
    pub fn send(&self, bytes: &[u8], Path { peer, local_ip }: Path) {
        self.socket.send(Burst { to: peer, local_ip, bytes, packet_bytes: bytes.len() });
    }
}
