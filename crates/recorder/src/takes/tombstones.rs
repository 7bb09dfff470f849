//! Choosing the tombstones that a disk can best do without, once there are too many to keep.
//!
//! The catalog or the archive has each of them, and erases the take on any disk that returns. Those
//! on disks only serve to rebuild a catalog that has been lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Key;
use panorelay_proto::units::{Time, TimeDelta};

use super::take::TakeState;

/// Each is a file to remove, which frames wait behind.
const FORGOTTEN_PER_TICK: usize = 16;
/// How often it looks again at tombstones that were all still needed.
const SCAN_EVERY: TimeDelta = TimeDelta::ms(60_000);

/// Who else knows of deletions.
pub(crate) struct Witnesses<'a> {
    pub has_archive: bool,
    /// Whether the catalog hears from a relay, and so has told it.
    pub is_running: &'a dyn Fn(RelayId) -> bool,
}

/// The tombstones that the disk has synced.
#[derive(Debug, Default)]
pub(crate) struct Tombstones {
    keys: BTreeSet<Key>,
    /// When it last chose some to forget, and how many that left.
    scanned: (Time, usize),
    chosen: Vec<Key>,
}

impl Tombstones {
    pub fn count(&self) -> usize {
        self.keys.len()
    }

    pub fn insert(&mut self, key: &Key) {
        self.keys.insert(key.clone());
    }

    pub fn remove(&mut self, key: &Key) {
        self.keys.remove(key);
    }

    pub fn is_idle(&self) -> bool {
        self.chosen.is_empty()
    }

    /// The tombstones to forget in this tick, if there are more than `most`.
    pub fn excess(
        &mut self,
        now: Time,
        takes: &BTreeMap<Key, Box<TakeState>>,
        most: usize,
        witnesses: &Witnesses<'_>,
    ) -> Vec<Key> {
        let (scanned_at, left) = self.scanned;
        let is_due = now - scanned_at > SCAN_EVERY || self.count() > left + batch(most);
        if self.count() > most && is_due && self.chosen.is_empty() {
            self.chosen = self.choose(takes, most, witnesses);
            self.scanned = (now, self.count() - self.chosen.len());
        }
        self.chosen.split_off(self.chosen.len().saturating_sub(FORGOTTEN_PER_TICK))
    }

    /// First those beyond their call's share, then those that no absent holder has yet to hear of, and then the
    /// oldest. Within its call's share, one stays that has yet to reach the archive.
    fn choose(
        &self,
        takes: &BTreeMap<Key, Box<TakeState>>,
        most: usize,
        &Witnesses { has_archive, is_running }: &Witnesses<'_>,
    ) -> Vec<Key> {
        let describe = |key| {
            let take: &TakeState = &takes[key];
            let is_awaited = !take.manifest().holders.iter().all(|&it| is_running(it));
            (key, has_archive && take.owes_tombstone, (is_awaited, take.manifest().heard_ms))
        };
        let mut all: Vec<(&Key, _, _)> = self.keys.iter().map(describe).collect();
        let mut ranked = Vec::new();
        for of_call in all.chunk_by_mut(|(one, ..), (other, ..)| one.call == other.call) {
            of_call.sort_by_key(|&(_, is_owed, need)| Reverse((is_owed, need)));
            for (before, &(key, is_owed, need)) in of_call.iter().enumerate() {
                let is_within_share = before < most / 8;
                if !is_within_share || !is_owed {
                    ranked.push((is_within_share, need, key));
                }
            }
        }
        ranked.sort_unstable();
        ranked.truncate(self.count() - most + batch(most));
        ranked.into_iter().map(|(.., key)| key.clone()).collect()
    }
}

/// How many more go than must, so that all need be gone through only rarely.
fn batch(most: usize) -> usize {
    most.div_ceil(16)
}
