//! Small bursts to several peers, which leave in one system call.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::atomic::Ordering;

use super::{Socket, is_isolated};
use crate::packet::{Burst, MAX_PACKET_BYTES};

/// Bursts leave once they add up to this, while they are in the processor's nearest cache. One of over a
/// quarter of it leaves by itself, since its copy would cost more than a system call.
const QUEUE_BYTES: usize = 32 << 10;

/// Bursts that wait for [`Self::flush`].
#[derive(Default)]
pub(crate) struct SendQueue {
    bytes: Vec<u8>,
    bursts: Vec<(SocketAddr, Range<usize>)>,
    /// What all bursts of one system call must have in common.
    local_ip: Option<IpAddr>,
    packet_bytes: usize,
}

impl SendQueue {
    /// Sends a burst after those that wait, by the next flush at the latest.
    pub fn push(&mut self, socket: &Socket, burst: Burst<'_>) {
        let len = burst.bytes.len();
        let may_wait = len <= QUEUE_BYTES / 4
            && burst.packet_bytes <= MAX_PACKET_BYTES.into()
            && socket.segments.load(Ordering::Relaxed) > 1
            && socket.gate.is_none()
            && !is_isolated();
        if !may_wait {
            self.flush(socket);
            return socket.send(burst);
        }
        let is_cut_alike = len.min(burst.packet_bytes) == len.min(self.packet_bytes);
        if !is_cut_alike || burst.local_ip != self.local_ip || self.bytes.len() + len > QUEUE_BYTES
        {
            self.flush(socket);
            (self.local_ip, self.packet_bytes) = (burst.local_ip, burst.packet_bytes);
        }
        self.bursts.push((burst.to, self.bytes.len()..self.bytes.len() + len));
        self.bytes.extend_from_slice(burst.bytes);
    }

    /// Sends all that waits. From the first burst that the kernel refuses, each leaves by itself.
    pub fn flush(&mut self, socket: &Socket) {
        let sent = if self.bursts.len() > 1 { self.send_together(socket).unwrap_or(0) } else { 0 };
        self.iter().take(sent).for_each(|burst| socket.count(burst));
        self.iter().skip(sent).for_each(|burst| socket.send(burst));
        self.bytes.clear();
        self.bursts.clear();
    }

    fn iter(&self) -> impl Iterator<Item = Burst<'_>> {
        let Self { local_ip, packet_bytes, .. } = *self;
        self.bursts.iter().map(move |(to, range)| Burst {
            to: *to,
            local_ip,
            bytes: &self.bytes[range.clone()],
            packet_bytes,
        })
    }

    /// Returns how many of the bursts the kernel has taken.
    #[cfg(target_os = "linux")]
    fn send_together(&self, socket: &Socket) -> io::Result<usize> {
        use std::os::fd::AsRawFd;

        use libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
        use nix::cmsg_space;
        use nix::sys::socket::{ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, sendmmsg};

        let (from_v4, from_v6);
        let segment = self.packet_bytes as u16;
        let mut control = vec![ControlMessage::UdpGsoSegments(&segment)];
        let space = match self.local_ip.filter(|_| socket.wildcard) {
            None => cmsg_space!(u16),
            Some(IpAddr::V4(ip)) => {
                let ipi_spec_dst = in_addr { s_addr: ip.to_bits().to_be() };
                from_v4 =
                    in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr: in_addr { s_addr: 0 } };
                control.push(ControlMessage::Ipv4PacketInfo(&from_v4));
                cmsg_space!(u16, in_pktinfo)
            }
            Some(IpAddr::V6(ip)) => {
                from_v6 =
                    in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: ip.octets() } };
                control.push(ControlMessage::Ipv6PacketInfo(&from_v6));
                cmsg_space!(u16, in6_pktinfo)
            }
        };
        let mut headers = MultiHeaders::preallocate(self.bursts.len(), Some(space));
        let payloads = Vec::from_iter(self.iter().map(|it| [io::IoSlice::new(it.bytes)]));
        let addresses = Vec::from_iter(
            self.iter().map(|it| Some(SockaddrStorage::from(socket.destination(it.to)))),
        );
        let udp = socket.udp.as_raw_fd();
        Ok(sendmmsg(udp, &mut headers, &payloads, &addresses, &control, MsgFlags::empty())?.count())
    }

    #[cfg(not(target_os = "linux"))]
    fn send_together(&self, _: &Socket) -> io::Result<usize> {
        Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn packets_keep_their_sizes_order_and_sources_even_past_an_address_that_is_refused() {
        let socket = Socket::bind("0.0.0.0:0".parse().unwrap()).unwrap();
        let peers = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let bytes = Vec::from_iter((0..20_000).map(|at| (at % 251) as u8));
        let shapes =
            [(2500, 1000), (40, 40), (1200, 1200), (2500, 1200), (20_000, 1000), (900, 300)];
        let (mut queue, mut sent) = (SendQueue::default(), Vec::new());
        for (source, (len, packet_bytes)) in [1, 1, 2, 3, 3, 3].into_iter().zip(shapes) {
            let local_ip = Some([127, 0, 0, source].into());
            for peer in &peers {
                let to = peer.local_addr().unwrap();
                let burst = Burst { to, local_ip, bytes: &bytes[..len], packet_bytes };
                queue.push(&socket, burst);
                sent.push((peer, burst));
                if source == 2 {
                    queue.push(&socket, Burst { to: "127.0.0.1:0".parse().unwrap(), ..burst });
                }
            }
        }
        queue.flush(&socket);
        for (peer, burst) in sent {
            for packet in burst.packets() {
                let mut room = [0; 4000];
                let (len, from) = peer.recv_from(&mut room).unwrap();
                assert_eq!((&room[..len], Some(from.ip())), (packet, burst.local_ip));
            }
        }
        assert_eq!(socket.sent_bytes(), 2 * (28_340 + 32 * 28));
    }
}
