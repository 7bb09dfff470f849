//! Which relays may be serving a take. An order is confirmed only once those have it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::call::Homes;
use crate::member::RelayId;
use crate::unit::TakeId;

/// The relays that may have a take's camera. Within a take both sets only grow, so copies merge in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hosts {
    /// The take.
    pub take: TakeId,
    /// Those for which an order must wait.
    pub relays: BTreeSet<RelayId>,
    /// Those of them that every later order is sure to learn of. Only they may serve the take.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub cleared: BTreeSet<RelayId>,
}

/// What one relay tells another of a call's hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Testimony {
    /// Those that it knows of.
    #[serde(flatten)]
    pub hosts: Hosts,
    /// Whether its disk lacks them, so that a restart would lose them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unsaved: bool,
    /// Whether its disk is so new that a relay which is down may serve a take that it never saw.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_new_disk: bool,
    /// For how many more milliseconds a guide's lock may stand that has lapsed by the date alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt_ms: Option<u32>,
}

impl Hosts {
    /// These relays for a take, none of them cleared.
    pub fn proposed(take: TakeId, relays: impl IntoIterator<Item = RelayId>) -> Self {
        Self { take, relays: relays.into_iter().collect(), cleared: BTreeSet::new() }
    }

    /// The same hosts, all of them cleared.
    pub fn all_cleared(&self) -> Self {
        Self { cleared: self.relays.clone(), ..self.clone() }
    }

    /// Takes in another copy, unless that is of an earlier take. Returns whether anything was new.
    pub fn merge(&mut self, other: &Self) -> bool {
        let is_known = self.covers(other) && self.cleared.is_superset(&other.cleared);
        if is_known || other.take < self.take {
            return false;
        }
        if other.take > self.take {
            *self = Self::proposed(other.take, []);
        }
        self.relays.extend(&other.relays);
        self.cleared.extend(&other.cleared);
        true
    }

    /// Whether it names every relay that `other` does, for the same take.
    pub fn covers(&self, other: &Self) -> bool {
        self.take == other.take && self.relays.is_superset(&other.relays)
    }

    /// Whether a relay may serve the take of these homes: if it is cleared, or all that it can get frames from are.
    pub fn clears(&self, relay: RelayId, homes: &Homes) -> bool {
        let is_cleared = |relay| self.cleared.contains(&relay);
        self.take == homes.take.id && (is_cleared(relay) || homes.relays().all(is_cleared))
    }
}
