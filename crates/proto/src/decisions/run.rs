//! The runs of a call. A name is used again and again, and neither a decision nor a ticket may pass
//! from one use into the next.
//!
//! A run is known by how the one before it ended. So a relay that knows nothing of a call has
//! nothing to say against the run that is under way, whatever its wall clock reads.

use serde::{Deserialize, Serialize};

use super::act::Author;
use crate::room::is_default;
use crate::unit::TakeId;

/// Where the present run of a call begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(default)]
pub struct Run {
    /// When the owner last opened the call after an end, in the order of [`Author::at_ms`].
    #[serde(skip_serializing_if = "is_default")]
    pub(super) opened_ms: u64,
    /// Counts the runs since then.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) number: u32,
    /// Decisions from before this are of earlier runs.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) since_ms: u64,
    /// The last take whose tickets are void.
    #[serde(skip_serializing_if = "is_default")]
    pub(super) last_void_take: TakeId,
}

impl Run {
    /// The later of two.
    pub(super) fn merge(self, other: Self) -> Self {
        Self { last_void_take: self.last_void_take.max(other.last_void_take), ..self.max(other) }
    }

    pub(super) fn has(self, by: Author) -> bool {
        by.at_ms >= self.since_ms
    }

    /// Whether a ticket that was `issued` in that run, during that take, no longer stands for its token.
    pub fn voids(self, issued: Self, take: Option<TakeId>) -> bool {
        match take {
            Some(take) => issued.last_void_take < self.last_void_take && self.follows(take),
            None => issued.opened_ms < self.opened_ms,
        }
    }

    /// Whether a take belongs to an earlier run.
    pub fn follows(self, take: TakeId) -> bool {
        take <= self.last_void_take
    }

    /// Whether it says that the `earlier` run has ended by lying idle.
    pub fn follows_idle(self, earlier: Self) -> bool {
        self.opened_ms == earlier.opened_ms
            && self.number > earlier.number
            && self.since_ms > earlier.since_ms
    }
}
