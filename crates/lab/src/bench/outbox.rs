//! Packets on their way to the relays, held until their links deliver them.
//!
//! Most are queued tens of milliseconds before they are due. So when a thread is descheduled, any
//! other can send them on time.

use std::io::IoSlice;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use panorelay_node::socket::Socket;
use panorelay_node::transport::Burst;
use panorelay_proto::units::{Time, TimeDelta};
use rustix::io::Errno;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};

use super::part::Part;
use super::wheel::Wheel;

/// The most that one system call takes for segmentation offload.
const MAX_JOINED_BYTES: usize = 65_000;
/// An outbox whose flush is this late has a stalled thread.
const STALLED_AFTER: TimeDelta = TimeDelta(1250);

/// A batch of packets, stored back to back.
#[derive(Default)]
pub(super) struct Bucket {
    bytes: Vec<u8>,
    packets: Vec<Waiting>,
}

impl Bucket {
    /// Adds a packet that its link delivers at `due`.
    pub fn push(&mut self, due: Time, to: SocketAddr, packet: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(packet);
        self.packets.push(Waiting { due, to, bytes: start..self.bytes.len() });
    }

    /// Sends each run of equal packets for one address in one piece, by segmentation offload.
    fn send_joined(&self, socket: &Socket, joined: &mut Vec<u8>) {
        for run in self.packets.chunk_by(|a, b| (a.to, a.bytes.len()) == (b.to, b.bytes.len())) {
            let (to, packet_bytes) = (run[0].to, run[0].bytes.len());
            for run in run.chunks(MAX_JOINED_BYTES / packet_bytes) {
                joined.clear();
                run.iter().for_each(|it| joined.extend_from_slice(&self.bytes[it.bytes.clone()]));
                socket.send(Burst { to, local_ip: None, bytes: joined, packet_bytes });
            }
        }
    }

    /// Moves all packets to the end of another bucket.
    fn move_to(&mut self, other: &mut Self) {
        for Waiting { due, to, bytes } in &self.packets {
            other.push(*due, *to, &self.bytes[bytes.clone()]);
        }
        self.clear();
    }

    fn clear(&mut self) {
        self.bytes.clear();
        self.packets.clear();
    }
}

struct Waiting {
    due: Time,
    to: SocketAddr,
    bytes: Range<usize>,
}

/// One thread's socket, and all that its clients have sent. Their links' buffers and delays bound it.
pub(super) struct Outbox {
    pub socket: Socket,
    /// Whether packets may leave joined. The relays must then have no receive offload, so that the
    /// kernel parts them again: no real network hands a relay many viewers' reports in one piece.
    joins: bool,
    /// When the next flush is due, for other threads to read without the lock.
    deadline: AtomicI64,
    /// Held while sending, which keeps packets in order.
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    wheel: Wheel<Bucket>,
    /// Room for the packets of one flush, and for those of one system call.
    due: Bucket,
    joined: Vec<u8>,
    /// How late its packets were.
    part: Part,
}

impl Outbox {
    pub fn new(socket: Socket, joins: bool) -> Self {
        Self { socket, joins, deadline: 0.into(), contents: Mutex::default() }
    }

    /// Takes all of a bucket's packets, and holds each until it is due.
    pub fn take(&self, bucket: &mut Bucket) {
        let wheel = &mut self.contents().wheel;
        for Waiting { due, to, bytes } in &bucket.packets {
            wheel.at(*due).push(*due, *to, &bucket.bytes[bytes.clone()]);
        }
        bucket.clear();
    }

    /// When [`Self::flush`] is next needed.
    fn deadline(&self) -> Time {
        Time(self.deadline.load(Ordering::Relaxed))
    }

    /// Sends what is due. Returns when to flush again: `rest` after the wheel's next tick.
    pub fn flush(&self, clock: impl Fn() -> Time, rest: TimeDelta) -> Time {
        self.send_due(&mut self.contents(), clock, rest);
        self.deadline()
    }

