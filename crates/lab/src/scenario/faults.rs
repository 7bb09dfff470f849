//! What a scenario can do to relays, and to the store that holds the catalog.

use serde::{Deserialize, Serialize};

use super::Target;

/// Something done to a relay, or to every relay of a zone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// The kind of fault.
    pub kind: FaultKind,
    /// The relay that it strikes.
    #[serde(default)]
    pub relay: Target,
    /// The relay comes back after so long; never without it.
    pub for_s: Option<f64>,
}

/// The ways in which a relay fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaultKind {
    /// The relay dies, and nobody is told.
    Kill,
    /// The relay stops, and later goes on where it was.
    Pause,
    /// The relay lives, and all its packets are lost.
    Isolate,
    /// The relay dies, and its disk is erased.
    Wipe,
    /// The relay is asked to hand over its work and leave.
    Drain,
}

/// Something done to the store that holds the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CatalogFault {
    /// The kind of fault.
    pub kind: CatalogFaultKind,
    /// The store is well again after so long.
    pub for_s: f64,
    /// The backup of a restore was taken so long before the fault.
    #[serde(default)]
    pub backup_age_s: f64,
    /// Whether an operator runs `panorelay catalog rebuild` before relays reach the store again.
    #[serde(default)]
    pub rebuild: bool,
}

/// The ways in which the store fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CatalogFaultKind {
    /// It does nothing, and comes back as it was.
    Outage,
    /// It has no leader. Half of all requests are lost, and the rest are carried out once it has one.
    Election,
    /// Half of all requests are lost, lose their replies or land seconds late.
    Flaky,
    /// It does nothing, and comes back empty.
    Lose,
    /// It does nothing, and comes back from a backup.
    Restore,
}
