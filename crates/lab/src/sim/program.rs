//! What runs on one thread of a relay, by the relay's own clock.

use std::sync::Arc;

use panorelay_core::machine::{ConnId, Event, Machine, Net};
use panorelay_core::member::Member;
use panorelay_core::quantity::Time;
use panorelay_core::relay::{Mail, Shard};

use crate::actor::Clock;

/// What reaches a thread other than by its socket.
pub enum Input {
    /// From another shard.
    Mail(Mail),
    /// The member list has changed.
    Members(Arc<[Member]>),
    /// The relay is to hand over its work.
    Drain,
}

/// One thread of a relay.
pub struct Program {
    clock: Clock,
    shard: Shard,
}

impl Program {
    /// A shard, which was made at the time that `clock` shows.
    pub fn new(clock: Clock, shard: Shard) -> Self {
        Self { clock, shard }
    }

    /// Takes in an input.
    pub fn input(&mut self, now: Time, input: Input, net: &mut dyn Net) {
        let now = self.clock.local(now);
        match input {
            Input::Mail(mail) => self.shard.deliver(now, mail, net),
            Input::Members(members) => self.shard.set_members(now, members),
            Input::Drain => self.shard.drain(now, net),
        }
    }

    /// Adds what it has for the relay's other threads, each with its receiver's port.
    pub fn outputs(&mut self, outputs: &mut Vec<(usize, Input)>) {
        outputs.extend(self.shard.outbox().map(|(port, mail)| (port, Input::Mail(mail))));
    }

    /// Whether nobody depends on it any longer.
    pub fn is_drained(&self) -> bool {
        self.shard.is_drained()
    }
}

impl Machine for Program {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.shard.handle(self.clock.local(now), conn, event, net);
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        self.shard.wake(self.clock.local(now), net);
    }

    fn deadline(&self) -> Time {
        self.clock.truth(self.shard.deadline())
    }
}
