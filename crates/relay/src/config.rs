//! What a shard is told when it starts, and how often it does its periodic work.

use std::sync::Arc;

use panorelay_proto::access::Authority;
use panorelay_proto::member::Member;
use panorelay_proto::units::TimeDelta;

use crate::admission::Floor;
use crate::feed::Strategy;

/// How often a shard counts its load and sees to its links.
pub(super) const TICK: TimeDelta = TimeDelta::ms(100);

/// What a shard is told when it starts.
#[derive(Clone)]
pub struct Config {
    /// This relay. It has a shard for each port, and its capacity is its egress limit.
    pub member: Member,
    /// Which of those shards this is.
    pub shard: usize,
    /// Who may do what.
    pub authority: Arc<dyn Authority>,
    /// How viewers are fed.
    pub strategy: Strategy,
    /// The least quality that admission keeps room for. All relays of a cluster should agree.
    pub floor: Floor,
    /// Should differ from shard to shard and from run to run.
    pub seed: u64,
}
