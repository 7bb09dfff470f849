//! One node's copy of all calls. Admission goes by it, and so never waits for the catalog.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use panorelay_proto::call::CallName;
use parking_lot::RwLock;

use crate::call::Call;

/// The most records that are read under one lock. A shard must not wait behind a listing.
const PAGE: usize = 256;

/// The records of a cluster's calls, as far as this node has heard.
#[derive(Default)]
pub struct Calls {
    records: RwLock<BTreeMap<CallName, Arc<Call>>>,
    is_partial: AtomicBool,
    withdrawals: AtomicU64,
}

/// What taking in a record has changed.
pub struct Change {
    /// The record as it was, or an empty one.
    pub before: Arc<Call>,
    /// The record as it is now.
    pub after: Arc<Call>,
    /// Whether two copies were joined, so that no other node has the result yet.
    pub is_merged: bool,
}

impl Calls {
    /// The record under a name, even if its call is deleted or [only shared](Call::is_only_shared).
    pub fn get(&self, name: &CallName) -> Option<Arc<Call>> {
        self.records.read().get(name).cloned()
    }

    /// Every record, in the order of their names.
    pub fn all(&self) -> Vec<(CallName, Arc<Call>)> {
        let mut all = Vec::<(CallName, _)>::new();
        loop {
            let (count, records) = (all.len(), self.records.read());
            let start = all.last().map_or(Unbounded, |(last, _)| Excluded(last.clone()));
            let page = records.range((start, Unbounded)).take(PAGE);
            all.extend(page.map(|(name, call)| (name.clone(), call.clone())));
            if all.len() < count + PAGE {
                return all;
            }
        }
    }

    /// Goes from now on by whatever a record adds to the one that is known.
    pub fn absorb(&self, name: &CallName, mut call: Arc<Call>) -> Option<Change> {
        let (mut records, mut is_merged) = (self.records.write(), false);
        if let Some(known) = records.get(name).filter(|known| **known != call) {
            let (earlier, later) =
                if call.version > known.version { (known, &call) } else { (&call, known) };
            let merged = later.merged_with(earlier);
            is_merged = merged.is_some();
            call = merged.map_or_else(|| later.clone(), Arc::new);
        }
        if records.get(name) == Some(&call) {
            return None;
        }
        let before = records.insert(name.clone(), call.clone()).unwrap_or_default();
        if !before.rules.withdraws_the_same(&call.rules) {
            self.withdrawals.fetch_add(1, Ordering::SeqCst);
        }
        Some(Change { before, after: call, is_merged })
    }

    /// A number that grows whenever a token may have been withdrawn or let in again.
    pub fn generation(&self) -> u64 {
        self.withdrawals.load(Ordering::SeqCst)
    }

    /// Whether it has been told of all the cluster's calls, as of any time.
    pub fn is_whole(&self) -> bool {
        !self.is_partial.load(Ordering::SeqCst)
    }

    /// Notes whether it [is whole](Self::is_whole).
    pub fn set_whole(&self, is_whole: bool) {
        self.is_partial.store(!is_whole, Ordering::SeqCst);
    }
}
