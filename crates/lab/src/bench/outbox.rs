//! Packets on their way to the relays, held until their links deliver them.
//!
//! Most are queued tens of milliseconds before they are due. So when a thread is descheduled, any
//! other can send them on time.

use std::collections::BTreeMap;
use std::io::IoSlice;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use panorelay_node::socket::Socket;
use panorelay_proto::units::{Time, TimeDelta};
use rustix::io::Errno;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};

use super::part::Part;
use super::wheel::Wheel;
use crate::histogram::Histogram;
use crate::judge::VOID_LATENESS;

/// Packets for one system call. More would save little, and blur the moment that each left.
const BATCH_PACKETS: usize = 64;
/// An outbox that is this far behind has a stalled thread, since a running one never sleeps so
/// long.
const STALLED_AFTER: TimeDelta = TimeDelta(1500);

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
    /// The wheel's next tick, for other threads to read without the lock.
    deadline: AtomicI64,
    /// Held while sending, which keeps packets in order.
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    wheel: Wheel<Bucket>,
    /// How long after its link delivered it each packet was in the kernel's hands.
    lateness: Histogram,
    /// How many were late enough to count toward a void run, by the second in which they were due.
    overdue: BTreeMap<i64, u64>,
}

impl Outbox {
    pub fn new(socket: Socket) -> Self {
        Self { socket, deadline: 0.into(), contents: Mutex::default() }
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
    pub fn deadline(&self) -> Time {
        Time(self.deadline.load(Ordering::Relaxed))
    }

    /// Sends what is due.
    pub fn flush(&self, clock: impl Fn() -> Time) {
        self.send_due(&mut self.contents(), clock);
    }

    /// Sends what is due on behalf of a stalled thread. It never waits for the lock.
    pub fn flush_if_stalled(&self, clock: impl Fn() -> Time) {
        if clock() - self.deadline() > STALLED_AFTER
            && let Ok(mut contents) = self.contents.try_lock()
        {
            self.send_due(&mut contents, clock);
        }
    }

    /// Adds how late the outbox's packets were to the results.
    pub fn hand_in(&self) -> Part {
        let Contents { lateness, overdue, .. } = std::mem::take(&mut *self.contents());
        Part { lateness, overdue, ..Part::default() }
    }

    fn send_due(&self, contents: &mut Contents, clock: impl Fn() -> Time) {
        let Contents { wheel, lateness, overdue } = contents;
        wheel.advance(clock(), |bucket| {
            for batch in bucket.packets.chunks(BATCH_PACKETS) {
                send(&self.socket, &bucket.bytes, batch);
                let now = clock();
                for &Waiting { due, .. } in batch {
                    lateness.record(now - due);
                    if now - due > VOID_LATENESS {
                        *overdue.entry(due.0 / 1_000_000).or_default() += 1;
                    }
                }
            }
            bucket.clear();
        });
        self.deadline.store(wheel.next().0, Ordering::Relaxed);
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Sends each packet by itself, in one system call.
///
/// Segmentation offload would be cheaper, but the relay would then be handed many viewers'
/// reports in one piece, as no real network does, and would look cheaper than it is.
fn send(socket: &Socket, bytes: &[u8], batch: &[Waiting]) {
    let mut parts: Vec<_> = batch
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
    fn a_flush_if_stalled_sends_only_what_has_been_neglected_and_counts_it_as_late() {
        let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
        let to = relay.local_addr().unwrap();
        let outbox = Outbox::new(Socket::towards(to).unwrap());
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
