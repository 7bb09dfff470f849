//! A store in memory, for the simulator and for tests.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Bound;

use crate::evaluate::{Table, evaluate};
use crate::limits::check_limits;
use crate::transaction::{Applied, Entry, Op, Reply, Request, Revision, StoreError, Term};

/// A store that answers at once. A new one is a store that was lost.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct MemoryStore {
    /// Its present term.
    pub term: Term,
    /// Whether it is at its quota, as etcd is from 3.5.33, 3.6.14 and 3.7.1 on. It then still reads and
    /// deletes, and refuses a transaction with a put in any branch.
    pub is_full: bool,
    revision: Revision,
    entries: BTreeMap<String, Entry>,
}

/// A clone is a copy of the store's files, which begins the next term when it is put to use.
impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        let mut copy = Self { entries: self.entries.clone(), ..*self };
        copy.restart();
        copy
    }
}

impl MemoryStore {
    /// Begins the next term, as etcd does at a restart or an election.
    pub fn restart(&mut self) {
        self.term.0 += 1;
    }

    /// Runs a transaction.
    pub fn transact(&mut self, ops: &[Op]) -> Result<Applied, StoreError> {
        check_limits(ops)?;
        if self.is_full && ops.iter().any(Op::may_put) {
            return Err(StoreError::Unavailable("it is full".into()));
        }
        let Ok(applied) = evaluate(&mut self.entries, self.term, self.revision, ops);
        self.revision = applied.revision;
        Ok(applied)
    }

    /// Runs a request's transaction.
    pub fn answer(&mut self, request: &Request) -> Reply {
        Reply { id: request.id, result: self.transact(&request.ops) }
    }

    /// All that it holds, by ascending key.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }
}

impl Table for BTreeMap<String, Entry> {
    type Error = Infallible;

    fn get(&self, key: &str) -> Result<Option<Entry>, Infallible> {
        Ok(BTreeMap::get(self, key).cloned())
    }

    fn scan(
        &self,
        start: &str,
    ) -> Result<impl Iterator<Item = Result<Entry, Infallible>>, Infallible> {
        let entries = self.range::<str, _>((Bound::Included(start), Bound::Unbounded));
        Ok(entries.map(|(_, entry)| Ok(entry.clone())))
    }

    fn put(&mut self, entry: Entry) -> Result<(), Infallible> {
        self.insert(entry.key.clone(), entry);
        Ok(())
    }

    fn delete(&mut self, key: &str) -> Result<bool, Infallible> {
        Ok(self.remove(key).is_some())
    }
}
