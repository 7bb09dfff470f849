//! Adding up results that were found on different threads.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::history::ByteSeries;
use crate::report::{Example, Violations};

/// A result that can absorb another of its kind, in any order.
pub trait Merge {
    fn merge(&mut self, other: &Self);
}

impl Merge for BTreeSet<usize> {
    fn merge(&mut self, other: &Self) {
        *self = self.union(other).copied().take(EXAMPLES).collect();
    }
}

impl Merge for u64 {
    fn merge(&mut self, other: &Self) {
        *self += other;
    }
}

impl Merge for Histogram {
    fn merge(&mut self, other: &Self) {
        Self::merge(self, other);
    }
}

impl Merge for ByteSeries {
    fn merge(&mut self, other: &Self) {
        Self::merge(self, other);
    }
}

impl Merge for Violations {
    fn merge(&mut self, other: &Self) {
        self.sphere += other.sphere;
        self.freeze += other.freeze;
        self.mixed += other.mixed;
        self.order += other.order;
        self.corrupt += other.corrupt;
        self.saved_early += other.saved_early;
        self.saved_lost += other.saved_lost;
        self.evicted += other.evicted;
    }
}

impl<T: Merge> Merge for Vec<T> {
    fn merge(&mut self, other: &Self) {
        self.iter_mut().zip(other).for_each(|(ours, theirs)| ours.merge(theirs));
    }
}

impl<T: Merge, const N: usize> Merge for [T; N] {
    fn merge(&mut self, other: &Self) {
        self.iter_mut().zip(other).for_each(|(ours, theirs)| ours.merge(theirs));
    }
}

impl<K: Copy + Ord, T: Default + Merge> Merge for BTreeMap<K, T> {
    fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(&key, theirs)| self.entry(key).or_default().merge(theirs));
    }
}

/// How many examples a report names, of each cause of late turns and of viewers with a violation.
pub(super) const EXAMPLES: usize = 8;

/// The maximum of the values seen.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Most<T>(pub T);

impl<T: Copy + Ord> Most<T> {
    pub fn see(&mut self, value: T) {
        self.0 = self.0.max(value);
    }
}

impl<T: Copy + Ord> Merge for Most<T> {
    fn merge(&mut self, other: &Self) {
        self.see(other.0);
    }
}

/// The first few examples, by viewer and time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Examples(pub Vec<Example>);

impl Merge for Examples {
    fn merge(&mut self, other: &Self) {
        self.0.extend(&other.0);
        self.0.sort();
        self.0.truncate(EXAMPLES);
    }
}
