//! Whose turn comes when, and the packets that wait for it.
//!
//! A packet is left here unread. Its client is out of the cache, and is fetched only for a turn.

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
    /// When it leaves the bottleneck, if that is shared and so has already taken it in.
    pub leaves: Option<Result<Time, Dropped>>,
}

/// What is kept for one client.
struct ClientSlot {
    /// When its next turn is. An entry of the wheel is stale unless it has this time.
    booked: Time,
    /// How long a packet may wait for a turn, which is what bounds `packets`.
    leeway: TimeDelta,
    packets: Vec<PendingPacket>,
}

/// Parties are known by their tags.
pub(super) struct EventQueue {
    holes: Vec<ClientSlot>,
    wheel: Wheel<Vec<(Time, usize)>>,
    ready: VecDeque<(Time, usize)>,
}

impl EventQueue {
    /// For clients whose packets may wait so long. All have a turn at the start.
    pub fn new(leeways: impl Iterator<Item = TimeDelta>) -> Self {
        let hole = |leeway| ClientSlot { booked: Time(0), leeway, packets: Vec::new() };
        let holes: Vec<_> = leeways.map(hole).collect();
        let ready = (0..holes.len()).map(|tag| (Time(0), tag)).collect();
        Self { holes, wheel: Wheel::default(), ready }
    }

    /// Asks the processor for where a client's next packet will be kept.
    pub fn prefetch(&self, tag: usize) {
        self.holes.get(tag).into_iter().for_each(|hole| prefetch_room(&hole.packets, 2));
    }

    /// Keeps a packet for a client's next turn, if there is such a client.
    pub fn post(&mut self, tag: usize, packet: PendingPacket) {
        let Some(hole) = self.holes.get_mut(tag) else { return };
        let by = packet.sent + hole.leeway;
        hole.packets.push(packet);
        self.book(tag, by);
    }

    /// Gives a client a turn by `at`, unless it has an earlier one.
    pub fn book(&mut self, tag: usize, at: Time) {
        if at < self.holes[tag].booked {
            self.holes[tag].booked = at;
            self.wheel.at(at).push((at, tag));
        }
    }

    /// A client whose turn has come.
    pub fn next(&mut self, now: Time) -> Option<usize> {
        self.wheel.turn(now, |bucket| self.ready.extend(bucket.drain(..)));
        let mut ready = std::iter::from_fn(|| self.ready.pop_front());
        let (_, tag) = ready.find(|&(at, tag)| self.holes[tag].booked == at)?;
        self.holes[tag].booked = Time::NEVER;
        Some(tag)
    }

    /// The client that is most likely to follow.
    pub fn upcoming(&self) -> Option<usize> {
        self.ready.iter().find(|&&(at, tag)| self.holes[tag].booked == at).map(|&(_, tag)| tag)
    }

    /// A client's packets, oldest first.
    pub fn packets(&mut self, tag: usize) -> &mut Vec<PendingPacket> {
        &mut self.holes[tag].packets
    }
}
