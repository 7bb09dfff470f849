//! Giving each frame its other replicas, without coordination and without the catalog.
//!
//! At every tick, `compare` finds out what the other holders of each busy take have, and `replicas`
//! sums that up. `repair` plans what they lack, and `handover` what a relay that drains must leave
//! behind. `claim` works out the egress for it all, and the `queue` orders frames into the outbox.

mod claim;
mod compare;
mod handover;
mod postponed;
mod queue;
mod repair;
mod replicas;
mod zones;

pub(crate) use self::claim::Claim;
pub use self::claim::Need;
pub(crate) use self::compare::{on_peer_event, replicate, revisit_changed_peers};
pub(crate) use self::postponed::confirm_postponed;
pub(crate) use self::queue::ReplicationQueue;
pub(crate) use self::repair::Policy;
pub(crate) use self::zones::Zones;
