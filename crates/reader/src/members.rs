//! Asking relays only for their member list.

use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::Member;
use panorelay_proto::units::Time;

use crate::links::{Links, TICK};
use crate::request::Request;

/// Asks each entry of a [`Request`] who the members are. It dials when first woken.
pub struct MemberQuery {
    links: Links,
    next_tick: Time,
}

impl MemberQuery {
    /// One that has done nothing yet.
    pub fn new(now: Time, request: &Request) -> Self {
        Self { links: Links::new(now, request), next_tick: now }
    }

    /// All that have been named, once an entry has answered or all have been given up.
    pub fn members(&self) -> Option<Vec<Member>> {
        (self.next_tick == Time::NEVER).then(|| self.links.members.values().cloned().collect())
    }
}

impl Machine for MemberQuery {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.links.handle(now, conn, event, net);
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        if now < self.next_tick {
            return;
        }
        self.next_tick = now + TICK;
        self.links.tick(now, |_| false, net);
        if !self.links.members.is_empty() || !self.links.seek_members(now, net) {
            self.links.close_all(net);
            self.next_tick = Time::NEVER;
        }
    }

    fn deadline(&self) -> Time {
        self.next_tick
    }
}
