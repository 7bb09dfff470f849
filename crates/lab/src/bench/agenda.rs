//! Whose turn comes when, and the packets that wait for it.
//!
//! A packet is left here unread. Its party is out of the cache, and is fetched only for a turn.

use std::collections::VecDeque;
use std::net::SocketAddr;

use panorelay_proto::prefetch::prefetch_room;
use panorelay_proto::quantity::{Time, TimeDelta};

use super::wheel::Wheel;
use crate::link::Dropped;

/// A packet from a relay that has yet to enter its link.
pub(super) struct Parcel {
    /// When the relay sent it.
    pub sent: Time,
    pub from: SocketAddr,
    pub bytes: Vec<u8>,
    /// When it leaves the bottleneck, if that is shared and so has already taken it in.
    pub leaves: Option<Result<Time, Dropped>>,
}

/// What is kept for one party.
struct Pigeonhole {
    /// When its next turn is. An entry of the wheel is stale unless it has this time.
    booked: Time,
    /// How long a packet may wait for a turn, which is what bounds `parcels`.
    leeway: TimeDelta,
    parcels: Vec<Parcel>,
}

/// Parties are known by their tags.
pub(super) struct Agenda {
    holes: Vec<Pigeonhole>,
    wheel: Wheel<Vec<(Time, usize)>>,
    ready: VecDeque<(Time, usize)>,
}

impl Agenda {
    /// For parties whose packets may wait so long. All have a turn at the start.
    pub fn new(leeways: impl Iterator<Item = TimeDelta>) -> Self {
        let hole = |leeway| Pigeonhole { booked: Time(0), leeway, parcels: Vec::new() };
        let holes: Vec<_> = leeways.map(hole).collect();
        let ready = (0..holes.len()).map(|tag| (Time(0), tag)).collect();
        Self { holes, wheel: Wheel::default(), ready }
    }

    /// Asks the processor for where a party's next packet will be kept.
    pub fn prefetch(&self, tag: usize) {
        self.holes.get(tag).into_iter().for_each(|hole| prefetch_room(&hole.parcels, 2));
    }

    /// Keeps a packet for a party's next turn, if there is such a party.
    pub fn post(&mut self, tag: usize, parcel: Parcel) {
        let Some(hole) = self.holes.get_mut(tag) else { return };
        let by = parcel.sent + hole.leeway;
        hole.parcels.push(parcel);
        self.book(tag, by);
    }

    /// Gives a party a turn by `at`, unless it has an earlier one.
    pub fn book(&mut self, tag: usize, at: Time) {
        if at < self.holes[tag].booked {
            self.holes[tag].booked = at;
            self.wheel.at(at).push((at, tag));
        }
    }

    /// A party whose turn has come.
    pub fn next(&mut self, now: Time) -> Option<usize> {
        self.wheel.turn(now, |bucket| self.ready.extend(bucket.drain(..)));
        let mut ready = std::iter::from_fn(|| self.ready.pop_front());
        let (_, tag) = ready.find(|&(at, tag)| self.holes[tag].booked == at)?;
        self.holes[tag].booked = Time::NEVER;
        Some(tag)
    }

    /// The party that is most likely to follow.
    pub fn upcoming(&self) -> Option<usize> {
        self.ready.iter().find(|&&(at, tag)| self.holes[tag].booked == at).map(|&(_, tag)| tag)
    }

    /// A party's packets, oldest first.
    pub fn parcels(&mut self, tag: usize) -> &mut Vec<Parcel> {
        &mut self.holes[tag].parcels
    }
}
