//! The cores that all threads of a relay share.
//!
//! A thread learns that it shares its core only by waiting for it, and waits are short until the core is
//! full. So the relay also counts the time that its threads have run, against all that the process may have.

use panorelay_proto::units::TimeDelta;

use super::estimator::Estimator;
use crate::params::cpu::params;

/// How the process has lately used its cores. All are in real cores, and include the time in the kernel.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ProcessLoad {
    /// What the shards ran, but for accepting connections.
    pub shards: f64,
    /// What all other threads ran: those of the recorder, the disk, the catalog and HTTP.
    pub rest: f64,
    /// The most that all together could have.
    pub allowed: f64,
}

/// Learns what the process's cores carry.
#[derive(Debug)]
pub(super) struct Process {
    /// The shards, by the time that they ran. So its speed is that of a whole core.
    pub shards: Estimator,
    rest: f64,
    allowed: f64,
}

impl Process {
    pub fn new(load: ProcessLoad) -> Self {
        Self { shards: Estimator::NEW, rest: load.rest, allowed: load.allowed }
    }

    /// Takes the `load` over a `span`, in which each of `count` shards did this nominal work.
    pub fn update(
        &mut self,
        span: TimeDelta,
        (load, count): (ProcessLoad, f64),
        [work, handshakes]: [f64; 2],
    ) {
        self.shards.update(span, [load.shards / count; 2], work, handshakes);
        let weight = (span / params().memory).min(1.0);
        self.rest += weight * (load.rest - self.rest);
        self.allowed += weight * (load.allowed - self.allowed);
    }

    /// The cores that are left to the shards, if the other threads may take only this `share` of what is
    /// kept for them.
    pub fn left_to_shards(&self, share: f64) -> f64 {
        (self.allowed - self.kept_for_rest(share)).max(0.0)
    }

    /// The part of its cores that it must keep, by that `share` and for shards that need this `speed` in all.
    pub fn fullness(&self, speed: f64, share: f64) -> f64 {
        (speed / self.shards.speed + self.kept_for_rest(share)) / self.allowed
    }

    fn kept_for_rest(&self, share: f64) -> f64 {
        self.rest.max(0.0) / share / params().usable_share
    }

    /// How much of one whole core it has.
    pub fn share_of_a_core(&self) -> f64 {
        self.allowed.min(1.0)
    }
}
