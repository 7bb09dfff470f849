//! Reads a page of records, and in the same transaction the progress of all their writers.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Key;
use panorelay_store::{Entry, List, MAX_OPS, Op, Revision};

use crate::interface::{CatalogError, Scope};
use crate::progress::ProgressByTake;
use crate::record::Record;
use crate::results::Results;
use crate::{encoding, keys};

/// The most takes in one page.
pub const MAX_PAGE: usize = 500;

/// A take's record with its writers' progress merged in.
#[derive(Clone, Debug)]
pub struct Item {
    pub key: Key,
    pub record: Record,
    pub revision: Revision,
    /// Whether only the archive has the take.
    pub is_retired: bool,
}

/// Takes by ascending key, and the last key if more follow.
#[derive(Debug)]
pub struct Page {
    pub items: Vec<Item>,
    /// An error for each record that cannot be decoded.
    pub damaged: Vec<CatalogError>,
    pub next: Option<Key>,
}

/// The reading of one page. It takes a second transaction if the first finds takes with writers.
#[derive(Clone, Debug)]
pub struct Lookup {
    lists: Vec<List>,
    limit: usize,
    writers: BTreeSet<RelayId>,
}

impl Lookup {
    /// Reads records of any kind.
    pub fn new(scope: &Scope, after: Option<&Key>, limit: usize) -> Self {
        Self::under(&[keys::TAKES, keys::RETIRED], scope, after, limit)
    }

    /// Leaves out the records that are retired.
    pub fn for_audit(after: Option<&Key>) -> Self {
        Self::under(&[keys::TAKES], &Scope::All, after, MAX_PAGE)
    }

    fn under(prefixes: &[&str], scope: &Scope, after: Option<&Key>, limit: usize) -> Self {
        let limit = limit.clamp(1, MAX_PAGE);
        let list = |&prefix| List {
            after: after.map(|key| keys::take(prefix, key)),
            ..List::under(keys::scope(prefix, scope), limit)
        };
        let lists = prefixes.iter().map(list).collect();
        Self { lists, limit, writers: BTreeSet::new() }
    }

    /// The first entries of all lists together, by ascending take, and whether more follow.
    fn merged<'a>(&'a self, results: &'a Results) -> (Vec<&'a Entry>, bool) {
        let mut entries: Vec<_> =
            self.lists.iter().flat_map(|it| results.under(&it.prefix)).collect();
        entries.sort_by_key(|entry| entry.key.rsplit('/').next());
        let has_more = entries.len() > self.limit
            || self.lists.iter().any(|list| results.has_more(&list.prefix) == Some(true));
        entries.truncate(self.limit);
        (entries, has_more)
    }

    fn reads_all_progress(&self) -> bool {
        self.writers.len() > MAX_OPS / 2
    }

    pub fn ops(&self) -> Vec<Op> {
        let mut ops = Vec::from_iter(self.lists.iter().cloned().map(Op::List));
        if self.reads_all_progress() {
            ops.extend(keys::list_relays(keys::PROGRESS, Revision::ABSENT));
        } else {
            ops.extend(self.writers.iter().map(|&writer| Op::Get(keys::progress(writer))));
        }
        ops
    }

    /// The page, or none if [`Self::ops`] must be run again.
    pub fn absorb(&mut self, results: &Results) -> Result<Option<Page>, CatalogError> {
        let (mut items, mut damaged, mut last) = (Vec::new(), Vec::new(), None);
        let (entries, has_more) = self.merged(results);
        for entry in entries {
            let key = keys::take_of(&entry.key);
            let is_retired = entry.key.starts_with(keys::RETIRED);
            last = key.clone().or(last);
            match key.zip(encoding::decode(&entry.value)) {
                Some((key, record)) => {
                    items.push(Item { key, record, revision: entry.revision, is_retired })
                }
                None => damaged.push(CatalogError::Unreadable(entry.key.clone())),
            }
        }
        let writers: BTreeSet<_> = items.iter().flat_map(|it| it.record.writers.clone()).collect();
        if !self.reads_all_progress() && !writers.is_subset(&self.writers) {
            self.writers.extend(writers);
            return Ok(None);
        }
        let mut progress = BTreeMap::<_, ProgressByTake>::new();
        for writer in writers {
            progress.insert(writer, results.value(&keys::progress(writer))?.unwrap_or_default());
        }
        for Item { key, record, .. } in &mut items {
            let entries = record.writers.iter().filter_map(|writer| progress[writer].get(key));
            entries.for_each(|entry| record.progress.merge(entry));
        }
        Ok(Some(Page { items, damaged, next: last.filter(|_| has_more) }))
    }
}
