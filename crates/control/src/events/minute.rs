//! How a call looked, minute by minute. Minutes are kept among the events, and only a visit's page reads them.

use std::collections::BTreeSet;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::usage::{ProblemKind, Reading};

/// How long a whole one lasts.
pub const MINUTE_MS: u64 = 60_000;
/// A minute has a row for so many viewers. In a larger call, those who fared worst come first.
pub const MAX_ROWS: usize = 100;
/// A link that loses this share of its packets is bad.
const BAD_LOSS: f64 = 0.05;

/// One minute of a call, or what there was of it before the call's end.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Minute {
    /// The fewest pixels around the horizon that the camera's picture had, or 0 if that is not known.
    pub width: u32,
    /// The most by which its pictures were late, if any came.
    pub lag_ms: Option<u64>,
    /// The least, likewise. Release 0.5 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub least_lag_ms: Option<u64>,
    /// What was wrong with it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub problems: BTreeSet<ProblemKind>,
    /// When the first pause in its pictures began that reaches into this minute, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_from_ms: Option<u64>,
    /// What all viewers have watched.
    #[schema(value_type = Vec<u64>)]
    pub all: Watched,
    /// The part of that which viewers with freezes or a high loss have.
    pub troubled_ms: u64,
    /// What some of them have, by id.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub viewers: Vec<(u64, Watched)>,
}

/// What one viewer or many have watched in some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 8]", into = "[u64; 8]")]
pub struct Watched {
    /// For how long.
    pub ms: u64,
    /// What they were sent.
    pub bytes: u64,
    /// The packets of that whose fate is known.
    pub packets: u64,
    /// How many of them were lost.
    pub lost_packets: u64,
    /// Their waits of over 500 ms for a picture.
    pub freezes: u64,
    /// How long those took.
    pub frozen_ms: u64,
    /// As in a [`Reading`].
    pub sharpness: [u64; 2],
}

impl Watched {
    pub(super) fn of(reading: &Reading) -> Self {
        let counts = reading.counts;
        Self {
            ms: reading.watched_ms,
            bytes: counts.bytes,
            packets: counts.packets,
            lost_packets: counts.lost_packets,
            freezes: counts.freezes,
            frozen_ms: counts.frozen_ms,
            sharpness: reading.sharpness,
        }
    }

    /// The share of the packets that was lost.
    pub fn loss(&self) -> f64 {
        self.lost_packets as f64 / self.packets.max(1) as f64
    }

    /// Whether its viewer would complain.
    pub fn is_troubled(&self) -> bool {
        self.freezes > 0 || self.loss() >= BAD_LOSS
    }

    /// The greater, the worse its viewer has fared.
    pub(super) fn badness(&self) -> (bool, u64, u64) {
        (self.is_troubled(), self.frozen_ms, self.lost_packets)
    }
}

impl From<Watched> for [u64; 8] {
    fn from(it: Watched) -> Self {
        let [sharp, most] = it.sharpness;
        [it.ms, it.bytes, it.packets, it.lost_packets, it.freezes, it.frozen_ms, sharp, most]
    }
}

impl From<[u64; 8]> for Watched {
    fn from(numbers: [u64; 8]) -> Self {
        let [ms, bytes, packets, lost_packets, freezes, frozen_ms, sharp, most] = numbers;
        Self { ms, bytes, packets, lost_packets, freezes, frozen_ms, sharpness: [sharp, most] }
    }
}

impl AddAssign for Watched {
    fn add_assign(&mut self, more: Self) {
        let [own, more] = [*self, more].map(<[u64; 8]>::from);
        *self = std::array::from_fn::<_, 8, _>(|nth| own[nth].saturating_add(more[nth])).into();
    }
}
