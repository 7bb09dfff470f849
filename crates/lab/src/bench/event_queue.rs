//! When each client is next polled, and the packets that wait for that.
//!
//! Packets are kept here unread, because their client is out of the CPU cache until it is polled.

use std::collections::VecDeque;
use std::net::SocketAddr;

use panorelay_proto::prefetch::prefetch_room;
use panorelay_proto::units::{Time, TimeDelta};

use super::wheel::Wheel;
use crate::link::Dropped;

/// A packet from a relay that has yet to enter its link.
pub(super) struct PendingPacket {
    /// When the relay sent it.
    pub sent: Time,
    pub from: SocketAddr,
    pub bytes: Vec<u8>,
    /// When the packet leaves the bottleneck, if that is shared and so has admitted it already.
    pub leaves: Option<Result<Time, Dropped>>,
}

/// What is kept for one client.
struct ClientSlot {
    /// When the client is next polled. An entry of the timer wheel is stale unless it has this
    /// time.
    booked: Time,
    /// How long a packet may wait for a poll, which is what bounds `packets`.
    leeway: TimeDelta,
    packets: Vec<PendingPacket>,
}

/// The schedule of one thread's clients, which are identified by their tags.
pub(super) struct EventQueue {
    holes: Vec<ClientSlot>,
    wheel: Wheel<Vec<(Time, usize)>>,
    ready: VecDeque<(Time, usize)>,
}

impl EventQueue {
    /// A queue for clients whose packets may each wait so long. All are polled at the start.
    pub fn new(leeways: impl Iterator<Item = TimeDelta>) -> Self {
        let hole = |leeway| ClientSlot { booked: Time(0), leeway, packets: Vec::new() };
        let holes: Vec<_> = leeways.map(hole).collect();
        let ready = (0..holes.len()).map(|tag| (Time(0), tag)).collect();
        Self { holes, wheel: Wheel::default(), ready }
    }

    /// Prefetches the place where a client's next packet will be kept.
    pub fn prefetch(&self, tag: usize) {
        self.holes.get(tag).into_iter().for_each(|hole| prefetch_room(&hole.packets, 2));
    }

    /// Keeps a packet for a client's next poll, if there is such a client.
    pub fn post(&mut self, tag: usize, packet: PendingPacket) {
        let Some(hole) = self.holes.get_mut(tag) else { return };
        let by = packet.sent + hole.leeway;
        hole.packets.push(packet);
        self.book(tag, by);
    }

    /// Schedules a client's poll by `at`, unless it has an earlier one.
    pub fn book(&mut self, tag: usize, at: Time) {
        if at < self.holes[tag].booked {
            self.holes[tag].booked = at;
            self.wheel.at(at).push((at, tag));
        }
    }

    /// A client whose poll is due.
    pub fn next(&mut self, now: Time) -> Option<usize> {
        self.wheel.advance(now, |bucket| self.ready.extend(bucket.drain(..)));
        let mut ready = std::iter::from_fn(|| self.ready.pop_front());
        let (_, tag) = ready.find(|&(at, tag)| self.holes[tag].booked == at)?;
        self.holes[tag].booked = Time::NEVER;
        Some(tag)
    }

    /// The client that is most likely to be polled next.
    pub fn upcoming(&self) -> Option<usize> {
        self.ready.iter().find(|&&(at, tag)| self.holes[tag].booked == at).map(|&(_, tag)| tag)
    }

    /// A client's packets, oldest first.
    pub fn packets(&mut self, tag: usize) -> &mut Vec<PendingPacket> {
        &mut self.holes[tag].packets
    }
}
