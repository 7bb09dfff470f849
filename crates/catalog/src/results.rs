//! A transaction's outcomes by key, so that the parts which share a transaction can each find their own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use panorelay_store::{Applied, Entry, Op, Outcome, Revision, Term};
use serde::de::DeserializeOwned;

use crate::encoding;
use crate::interface::CatalogError;

/// Does `then` only if a key still has a revision.
pub fn if_unchanged(key: String, revision: Revision, then: Vec<Op>) -> Op {
    Op::If { unchanged: vec![(key, revision)], then, otherwise: Vec::new() }
}

/// Writes a key whose existence or revision says all.
pub fn put_empty(key: impl Into<String>) -> Op {
    Op::Put(key.into(), Vec::new())
}

/// What one transaction read and wrote.
#[derive(Debug, Default)]
pub struct Results {
    /// The store's revision afterwards.
    pub revision: Revision,
    pub term: Term,
    read: BTreeMap<String, Option<Entry>>,
    /// The prefixes that were listed, and whether each has more keys.
    listed: BTreeMap<String, bool>,
    written: BTreeSet<String>,
}

impl Results {
    /// Pairs the outcomes with the operations that they answer.
    pub fn new(ops: Vec<Op>, applied: Applied) -> Self {
        let mut results =
            Self { revision: applied.revision, term: applied.term, ..Self::default() };
        results.add(ops, applied.outcomes);
        results
    }

    fn add(&mut self, ops: Vec<Op>, outcomes: Vec<Outcome>) {
        for pair in ops.into_iter().zip(outcomes) {
            match pair {
                (Op::Get(key), Outcome::Got(entry)) => drop(self.read.insert(key, entry)),
                (Op::List(list), Outcome::Listed(page)) => {
                    self.listed.insert(list.prefix, page.has_more);
                    self.read.extend(page.entries.into_iter().map(|it| (it.key.clone(), Some(it))));
                }
                (Op::Put(key, _) | Op::Delete(key), Outcome::Written) => {
                    self.written.insert(key);
                }
                (Op::If { then: ops, .. }, Outcome::Then(outcomes))
                | (Op::If { otherwise: ops, .. }, Outcome::Otherwise(outcomes)) => {
                    self.add(ops, outcomes);
                }
                (op, outcome) => unreachable!("the store answered {op:?} with {outcome:?}"),
            }
        }
    }

    /// Whether a key was read, be it present or not.
    pub fn was_read(&self, key: &str) -> bool {
        self.read.contains_key(key)
    }

    /// Whether a key was put or deleted.
    pub fn was_written(&self, key: &str) -> bool {
        self.written.contains(key)
    }

    /// A key's entry, if it was read and is present.
    pub fn entry(&self, key: &str) -> Option<&Entry> {
        self.read.get(key)?.as_ref()
    }

    /// The revision of a key that was read.
    pub fn revision_of(&self, key: &str) -> Revision {
        self.entry(key).map_or(Revision::ABSENT, |entry| entry.revision)
    }

    /// The value of a key that was read.
    pub fn value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>, CatalogError> {
        self.entry(key).map(encoding::read).transpose()
    }

    /// The entries that were read under a prefix, by ascending key.
    pub fn under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a Entry> {
        self.read_under(prefix).filter_map(|key| self.entry(key))
    }

    /// The keys that were read under a prefix, present or not.
    pub fn read_under<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a String> {
        let from_prefix = self.read.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        from_prefix.map(|(key, _)| key).take_while(move |key| key.starts_with(prefix))
    }

    /// Whether the listing of a prefix left keys out. None if it was not listed.
    pub fn has_more(&self, prefix: &str) -> Option<bool> {
        self.listed.get(prefix).copied()
    }
}

/// Whether a transaction of one conditional write has changed the store.
pub fn took_effect(applied: &Applied) -> bool {
    matches!(applied.outcomes[..], [Outcome::Then(_)])
}
