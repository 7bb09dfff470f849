//! A relay, as one state machine for each shard.

mod status;

use std::sync::Arc;

pub use status::{CallStatus, Counters, Status};

use crate::access::Authority;
use crate::machine::{ConnId, Event, Machine, Net};
use crate::member::Member;
use crate::quantity::Time;

/// What a shard is told when it starts.
#[derive(Clone)]
pub struct Config {
    /// This relay. It has a shard for each port, and its capacity is its egress limit.
    pub member: Member,
    /// Which of those shards this is.
    pub shard: usize,
    /// Who may do what.
    pub authority: Arc<dyn Authority>,
    /// Should differ from shard to shard and from run to run.
    pub seed: u64,
}

/// What one shard of a relay says to another. The driver carries it, reliably and in order.
#[derive(Debug)]
pub struct Mail(());

/// One core's share of a relay.
pub struct Shard {
    outbox: Vec<(usize, Mail)>,
}

impl Shard {
    /// A shard that knows of no other relay.
    pub fn new(_now: Time, _config: Config) -> Self {
        Self { outbox: Vec::new() }
    }

    /// Replaces the member list. Every shard of a relay should be given it.
    pub fn set_members(&mut self, _now: Time, _members: Arc<[Member]>) {}

    /// Tells it the share of the last moments, from 0 to 1, for which its thread was busy.
    pub fn set_cpu_load(&mut self, _busy: f64) {}

    /// The mail that it has written, with the shard that each is for. Any call may add some.
    pub fn outbox(&mut self) -> impl Iterator<Item = (usize, Mail)> + '_ {
        self.outbox.drain(..)
    }

    /// Takes in mail from another shard of this relay.
    pub fn deliver(&mut self, _now: Time, _mail: Mail, _net: &mut dyn Net) {}

    /// Starts sending its cameras and viewers to other relays. Every shard should be told.
    pub fn drain(&mut self, _now: Time, _net: &mut dyn Net) {}

    /// Whether nobody depends on it any longer.
    pub fn is_drained(&self) -> bool {
        true
    }

    /// What it is doing.
    pub fn status(&self) -> Status {
        Status::default()
    }

    /// The turn-to-sharp times, in milliseconds, that viewers have reported since the last call.
    pub fn take_turns_ms(&mut self) -> Vec<u16> {
        Vec::new()
    }
}

impl Machine for Shard {
    fn handle(&mut self, _now: Time, _conn: ConnId, _event: Event<'_>, _net: &mut dyn Net) {}

    fn wake(&mut self, _now: Time, _net: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}
