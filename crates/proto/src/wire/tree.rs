//! What a relay and its parent say to each other in the trees that distribute a call.
//!
//! Each home is the root of one tree, and every relay of the call has a parent in both.

use serde::{Deserialize, Serialize};

use crate::member::RelayId;
use crate::unit::TakeId;

/// Which tracks one relay pulls from another. Each includes the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Want {
    /// No track.
    #[default]
    Nothing,
    /// The base and the sound.
    Base,
    /// The base, the sound, and the levels that may be recorded.
    Recorded,
    /// Every track.
    All,
}

/// What a relay asks of one that it has dialled. While it wants anything, it is that one's child.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Pull {
    /// Of which take.
    pub take: TakeId,
    /// Which tracks.
    pub want: Want,
    /// The root of the tree in which it is a child.
    pub home: RelayId,
    /// Whether it takes that to be the second home, and not the ingest.
    pub is_second: bool,
    /// Whether other relays may be referred to it.
    pub can_forward: bool,
    /// How many relays are below it in that tree.
    pub descendants: u32,
}

/// What a parent tells a child, whenever it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Route {
    /// The relays that media passes, from the home to the parent. Empty while it does not get through.
    pub path: Vec<RelayId>,
    /// How long media takes on that path to cross between regions, in milliseconds.
    pub inter_region_delay_ms: u16,
    /// The relay that the child should have as its parent instead. It is served until it does.
    pub referral: Option<RelayId>,
}
