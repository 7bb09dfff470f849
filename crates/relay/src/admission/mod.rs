//! Whom to admit, and where to seat them.
//!
//! A call's home decides both, from the `Load` of each relay that it is linked with. A relay
//! never refuses a viewer that has been given a seat.

mod candidate;
mod load_table;
mod shift;
#[cfg(test)]
mod tests;

pub use candidate::SEAT_KEPT;
pub use load_table::{AdmissionContext, LoadTable, Party};
use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::Catalog;
use panorelay_proto::member::Member;
use panorelay_proto::quantity::{Rate, TimeDelta};
use panorelay_proto::unit::Level;
use serde::{Deserialize, Serialize};

/// How much of the egress that would remain after losing the largest relay may be promised.
///
/// Every viewer of a call gets the base's keyframe at the same moment, and it is ten frames'
/// worth. Much above this share, that burst outlasts the viewers' playout delay.
const PROMISED_SHARE: f64 = 0.63;
/// A viewer's claim carries a keyframe of the base in this long. With [`PROMISED_SHARE`], a full
/// relay then sends one to everybody in under a third of a second, and one that has taken over
/// another's viewers in under half.
const KEYFRAME_SPAN: TimeDelta = TimeDelta::ms(450);
/// What the base's own rate does not carry in that time must go in this long, since a single
/// keyframe may be half as large again as the usual one.
const EXCESS_SPAN: TimeDelta = TimeDelta::ms(200);
/// Each frame takes a packet however small it is, which matters where the base is thin.
const FRAME_OVERHEAD_BYTES: usize = 90;
/// [`PROMISED_SHARE`] leaves room for this much of that, as a share of the base.
const ALLOWED_OVERHEAD: f64 = 0.12;
/// A little above [`PROMISED_SHARE`], so that a cluster that has lost a relay and is full stays still.
const OVERFULL_SHARE: f64 = 0.7;
/// How full a relay may become by taking over another's viewers.
const TAKEOVER_SHARE: f64 = 0.9;
/// The share of the sphere's tiles that a viewport of 90 degrees touches, with their entry chains.
const VIEWPORT_SHARE: f64 = 0.35;

/// The least quality that admission keeps room for, with any one relay lost.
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
        if self == Self::Base {
            return Rate::ZERO;
        }
        let sphere: Rate = catalog.level(Level::Low).map(|track| track.bitrate).sum();
        // Tiles' keyframes are staggered, so they need less headroom than the base's and may fill a
        // relay further.
        sphere * (VIEWPORT_SHARE * PROMISED_SHARE / TAKEOVER_SHARE)
    }

    /// All the egress that admission reserves for one viewer.
    pub fn reservation(self, cache: &Cache) -> Rate {
        base_reservation(cache) + self.tile_reservation(cache.catalog())
    }
}

/// The egress that one viewer's base needs: its bitrate, or more if the picture is so still
/// that most of that comes in keyframes.
pub fn base_reservation(cache: &Cache) -> Rate {
    let base = cache.take().base_rate;
    let excess = cache.base_keyframe_bytes().saturating_sub(base.bytes_in(KEYFRAME_SPAN));
    let overhead = Rate::of(FRAME_OVERHEAD_BYTES, cache.take().frame_interval());
    base + Rate::of(excess, EXCESS_SPAN) + (overhead - base * ALLOWED_OVERHEAD).max(Rate::ZERO)
}

/// The share of each living relay's egress that may be committed, given the capacity of the
/// members that are known to be `dead`.
pub fn threshold(members: &[Member], dead: Rate) -> f64 {
    let capacities = members.iter().filter(|member| !member.draining).map(|member| member.capacity);
    let living = capacities.clone().sum::<Rate>() - dead;
    let all_but_one = living - capacities.max().unwrap_or_default();
    // A relay that is alone has no failure to prepare for.
    PROMISED_SHARE * if all_but_one > Rate::ZERO { all_but_one / living } else { 1.0 }
}