    /// Sends what is due on behalf of a stalled thread. It never waits for the lock.
    pub fn flush_if_stalled(&self, clock: impl Fn() -> Time) {
        if clock() - self.deadline() > STALLED_AFTER
            && let Ok(mut contents) = self.contents.try_lock()
        {
            self.send_due(&mut contents, clock, TimeDelta::ZERO);
        }
    }

    /// Adds how late the outbox's packets were to the results.
    pub fn hand_in(&self) -> Part {
        std::mem::take(&mut self.contents().part)
    }

    fn send_due(&self, contents: &mut Contents, clock: impl Fn() -> Time, rest: TimeDelta) {
        let Contents { wheel, due, joined, part } = contents;
        wheel.advance(clock(), |bucket| bucket.move_to(due));
        if self.joins {
            // The sort is stable, so each connection's packets stay in order.
            due.packets.sort_by_key(|packet| packet.to.port());
            due.send_joined(&self.socket, joined);
        } else {
            send_singly(&self.socket, due);
        }
        let now = clock();
        due.packets.iter().for_each(|packet| part.on_sent(packet.due, now));
        due.clear();
        self.deadline.store((wheel.next() + rest).0, Ordering::Relaxed);
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Sends each packet by itself, in one system call.
fn send_singly(socket: &Socket, Bucket { bytes, packets }: &Bucket) {
    let mut parts: Vec<_> = packets
        .iter()
        .map(|packet| {
            let payload = [IoSlice::new(&bytes[packet.bytes.clone()])];
            (SocketAddrAny::from(packet.to), payload, SendAncillaryBuffer::default())
        })
        .collect();
    let mut headers: Vec<_> = parts
        .iter_mut()
        .map(|(to, payload, control)| MMsgHdr::new_with_addr(to, payload, control))
        .collect();
    let mut done = 0;
    while done < headers.len() {
        done += match sendmmsg(socket, &mut headers[done..], SendFlags::empty()) {
            Ok(sent) => sent,
            Err(Errno::INTR) => 0,
            // The first packet has no route or no room, and is lost as on any network.
            Err(_) => 1,
        };
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn joined_packets_reach_each_relay_singly_and_in_order() {
        let relays = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let addresses = relays.each_ref().map(|relay| relay.local_addr().unwrap());
        let outbox = Outbox::new(Socket::towards(addresses[0]).unwrap(), true);
        let packets = [&[1, 1][..], &[2, 2], &[3, 3, 3], &[4, 4], &[5, 5], &[6]];
        let mut bucket = Bucket::default();
        for packet in packets {
            addresses.iter().for_each(|&to| bucket.push(Time(0), to, packet));
        }
        outbox.take(&mut bucket);
        outbox.flush(|| Time(0), TimeDelta::ZERO);
        for (relay, packet) in relays.iter().flat_map(|relay| packets.map(|it| (relay, it))) {
            let mut room = [0; 16];
            let len = relay.recv(&mut room).unwrap();
            assert_eq!(&room[..len], packet);
        }
    }

    #[test]
    fn a_flush_if_stalled_sends_only_what_has_been_neglected_and_counts_it_as_late() {
        let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
        let to = relay.local_addr().unwrap();
        let outbox = Outbox::new(Socket::towards(to).unwrap(), false);
        let mut bucket = Bucket::default();
        [1, 9].into_iter().for_each(|ms| bucket.push(Time(ms * 1000), to, &[ms as u8]));
        outbox.take(&mut bucket);
        outbox.flush_if_stalled(|| Time(1200));
        outbox.flush_if_stalled(|| Time(7000));
        let Part { lateness, overdue, .. } = outbox.hand_in();
        assert_eq!((lateness.count(), lateness.percentile(100)), (1, TimeDelta::ms(6)));
        assert_eq!(overdue, [(0, 1)].into());
        let mut packet = [0];
        assert_eq!((relay.recv(&mut packet).unwrap(), packet), (1, [1]));
    }
}
