//! The visit that a take belongs to, and how much of it a deletion covers.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::member::RelayId;

/// A take's visit, as the catalog has decided it once and for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub struct VisitTag {
    /// The id of the visit, which is that of its recording. No other visit of the call has it.
    pub id: u64,
    /// A number that changes whenever the call is ended or opened again, as it was when the take began.
    /// None if that is in doubt. Later takes join by their times only while the call still has this number.
    pub term: Option<u64>,
    /// An id of the cluster that has recorded the take, if that is known.
    pub cluster: Option<u64>,
    /// When the API had made the call in which it was recorded, in seconds since 1970, or else 0.
    pub call_made_s: u64,
}

impl VisitTag {
    /// Stands for the cluster of an old take that nothing shows to be this one's.
    pub const OTHER_CLUSTER: u64 = 0;

    /// An id of the cluster that began the visit, unless nothing says whose it is.
    pub fn maker(self) -> Option<u64> {
        self.cluster.filter(|&id| id != Self::OTHER_CLUSTER)
    }
}

/// That fd232922 has brought a take to the disks of a cluster, which owns its copy from then on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Import {
    /// An id of that cluster.
    pub cluster: u64,
    /// When it came, in milliseconds since 1970, if that is known.
    pub at_ms: Option<u64>,
}

/// What a deletion covers. Of two, the wider stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Extent {
    /// Only the saved frames that an expiry knew of. A camera that returns saves its others anew.
    Known {
        /// How many those are. The catalog refuses the deletion if the take has more.
        frames: usize,
    },
    /// One take, with whatever of it is not saved yet.
    #[default]
    Take,
    /// Every take of its visit, and any that turns up later of one of their streams.
    Visit,
}

/// Where there may be more of a call than the catalog has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingInput {
    /// The takes and streams in ingests' spools.
    pub spooled: Vec<SpooledInput>,
    /// When an ingest last said that it has the camera, in milliseconds since 1970.
    pub camera_ms: Option<u64>,
    /// The relays that the catalog does not hear from, and that may only be cut off.
    pub unheard: BTreeSet<RelayId>,
}

impl PendingInput {
    /// For how long after `camera_ms` the camera counts as being there.
    pub const CAMERA_LIFE_MS: u64 = 120_000;
}

/// One take or stream in a spool. Times are in milliseconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpooledInput {
    /// When it began. That is a take's number.
    pub began_ms: u64,
    /// The time around that in which the call was neither ended nor opened again.
    pub term_ms: RangeInclusive<u64>,
}
