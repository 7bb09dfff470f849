//! The takes that have lost frames, which every disk remembers.
//!
//! Only its record may know of such a take. A catalog that is refilled from the disks would lack it, and reads of
//! its call would then succeed without it.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::Key;
use panorelay_proto::unit::checksum;
use serde::{Deserialize, Serialize};

use crate::{groups, keys};

/// For each group of calls that has such takes, the sum of their keys' hashes. A group has no sum if its records
/// have been lost too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostTakes(BTreeMap<u64, Option<u32>>);

impl LostTakes {
    pub fn add(&mut self, key: &Key) {
        let sum = self.0.entry(groups::of(&key.call)).or_default().get_or_insert(0);
        *sum = sum.wrapping_add(checksum(keys::take("", key).as_bytes()));
    }

    /// These, and the takes of the `forgotten` groups.
    pub fn with_forgotten(&self, forgotten: &BTreeSet<u64>) -> Self {
        Self(self.0.clone().into_iter().chain(forgotten.iter().map(|&it| (it, None))).collect())
    }

    /// The groups in which a store may lack some of these, if its last audit has found those `audited`.
    pub fn forgotten_by(&self, audited: &Self) -> impl Iterator<Item = u64> {
        let differing = self.0.iter().filter(|&(group, sum)| audited.0.get(group) != Some(sum));
        differing.map(|(&group, _)| group)
    }
}
