//! What a shard counts for the metrics.

use std::collections::BTreeMap;

use panorelay_proto::wire::Reason;
use serde::{Deserialize, Serialize};

/// Totals since a shard started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// Viewers' reports used.
    pub reports: u64,
    /// Viewers' reports dropped for coming too fast.
    pub reports_dropped: u64,
    /// Newcomers admitted.
    pub admitted: u64,
    /// Refusals sent, apart from those that are [busy](panorelay_proto::wire::Refusal::busy).
    pub refused: BTreeMap<Reason, u64>,
    /// Those others.
    #[serde(default)]
    pub refused_busy: u64,
    /// Times that a viewer on standby here asked for media.
    pub takeovers: u64,
    /// Bytes of media sent to viewers.
    pub bytes_to_viewers: u64,
    /// Bytes of media sent to other relays.
    pub bytes_to_relays: u64,
    /// Bytes of new units received from cameras and other relays.
    pub bytes_in: u64,
    /// The work of choosing units for viewers and for trunks, in steps along chains.
    #[serde(skip)]
    pub steps: u64,
    /// The bursts to viewers that the widest gaps would have saved.
    #[serde(skip)]
    pub spare_bursts: f64,
}
