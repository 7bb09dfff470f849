//! A UDP socket that sends a burst, or receives many packets, in one system call.

pub mod entries;
pub mod proxy_header;
mod queue;

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::SystemTime;

use panorelay_proto::units::TimeDelta;
use panorelay_relay::SocketGate;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use rustix::io::Errno;

pub(crate) use self::queue::SendQueue;
use crate::clock;
use crate::packet::{Batch, Burst, Packet};

/// Rides out a tenth of a second off the core. The kernel caps it at `net.core.rmem_max`.
const KERNEL_BUFFER_BYTES: usize = 8 << 20;
/// The kernel may join up to this much from one sender. The excess over 64 KiB keeps the starts of
/// an inbox's rooms from falling on the same lines of the processor's cache.
const JOINED_BYTES: usize = (1 << 16) + 2048;
/// About how much one system call reads, so that it is still in the processor's cache when it is used.
const READ_BYTES: usize = 192 << 10;
/// What IPv4 and UDP add to each packet.
const HEADER_BYTES: usize = 28;

static ISOLATED: AtomicBool = AtomicBool::new(false);

/// Makes every socket of this process lose all packets both ways, or work again. It is how a
/// local cluster stages a partition without privileges.
pub fn isolate(isolated: bool) {
    ISOLATED.store(isolated, Ordering::Relaxed);
}

/// Whether the process has been [isolated](isolate).
pub(crate) fn is_isolated() -> bool {
    ISOLATED.load(Ordering::Relaxed)
}

/// A socket that never blocks. Wait for it through its file descriptor.
pub struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
    /// Only a socket bound to every address must say which one an answer leaves from.
    wildcard: bool,
    is_ipv6: bool,
    sent_bytes: AtomicU64,
    /// How many packets one system call may send. quinn's own figure falls to 1 for good when any
    /// address is refused, and strangers choose addresses.
    segments: AtomicUsize,
    gate: Option<SocketGate>,
}

/// Room for the packets of one system call. The sockets of a thread can share one.
pub struct RecvBuffer {
    bytes: Vec<u8>,
    /// How many datagrams the next system call may read.
    slots: usize,
}

impl Default for RecvBuffer {
    fn default() -> Self {
        Self { bytes: vec![0; BATCH_SIZE * JOINED_BYTES], slots: BATCH_SIZE }
    }
}

