//! Which cluster a store belongs to.
//!
//! A cluster's id is a random number that outlasts rebuilds. Only an operator's command gives a store one.
//! fd232922 could give a cluster several, and any of them identifies it.

use std::collections::BTreeSet;

use panorelay_store::{Applied, Op, Outcome, Revision};

use crate::results::{Results, if_unchanged};

pub(crate) const KEY: &str = "cluster";
/// The one of its ids, as text, that names the cluster's folder of events. No id that is added changes it.
pub const NAME: &str = "cluster-name";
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

/// The [`NAME`] of a cluster that has stored none: the id that sorts first as text, as in release 0.5.
pub(crate) fn default_name(ids: &BTreeSet<u64>) -> Option<String> {
    ids.iter().map(u64::to_string).min()
}

/// The write that stores the cluster's [`NAME`], unless it has one.
pub fn keep_name(name: &str) -> Op {
    if_unchanged(NAME.into(), Revision::ABSENT, vec![Op::Put(NAME.into(), name.into())])
}

/// The transaction that reads the cluster's name.
pub fn get_name() -> Vec<Op> {
    vec![Op::Get(NAME.into()), Op::Get(KEY.into())]
}

/// The name that [`get_name`] has read, or else the one that is to be stored. A store without ids has none.
pub fn name_in(applied: Applied) -> Option<String> {
    let results = Results::new(get_name(), applied);
    let stored = results.entry(NAME).and_then(|it| String::from_utf8(it.value.clone()).ok());
    stored.or_else(|| default_name(&ids_in(&results)))
}

/// The operations that read the ids.
pub(crate) fn get_ids() -> Vec<Op> {
    vec![Op::Get(KEY.into())]
}

/// The ids that a transaction has read among other things.
pub(crate) fn ids_in(results: &Results) -> BTreeSet<u64> {
    results.value(KEY).ok().flatten().unwrap_or_default()
}
