//! Whom to admit, and where to assign them.
//!
//! A call's home decides both, from the `Load` of each relay that it is linked with. A relay
//! never refuses a viewer that has been given an assignment.

mod candidate;
mod gathering;
mod load_table;
mod manners;
mod migration;
pub mod params;
mod partners;
mod reserve;
mod stock;
#[cfg(test)]
mod tests;

pub use candidate::AdmissionContext;
pub(crate) use gathering::Gathering;
pub use load_table::{Applicant, LoadTable};
pub(crate) use manners::Manners;
use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::Catalog;
use panorelay_proto::room::RoomState;
use panorelay_proto::unit::Level;
use panorelay_proto::units::Rate;
pub(crate) use partners::draw_standby;
pub(crate) use reserve::worst_failure;
pub use reserve::{surviving_share, threshold};
use serde::{Deserialize, Serialize};
pub(crate) use stock::Stock;

use crate::admission::params::params;
pub use crate::cpu::ProcessLoad;
use crate::params::room::params as room_params;

/// Each frame takes a packet however small it is, which matters where the base is thin.
const FRAME_OVERHEAD_BYTES: usize = 90;
/// A catalog's low level is believed up to this, twice that of 8K, before any of it has come.
const USUAL_LOW_RATE: Rate = Rate::mbps(20.0);

/// The least quality that admission keeps room for, with any one relay or zone lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Floor {
    /// The base.
    Base,
    /// The base, and the viewport's tiles at the low level.
    Low,
}

impl Floor {
    /// The egress that admission reserves for one viewer's tiles.
    pub fn tile_reservation(self, catalog: &Catalog) -> Rate {
        self.share_of(catalog.level(Level::Low).map(|track| track.bitrate).sum())
    }

    /// What one viewer is reserved of a low level that takes this for the whole `sphere`.
    fn share_of(self, sphere: Rate) -> Rate {
        if self == Self::Base {
            return Rate::ZERO;
        }
        // Tiles' keyframes are staggered, so they need less headroom than the base's and may fill a
        // relay further.
        sphere * (params().viewport_share * params().committed_share / params().takeover_share)
    }

    /// All the egress that admission reserves for one viewer.
    pub fn reservation(self, cache: &Cache) -> Rate {
        let most = self.share_of(cache.credible_rate(Some(Level::Low)).max(USUAL_LOW_RATE));
        base_reservation(cache) + self.tile_reservation(cache.catalog()).min(most)
    }
}

/// The egress that one viewer's base needs: its bitrate, or more if the picture is so still
/// that most of that comes in keyframes.
pub fn base_reservation(cache: &Cache) -> Rate {
    let base = cache.base_rate();
    let excess = cache.base_keyframe_bytes().saturating_sub(base.bytes_in(params().keyframe_time));
    let overhead = Rate::of(FRAME_OVERHEAD_BYTES, cache.take().frame_interval());
    base + Rate::of(excess, params().keyframe_excess_time)
        + (overhead - base * params().allowed_overhead).max(Rate::ZERO)
}

/// The egress that one listener needs for the voices of those whose microphones are on.
pub fn voice_reservation(room: &RoomState) -> Rate {
    let microphones =
        room.participants.iter().filter(|it| it.microphone).take(room_params().speakers);
    steady_reservation(room_params().voice_reservation * microphones.count() as f64)
}

/// What is reserved for a flow that has no bursts like the base's keyframes, and so may fill a relay further.
pub fn steady_reservation(bitrate: Rate) -> Rate {
    bitrate * (params().committed_share / params().takeover_share)
}