impl Socket {
    /// Binds an address; port 0 takes any that is free.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::new(UdpSocket::bind(address)?)
    }

    /// Takes over one that is bound.
    pub fn new(udp: UdpSocket) -> io::Result<Self> {
        let address = udp.local_addr()?;
        let state = UdpSocketState::new((&udp).into())?;
        // Some systems refuse what Linux would cap, and a smaller buffer still works.
        state.set_recv_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES).ok();
        state.set_send_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES).ok();
        trim_metadata(&udp, address)?;
        let (wildcard, segments) = (address.ip().is_unspecified(), state.max_gso_segments().into());
        Ok(Self {
            udp,
            state,
            wildcard,
            is_ipv6: address.is_ipv6(),
            sent_bytes: 0.into(),
            segments,
            gate: None,
        })
    }

    /// Binds any free port from which `peer` can be reached, and peers of the other family too if the
    /// machine has both.
    pub fn towards(peer: SocketAddr) -> io::Result<Self> {
        match Self::dual_stack() {
            Err(_) if peer.is_ipv4() => Self::bind((Ipv4Addr::UNSPECIFIED, 0).into()),
            outcome => outcome,
        }
    }

    fn dual_stack() -> io::Result<Self> {
        let socket = socket2::Socket::new(socket2::Domain::IPV6, socket2::Type::DGRAM, None)?;
        socket.set_only_v6(false)?;
        socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)).into())?;
        Self::new(socket.into())
    }

    /// A peer's address as the kernel takes it. Only this module sees IPv4 addresses mapped into IPv6.
    fn destination(&self, peer: SocketAddr) -> SocketAddr {
        match peer {
            SocketAddr::V4(it) if self.is_ipv6 => (it.ip().to_ipv6_mapped(), it.port()).into(),
            _ => peer,
        }
    }

    /// Where it is bound.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.udp.local_addr()
    }

    /// Has it lose the packets that `gate` turns away.
    pub fn behind(self, gate: SocketGate) -> Self {
        Self { gate: Some(gate), ..self }
    }

    /// Has it hand the kernel one packet at a time. A shaper on this machine passes or drops an
    /// offloaded burst whole, and its packets then arrive at the line rate, however thin the link.
    pub fn without_offload(self) -> Self {
        Self { segments: 1.into(), ..self }
    }

    /// All that it has sent, headers included.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Ordering::Relaxed)
    }

    /// Sends a burst. What the kernel will not take is lost, as on any full link.
    pub fn send(&self, mut burst: Burst<'_>) {
        if is_isolated() {
            return;
        }
        if let Some(gate) = &self.gate {
            let now = clock::now();
            let sizes = burst.packets().map(<[u8]>::len);
            let admitted = sizes.take_while(|size| gate.admits(now, size + HEADER_BYTES)).sum();
            burst.bytes = &burst.bytes[..admitted];
        }
        self.count(burst);
        for contents in
            burst.bytes.chunks(burst.packet_bytes * self.segments.load(Ordering::Relaxed))
        {
            let transmit = Transmit {
                destination: self.destination(burst.to),
                ecn: None,
                contents,
                segment_size: Some(burst.packet_bytes),
                src_ip: burst.local_ip.filter(|_| self.wildcard),
            };
            if let Err(error) = self.state.try_send((&self.udp).into(), &transmit) {
                tracing::trace!(to = %burst.to, %error, "packets not sent");
                self.check_offload(&error, Transmit { segment_size: None, ..transmit }, burst);
            }
        }
    }

    fn count(&self, burst: Burst<'_>) {
        let headers = burst.bytes.len().div_ceil(burst.packet_bytes) * HEADER_BYTES;
        self.sent_bytes.fetch_add((burst.bytes.len() + headers) as u64, Ordering::Relaxed);
    }

    /// Gives up segmentation offload, if packets that `failed` together can be sent one by one.
    fn check_offload(&self, error: &io::Error, failed: Transmit<'_>, burst: Burst<'_>) {
        let alone = |contents| {
            self.state.try_send((&self.udp).into(), &Transmit { contents, ..failed }).is_ok()
        };
        if matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::INVAL))
            && failed.contents.len() > burst.packet_bytes
            && failed.contents.chunks(burst.packet_bytes).all(alone)
            && self.segments.swap(1, Ordering::Relaxed) > 1
        {
            tracing::warn!(%error, "no UDP segmentation offload, so sending takes more CPU");
        }
    }

    /// Passes on the packets of one system call, each with how long it waited in the kernel.
    /// Says whether more may be waiting.
    pub fn receive(
        &self,
        inbox: &mut RecvBuffer,
        take: impl FnOnce(&[(Packet<'_>, TimeDelta)]),
    ) -> bool {
        let mut rooms = inbox.bytes.chunks_mut(JOINED_BYTES);
        let mut buffers: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(rooms.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCH_SIZE];
        let slots = inbox.slots;
        let count =
            self.state.recv((&self.udp).into(), &mut buffers[..slots], &mut metas).unwrap_or(0);
        let read_bytes: usize = metas[..count].iter().map(|meta| meta.len).sum();
        if let Some(fitting) = (READ_BYTES * count).checked_div(read_bytes) {
            inbox.slots = fitting.clamp(1, BATCH_SIZE);
        }
        if is_isolated() {
            return count == slots;
        }
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut batch = Batch::new();
        // Nothing can be sent back to port 0.
        for (meta, buffer) in metas[..count].iter().zip(&buffers).filter(|it| it.0.addr.port() > 0)
        {
            let waited = wall.saturating_sub(meta.timestamp.unwrap_or(wall));
            let waited = TimeDelta(waited.as_micros() as i64);
            let mut from = meta.addr;
            from.set_ip(from.ip().to_canonical());
            for bytes in buffer[..meta.len].chunks(meta.stride.max(1)) {
                batch.push((Packet { from, local_ip: meta.dst_ip, bytes }, waited));
            }
        }
        take(&batch);
        count == slots
    }
}

/// Has the kernel stop telling what is never read, which costs a copy for each packet.
#[cfg(target_os = "linux")]
fn trim_metadata(udp: &UdpSocket, address: SocketAddr) -> io::Result<()> {
    use nix::sys::socket::{setsockopt, sockopt};

    let is_wildcard = address.ip().is_unspecified();
    setsockopt(udp, sockopt::IpRecvTos, &false).ok();
    if address.is_ipv4() {
        setsockopt(udp, sockopt::Ipv4PacketInfo, &is_wildcard).ok();
    } else {
        setsockopt(udp, sockopt::Ipv6RecvTClass, &false).ok();
        setsockopt(udp, sockopt::Ipv6RecvPacketInfo, &is_wildcard).ok();
    }
    if !crate::transport::params::params().receive_offload {
        setsockopt(udp, sockopt::UdpGroSegment, &false)?;
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn trim_metadata(_: &UdpSocket, _: SocketAddr) -> io::Result<()> {
    Ok(())
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.udp.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::units::Rate;
    use panorelay_relay::EgressBucket;
    use rustix::event::{PollFd, PollFlags, poll};

    use super::*;

    #[test]
    fn a_socket_behind_a_gate_sends_no_more_than_the_card_can_queue_but_still_acknowledges() {
        // One packet takes this relay over a minute.
        let gate = EgressBucket::new(clock::now(), Rate(100)).socket_gate();
        let socket = Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap().behind(gate);
        let to = socket.address().unwrap();
        for bytes in [&[1; 4000][..], &[1; 1000], &[1; 40]] {
            socket.send(Burst { to, local_ip: None, bytes, packet_bytes: 1000 });
        }
        assert_eq!(socket.sent_bytes() as usize, 1040 + 2 * HEADER_BYTES);
    }

    #[test]
    fn a_socket_of_both_families_knows_each_peer_by_the_address_that_it_dialled() {
        let socket = Socket::towards("127.0.0.1:1".parse().unwrap()).unwrap();
        // A machine may have no IPv6.
        for peer in ["127.0.0.1:0", "[::1]:0"].into_iter().flat_map(UdpSocket::bind) {
            let to = peer.local_addr().unwrap();
            socket.send(Burst { to, local_ip: None, bytes: &[1], packet_bytes: 1000 });
            peer.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
            peer.send_to(&[2], peer.recv_from(&mut [0]).unwrap().1).unwrap();
            poll(&mut [PollFd::new(&socket, PollFlags::IN)], None).unwrap();
            let mut senders = Vec::new();
            socket.receive(&mut RecvBuffer::default(), |it| senders.push(it[0].0.from));
            assert_eq!(senders, [to]);
        }
    }

    #[test]
    fn an_address_that_the_kernel_refuses_does_not_end_segmentation_offload() {
        let [from, to] = [(); 2].map(|()| Socket::bind("127.0.0.1:0".parse().unwrap()).unwrap());
        let send =
            |to| from.send(Burst { to, local_ip: None, bytes: &[1; 4000], packet_bytes: 1000 });
        // On loopback, what leaves in one system call arrives as one.
        let pieces_of_a_burst = || {
            send(to.address().unwrap());
            let (mut room, mut meta, mut bytes, mut pieces) =
                ([0; 4000], [RecvMeta::default()], 0, 0);
            while bytes < room.len() {
                poll(&mut [PollFd::new(&to, PollFlags::IN)], None).unwrap();
                to.state
                    .recv((&to.udp).into(), &mut [IoSliceMut::new(&mut room)], &mut meta)
                    .unwrap();
                (bytes, pieces) = (bytes + meta[0].len, pieces + 1);
            }
            pieces
        };
        let before = pieces_of_a_burst();
        send("127.0.0.1:0".parse().unwrap());
        assert_eq!(pieces_of_a_burst(), before);
    }
}
