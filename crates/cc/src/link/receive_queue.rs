//! Detects a receiver that queues only a few datagrams.
//!
//! Firefox keeps ten WebTransport datagrams between reading its socket and handing them to the page,
//! and discards the oldest to make room. Of a longer burst that arrives at once, as on a LAN or from
//! Wi-Fi, only the last ten survive. No bottleneck drops the head of a burst and spares its tail.

use panorelay_proto::units::Time;

use crate::history::SentPacket;

/// A burst with fewer survivors is no evidence: ordinary loss often leaves the same small number.
const MIN_QUEUE_PACKETS: u32 = 8;
/// The long bursts in a row that must lose their head and keep the same number of packets.
const ENOUGH_BURSTS: u32 = 3;

/// The fates so far of the packets of one burst.
#[derive(Clone, Copy, Debug, Default)]
struct Burst {
    sent: Time,
    has_lost_head: bool,
    has_lost_more: bool,
    delivered_packets: u32,
    delivered_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ReceiveQueueDetector {
    burst: Burst,
    /// How many packets the last burst without a head kept, and how many bursts in a row did so.
    survivors: u32,
    repeats: u32,
    capacity_bytes: Option<usize>,
}

impl ReceiveQueueDetector {
    /// How much the receiver's queue holds, if it has proved to be small.
    pub fn capacity_bytes(&self) -> Option<usize> {
        self.capacity_bytes
    }

    /// Counts a packet that was delivered or lost.
    pub fn on_packet(&mut self, packet: &SentPacket, is_lost: bool) {
        if packet.sent != self.burst.sent {
            self.judge_burst();
            self.burst = Burst { sent: packet.sent, has_lost_head: is_lost, ..Burst::default() };
        }
        if is_lost {
            self.burst.has_lost_more |= self.burst.delivered_packets > 0;
        } else {
            self.burst.delivered_packets += 1;
            self.burst.delivered_bytes += usize::from(packet.bytes);
        }
    }

    fn judge_burst(&mut self) {
        let Burst { delivered_packets, delivered_bytes, .. } = self.burst;
        if delivered_packets < MIN_QUEUE_PACKETS || self.burst.has_lost_more {
            return;
        }
        if self.burst.has_lost_head {
            self.repeats = if delivered_packets == self.survivors { self.repeats + 1 } else { 1 };
            self.survivors = delivered_packets;
            if self.repeats >= ENOUGH_BURSTS {
                self.capacity_bytes = Some(delivered_bytes);
            }
        } else if delivered_packets > self.survivors {
            self.repeats = 0;
        }
    }
}
