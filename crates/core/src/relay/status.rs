//! What a shard says about itself.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::call::CallName;
use crate::member::RelayId;
use crate::quantity::Rate;
use crate::unit::TakeId;
use crate::wire::Reason;

/// One shard at one moment. A relay's status is the sum of its shards'.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The calls that it has any part in.
    pub calls: Vec<CallStatus>,
    /// How much more in bases the whole relay would admit. The same on every shard.
    pub room: Rate,
    /// The rate to which a short egress or CPU holds each viewer; none if neither is short.
    pub cap: Option<Rate>,
    /// Whether it is sending everyone away.
    pub draining: bool,
    /// Totals since it started.
    pub counters: Counters,
}

/// A shard's part in one call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallStatus {
    /// The call.
    pub call: CallName,
    /// Its take, if known.
    pub take: Option<TakeId>,
    /// The home that gets every track from the camera, if known.
    pub ingest: Option<RelayId>,
    /// The other home, which is the recorder if the call is recorded.
    pub second: Option<RelayId>,
    /// Whether it is recorded.
    pub record: bool,
    /// Whether its camera is connected to this shard.
    pub camera: bool,
    /// The viewers that this shard is sending to.
    pub viewers: usize,
    /// The viewers whose standby it is.
    pub standbys: usize,
    /// The size of its cache. Shards of one relay share the units themselves.
    pub cache_bytes: usize,
}

/// Totals since a shard started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// Viewers' reports used.
    pub reports: u64,
    /// Viewers' reports dropped for coming too fast.
    pub reports_dropped: u64,
    /// Newcomers admitted.
    pub admitted: u64,
    /// Refusals sent.
    pub refused: BTreeMap<Reason, u64>,
    /// Times that a viewer on standby here asked for media.
    pub takeovers: u64,
    /// Bytes of media sent to viewers.
    pub bytes_to_viewers: u64,
    /// Bytes of media sent to other relays.
    pub bytes_to_relays: u64,
    /// Bytes of new units received from cameras and other relays.
    pub bytes_in: u64,
}
