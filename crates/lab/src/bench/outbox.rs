//! Packets on their way to the relays, held until their links deliver them.

use std::collections::BTreeMap;
use std::io::IoSlice;
use std::net::SocketAddr;
use std::ops::Range;

use panorelay_core::quantity::Time;
use panorelay_node::socket::Socket;
use rustix::io::Errno;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};

use super::wheel::Wheel;
use crate::histogram::Histogram;
use crate::judge::VOID_LATENESS;

/// Packets for one system call. More would save little, and blur the moment that each left.
const BATCH_PACKETS: usize = 64;

/// The packets of one tick, end to end.
#[derive(Default)]
struct Bucket {
    bytes: Vec<u8>,
    packets: Vec<Waiting>,
}

struct Waiting {
    due: Time,
    to: SocketAddr,
    bytes: Range<usize>,
}

/// All that one thread's parties have sent. Their links' buffers and delays bound it.
#[derive(Default)]
pub(super) struct Outbox {
    wheel: Wheel<Bucket>,
    /// How long after its link delivered it each packet was in the kernel's hands.
    pub lateness: Histogram,
    /// How many were late enough to count toward a void run, by the second in which they were due.
    pub overdue: BTreeMap<i64, u64>,
}

impl Outbox {
    /// Holds a packet until `due`.
    pub fn push(&mut self, due: Time, to: SocketAddr, packet: &[u8]) {
        let bucket = self.wheel.at(due);
        let start = bucket.bytes.len();
        bucket.bytes.extend_from_slice(packet);
        bucket.packets.push(Waiting { due, to, bytes: start..bucket.bytes.len() });
    }

    /// When [`Self::flush`] is next needed.
    pub fn deadline(&self) -> Time {
        self.wheel.next()
    }

    /// Sends what is due.
    pub fn flush(&mut self, socket: &Socket, clock: impl Fn() -> Time) {
        self.wheel.turn(clock(), |Bucket { bytes, packets }| {
            for batch in packets.chunks(BATCH_PACKETS) {
                send(socket, bytes, batch);
                let now = clock();
                for Waiting { due, .. } in batch {
                    self.lateness.record(now - *due);
                    if now - *due > VOID_LATENESS {
                        *self.overdue.entry(due.0 / 1_000_000).or_default() += 1;
                    }
                }
            }
            bytes.clear();
            packets.clear();
        });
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
            // The first of them has no route or no room, and is lost as on any network.
            Err(_) => 1,
        };
    }
}
