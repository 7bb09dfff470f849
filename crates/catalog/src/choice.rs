//! Of two stores that both have a cluster's catalog, the one that was chosen last is in force.
//!
//! A move leaves the former store as it was, and a node whose settings were forgotten would go on using it. Such a
//! node learns from most relays that they use one which was restored later, and marks its own store as abandoned, which shuts all nodes out.

use std::collections::BTreeSet;

use panorelay_store::{Applied, Op};
use serde::{Deserialize, Serialize};

use crate::cluster_id;
use crate::interface::CatalogError;
use crate::keys;
use crate::rebuild::Epoch;
use crate::results::Results;

pub const KEY: &str = "choice";

/// The value of [`KEY`]. Its dates are in milliseconds since 1970.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Choice {
    /// When this store was last restored. No node dates a store, since it may have come there by a wrong setting.
    pub chosen_ms: u64,
    /// When another was, as far as a node of this one has heard.
    pub other_ms: u64,
}

impl Choice {
    pub fn is_abandoned(self) -> bool {
        self.other_ms > self.chosen_ms
    }
}

/// What tells one store from another. Nodes of one store read the same, unless it changes in between.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The ids of its cluster.
    pub ids: BTreeSet<u64>,
    /// The number of its epoch.
    pub epoch: Option<u64>,
    /// When it was last chosen.
    pub chosen_ms: u64,
}

impl Standing {
    /// The transaction that reads it. That is small, however many relays there are.
    pub fn ops() -> Vec<Op> {
        [cluster_id::KEY, keys::EPOCH, KEY].map(|key| Op::Get(key.into())).into()
    }

    /// Decodes the result of [`Self::ops`].
    pub fn read(applied: Applied) -> Result<Self, CatalogError> {
        let results = Results::new(Self::ops(), applied);
        let epoch: Option<Epoch> = results.value(keys::EPOCH)?;
        Ok(Self {
            ids: results.value(cluster_id::KEY)?.unwrap_or_default(),
            epoch: epoch.map(|it| it.number),
            chosen_ms: results.value::<Choice>(KEY)?.unwrap_or_default().chosen_ms,
        })
    }

    /// Whether `other` is of another store of the same cluster. Read this one before and after `other`, and
    /// ask only if it has not changed.
    pub fn is_rival(&self, other: &Self) -> bool {
        self != other && !self.ids.is_disjoint(&other.ids)
    }
}
