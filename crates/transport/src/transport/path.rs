//! The way out of a connection: quinn's packets and bursts of datagrams, sealed by the fast path.

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use panorelay_proto::units::Time;
use quinn_proto::crypto::rustls::HandshakeData;

use super::config::PacketPath;
use super::fastpath::{FastPath, HandshakeResult, short_packet_start};
use super::unproven::Unproven;
use crate::clock;
use crate::packet::{Burst, MAX_PACKET_BYTES, Sink};

/// The most that one system call sends with segmentation offload: in bytes, and in packets.
const BURST_BYTES: usize = 65_000;
const BURST_PACKETS: usize = BURST_BYTES / MAX_PACKET_BYTES as usize;
/// What every path carries.
const MIN_PACKET_BYTES: usize = 1200;

/// One connection's next burst, end to end: packets of which the last has yet to be sealed, or,
/// without the fast path, bare datagrams.
#[derive(Default)]
pub(super) struct Draft {
    bytes: Vec<u8>,
    sizes: Vec<usize>,
}

impl Draft {
    /// Whether one more packet of `mtu` bytes might not fit one system call.
    pub fn is_full(&self, mtu: usize) -> bool {
        self.sizes.len() >= BURST_PACKETS || self.bytes.len() + mtu > BURST_BYTES
    }

    /// Moves the datagrams to quinn's queue. Any that it cannot take are lost, as on a full link.
    pub fn queue_in(&mut self, quic: &mut quinn_proto::Connection) {
        let mut bytes = Bytes::copy_from_slice(&self.bytes);
        self.bytes.clear();
        for size in self.sizes.drain(..) {
            quic.datagrams().send(bytes.split_to(size), true).ok();
        }
    }
}

/// A connection's fast path, and a copy of what it needs from quinn, whose own state is large and cold.
pub(super) struct Path {
    pub kind: PacketPath,
    /// None until the handshake has made keys, and always with [`PacketPath::Quinn`].
    pub fast: Option<FastPath>,
    pub peer: SocketAddr,
    pub unproven: Unproven,
    local_ip: Option<IpAddr>,
    /// Whether the peer's address may change. Only a client's can.
    may_move: bool,
    /// The most bytes that a DATAGRAM frame can hold.
    pub capacity: usize,
    /// The largest UDP payload that the path is known to take.
    pub mtu: usize,
    /// The size to which the fast path pads the last packet of a burst.
    padded_bytes: usize,
}

impl Path {
    pub fn new(quic: &quinn_proto::Connection, kind: PacketPath, padded_bytes: usize) -> Self {
        let (peer, local_ip) = (quic.remote_address(), quic.local_ip());
        Self {
            kind,
            fast: None,
            peer,
            unproven: Unproven::new(peer),
            local_ip,
            may_move: quic.side().is_server(),
            capacity: 0,
            mtu: MIN_PACKET_BYTES,
            padded_bytes,
        }
    }

    /// Whether quinn would listen to this address. What it would drop must not be acknowledged.
    pub fn hears(&self, from: SocketAddr) -> bool {
        self.may_move || from == self.peer
    }

    /// Refreshes the copy of quinn's state. During the handshake, returns what ALPN has agreed.
    pub fn follow(&mut self, quic: &mut quinn_proto::Connection) -> Option<Vec<u8>> {
        if std::mem::replace(&mut self.peer, quic.remote_address()) != self.peer {
            self.unproven.on_moved();
        }
        self.mtu = quic.current_mtu().into();
        self.capacity = quic.datagrams().max_size().unwrap_or(0);
        match self.kind {
            PacketPath::Fast if self.fast.is_none() => {
                let HandshakeResult { protocol, keys, handover } = HandshakeResult::take(quic)?;
                self.fast = Some(FastPath::new(keys?, handover, self.peer));
                protocol
            }
            PacketPath::Quinn if quic.is_handshaking() => {
                quic.crypto_session().handshake_data()?.downcast::<HandshakeData>().ok()?.protocol
            }
            _ => None,
        }
    }

    /// Sends all that quinn has to send, and the first packet twice if it `repeats_first`.
    pub fn transmit(
        &mut self,
        now: Time,
        quic: &mut quinn_proto::Connection,
        mut repeats_first: bool,
        buffer: &mut Vec<u8>,
        sink: Sink<'_>,
    ) {
        let packets = BURST_PACKETS.min(BURST_BYTES / self.mtu);
        while let Some(transmit) = quic.poll_transmit(clock::instant(now), packets, buffer) {
            let (to, local_ip) = (transmit.destination, transmit.src_ip);
            let packet_bytes = transmit.segment_size.unwrap_or(transmit.size);
            let is_worth_sending =
                self.kind == PacketPath::Quinn || self.seal_for_quinn(buffer, packet_bytes, to);
            if is_worth_sending && self.may_send(to, buffer.len()) {
                sink(Burst { to, local_ip, bytes: buffer, packet_bytes });
                if std::mem::take(&mut repeats_first) && self.may_send(to, packet_bytes) {
                    sink(Burst { to, local_ip, bytes: &buffer[..packet_bytes], packet_bytes });
                }
            }
            buffer.clear();
        }
    }

