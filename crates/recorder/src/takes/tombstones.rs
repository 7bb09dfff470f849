//! The tombstones on a disk, which rebuild a lost catalog and erase what a backup brings back.
//!
//! A take's tombstone stays until the archive has it and the catalog has counted it. Only those that name no
//! take are capped, since whoever may delete in one call can make up any number of them.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::{Key, Manifest};

/// Each is a file to remove, which frames wait behind.
const FORGOTTEN_PER_TICK: usize = 16;

/// The tombstones that the disk has synced, and those that it has yet to be given.
#[derive(Debug, Default)]
pub(crate) struct Tombstones {
    /// Those that wait for their turn at the disk, and the ones among them for which an operator waits.
    unwritten: BTreeSet<Key>,
    awaited: BTreeSet<Key>,
    keys: BTreeSet<Key>,
    /// Those for keys that had no record when they were deleted, by the time of that. Any without a date come
    /// last, in the order of their arrival.
    invented: BTreeMap<(u64, u64), Key>,
    arrivals: u64,
    /// Whether more of those are to be forgotten in the next tick.
    has_excess: bool,
}

impl Tombstones {
    pub fn count(&self) -> usize {
        self.keys.len()
    }

    pub fn insert(&mut self, tombstone: &Manifest) {
        if self.keys.insert(tombstone.key()) && is_invented(tombstone) {
            self.queue(tombstone.key(), tombstone.heard_ms);
        }
    }

    pub fn remove(&mut self, key: &Key) {
        self.keys.remove(key);
    }

    pub fn is_idle(&self) -> bool {
        !self.has_excess && self.unwritten.is_empty()
    }

    /// Has a tombstone wait for its turn at the disk.
    pub fn write_later(&mut self, key: &Key) {
        self.unwritten.insert(key.clone());
    }

    pub fn is_unwritten(&self, key: &Key) -> bool {
        self.unwritten.contains(key)
    }

    /// Puts a tombstone ahead of those that nobody waits for, if it is unwritten.
    pub fn hasten(&mut self, key: &Key) {
        self.awaited.extend(self.unwritten.get(key).cloned());
    }

    /// The tombstone whose turn at the disk has come.
    pub fn next_to_write(&mut self) -> Option<Key> {
        let awaited = self.awaited.pop_first().and_then(|key| self.unwritten.take(&key));
        awaited.or_else(|| self.unwritten.pop_first())
    }

    /// The oldest invented tombstones, to be forgotten in this tick, if there are more than `most`.
    pub fn excess(&mut self, most: usize) -> Vec<Key> {
        let excess = self.invented.len().saturating_sub(most);
        self.has_excess = excess > FORGOTTEN_PER_TICK;
        let oldest = std::iter::from_fn(|| self.invented.pop_first());
        oldest.take(excess.min(FORGOTTEN_PER_TICK)).map(|(_, key)| key).collect()
    }

    /// Has an invented tombstone wait for its turn to be forgotten.
    pub fn queue(&mut self, key: Key, deleted_ms: Option<u64>) {
        self.arrivals += 1;
        self.invented.insert((deleted_ms.unwrap_or(u64::MAX), self.arrivals), key);
    }
}

/// Whether a tombstone says no more of its take than the key does.
fn is_invented(tombstone: &Manifest) -> bool {
    tombstone.take == Manifest::tombstone(tombstone.key()).take
}
