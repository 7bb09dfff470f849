//! Which cluster a store belongs to.
//!
//! A cluster's id is a random number that outlasts rebuilds. Only an operator's command gives a store one.
//! fd232922 could give a cluster several, and any of them identifies it.

use std::collections::BTreeSet;

use panorelay_store::{Applied, Op, Outcome, Revision};

use crate::results::Results;

pub(crate) const KEY: &str = "cluster";
/// The prefix of the keys of [`fence`].
pub(crate) const FENCES: &str = "clusters/";
/// The prefix of the calls' records.
pub const CALLS: &str = "calls/";

/// An empty key that exists only in the store of one cluster. Transactions compare this and not [`KEY`], whose
/// revision is likely to be the same in every store.
pub(crate) fn fence(id: u64) -> String {
    format!("{FENCES}{id}")
}

/// A transaction that does `ops` in the store of this cluster, and nothing in any other.
pub fn fenced(id: u64, ops: Vec<Op>) -> Vec<Op> {
    let unchanged = vec![(fence(id), Revision::ABSENT)];
    vec![Op::If { unchanged, then: Vec::new(), otherwise: ops }]
}

/// What the operations of a [`fenced`] transaction gave, unless the store is not that cluster's.
pub fn unfenced(mut applied: Applied) -> Option<Applied> {
    let Some(Outcome::Otherwise(outcomes)) = applied.outcomes.pop() else { return None };
    Some(Applied { outcomes, ..applied })
}

/// The ids with commas, as `catalog restore --id` takes them.
pub fn list(ids: &BTreeSet<u64>) -> String {
    Vec::from_iter(ids.iter().map(u64::to_string)).join(",")
}

/// The operations that read the ids.
pub(crate) fn get_ids() -> Vec<Op> {
    vec![Op::Get(KEY.into())]
}

/// The ids that a transaction has read among other things.
pub(crate) fn ids_in(results: &Results) -> BTreeSet<u64> {
    results.value(KEY).ok().flatten().unwrap_or_default()
}
