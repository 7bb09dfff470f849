//! What the controller is told of the link, and of the media that crosses it.

use panorelay_proto::units::{Rate, TimeDelta};

use crate::link::Dropping;
use crate::params::params;

/// What the sender knows of the path.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Path {
    pub capacity: Rate,
    pub base_delay: TimeDelta,
    pub rtt: TimeDelta,
    /// How long it may hold a packet without any queue.
    pub jitter: TimeDelta,
    /// How far its delay wanders beyond that.
    pub wander: TimeDelta,
    /// Whether other flows are using the bottleneck, and whether it is dropping our packets.
    pub is_shared: bool,
    pub dropping: Dropping,
    /// Whether the sender backs off at once in an overload.
    pub heeds_overload: bool,
    /// The least rate that its media can do with.
    pub min_rate: Rate,
    /// Whether the base delay is known only from our own packets.
    pub is_new: bool,
}

impl Path {
    /// Whether the sender has essential data, and can hold back all else for it.
    pub fn has_essentials(&self) -> bool {
        self.heeds_overload && self.min_rate > Rate::ZERO
    }

    /// Whether this share is small, and only a few times what essential data needs.
    pub fn is_crowded_at(&self, share: f64) -> bool {
        self.has_essentials()
            && share < params().crowded_share
            && self.capacity * share < self.min_rate * params().crowded_rate
    }

    /// Whether a long queue puts essential data at risk: others may fill it, or the link has little to spare.
    pub fn can_be_overloaded(&self) -> bool {
        self.is_shared || self.capacity < self.min_rate * params().scarce_rate
    }

    /// What scales each interval's change, so that a long feedback loop does not overshoot.
    pub fn pace(&self) -> f64 {
        params().control_interval / self.rtt.max(params().control_interval)
    }
}