    /// Whether quinn's packets may go to an address. To quinn, those that may not are lost.
    fn may_send(&mut self, to: SocketAddr, bytes: usize) -> bool {
        let proven = match (self.kind, &self.fast) {
            (PacketPath::Fast, Some(fast)) => fast.validated,
            _ => self.unproven.infer_proven(self.peer, if to == self.peer { bytes } else { 0 }),
        };
        to == proven || self.unproven.allows(bytes)
    }

    /// Encrypts the 1-RTT packets among quinn's. Returns whether any packet is worth sending.
    fn seal_for_quinn(&mut self, packets: &mut [u8], packet_bytes: usize, to: SocketAddr) -> bool {
        let mut worth_sending = false;
        for payload in packets.chunks_mut(packet_bytes) {
            let start = short_packet_start(payload);
            worth_sending |= start != Some(0);
            if let Some(start) = start {
                let fast =
                    self.fast.as_mut().expect("quinn gets 1-RTT keys when the fast path does");
                worth_sending |= fast.seal_for_quinn(&mut payload[start..], to, to == self.peer);
            }
        }
        worth_sending
    }

    fn usable_fast_path(&mut self) -> Option<&mut FastPath> {
        self.fast.as_mut().filter(|fast| fast.validated == self.peer && fast.can_send())
    }

    /// Adds a packet to a burst. One that the path cannot take now is lost like any other.
    ///
    /// The packet before it is sealed now, while the bytes of the next are on their way from memory.
    pub fn draft(&mut self, draft: &mut Draft, encode: impl FnOnce(&mut Vec<u8>)) {
        let (capacity, start) = (self.capacity, draft.bytes.len());
        if self.kind == PacketPath::Quinn {
            encode(&mut draft.bytes);
        } else if let Some(fast) = self.usable_fast_path() {
            fast.write(capacity, &mut draft.bytes, encode);
            if let Some(previous) = draft.sizes.last().filter(|_| draft.bytes.len() > start) {
                fast.seal(&mut draft.bytes[start - previous..start]);
            }
        }
        if draft.bytes.len() > start {
            draft.sizes.push(draft.bytes.len() - start);
        }
    }

    pub fn ack_due(&self) -> Time {
        self.fast.as_ref().map_or(Time::NEVER, FastPath::ack_due)
    }

    /// Sends an acknowledgement that has found no burst to ride in.
    pub fn acknowledge(&mut self, now: Time, draft: &mut Draft, sink: Sink<'_>) {
        if let Some(fast) = self.usable_fast_path().filter(|fast| fast.ack_due() != Time::NEVER) {
            fast.write_empty(&mut draft.bytes);
            draft.sizes.push(draft.bytes.len());
            self.seal_and_send(now, draft, sink);
        }
        self.fast.iter_mut().for_each(FastPath::skip_ack);
    }

    /// Seals a burst's last packet, with an acknowledgement in it if there is room, and sends the burst.
    pub fn seal_and_send(&mut self, now: Time, draft: &mut Draft, sink: Sink<'_>) {
        let (Some(fast), [earlier @ .., last]) = (&mut self.fast, &mut draft.sizes[..]) else {
            return;
        };
        let last_start = draft.bytes.len() - *last;
        let largest = earlier.last().copied().unwrap_or(MIN_PACKET_BYTES);
        fast.add_ack(now, &mut draft.bytes, last_start + largest);
        FastPath::pad(&mut draft.bytes, last_start + self.padded_bytes);
        *last = draft.bytes.len() - last_start;
        fast.seal(&mut draft.bytes[last_start..]);

        let (mut bytes, mut sizes) = (&draft.bytes[..], &draft.sizes[..]);
        while let Some(&packet_bytes) = sizes.first() {
            // One system call takes packets of one size, and one shorter packet after them.
            let equal = sizes.iter().take_while(|&&size| size == packet_bytes).count();
            let count =
                equal + usize::from(sizes.get(equal).is_some_and(|&size| size < packet_bytes));
            let (run, rest) = bytes.split_at(sizes[..count].iter().sum());
            if packet_bytes > MIN_PACKET_BYTES {
                fast.note_large(sizes.len(), equal);
            }
            sink(Burst { to: self.peer, local_ip: self.local_ip, bytes: run, packet_bytes });
            (bytes, sizes) = (rest, &sizes[count..]);
        }
        draft.bytes.clear();
        draft.sizes.clear();
    }
}
