//! Why a client changed relays, or was asked to. Causes are only logged and counted.

use serde::{Deserialize, Serialize};

/// Why a viewer left its edge, or a camera one of its homes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SwitchCause {
    /// The relay stopped answering: it died, paused, or the path to it failed.
    Silent,
    /// The connection to the relay was closed.
    Closed,
    /// The relay said that it cannot reach any other relay.
    Partitioned,
    /// The relay answered, but had no media to send.
    NoMedia,
    /// The relay is draining, or its recorder cannot save.
    Leaving,
    /// The cluster asked for the change, with a `migrate` message.
    Asked,
}

impl SwitchCause {
    /// Every cause, so that a metric can show each before it first occurs.
    pub const ALL: [Self; 6] =
        [Self::Silent, Self::Closed, Self::Partitioned, Self::NoMedia, Self::Leaving, Self::Asked];
}

/// Why the cluster asks a viewer to migrate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MigrationCause {
    /// Its edge carries more bases than admission allows, as after a failover.
    Overload,
    /// Its edge is much busier than another edge of the same call.
    Imbalance,
    /// Its standby could not carry all the viewers that one failure would send there.
    StandbyOverload,
    /// Its standby is in its edge's zone, or one of the two is in another region, as after an outage.
    Placement,
    /// Its call is on more relays than it needs, as after an outage.
    Scattered,
    /// It has found an overloaded relay by chance, and its call is likely to be at another.
    Stray,
}

impl MigrationCause {
    /// Every cause, so that a metric can show each before it first occurs.
    pub const ALL: [Self; 6] = [
        Self::Overload,
        Self::Imbalance,
        Self::StandbyOverload,
        Self::Placement,
        Self::Scattered,
        Self::Stray,
    ];
}
