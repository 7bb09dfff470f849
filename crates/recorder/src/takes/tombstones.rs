//! Choosing the tombstones that a disk can best do without, once there are too many to keep.
//!
//! The catalog or the archive has each of them, and erases the take on any disk that returns. Those
//! on disks only serve to rebuild a catalog that has been lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::Key;
use panorelay_proto::units::{Time, TimeDelta};

use super::take::TakeState;

/// Each is a file to remove, which frames wait behind.
const FORGOTTEN_PER_TICK: usize = 16;
/// How often it looks again at tombstones that were all still needed.
const SCAN_EVERY: TimeDelta = TimeDelta::ms(60_000);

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
        has_archive: bool,
    ) -> Vec<Key> {
        let (scanned_at, left) = self.scanned;
        let is_due = now - scanned_at > SCAN_EVERY || self.count() > left + batch(most);
        if self.count() > most && is_due && self.chosen.is_empty() {
            self.chosen = self.choose(takes, most, has_archive);
            self.scanned = (now, self.count() - self.chosen.len());
        }
        self.chosen.split_off(self.chosen.len().saturating_sub(FORGOTTEN_PER_TICK))
    }

    /// First those beyond their call's share, and then the oldest. Within its call's share, one stays
    /// that has yet to reach the archive.
    fn choose(
        &self,
        takes: &BTreeMap<Key, Box<TakeState>>,
        most: usize,
        has_archive: bool,
    ) -> Vec<Key> {
        let describe = |key| {
            let take: &TakeState = &takes[key];
            (key, has_archive && take.owes_tombstone, take.manifest().heard_ms)
        };
        let mut all: Vec<(&Key, _, _)> = self.keys.iter().map(describe).collect();
        let mut ranked = Vec::new();
        for of_call in all.chunk_by_mut(|(one, ..), (other, ..)| one.call == other.call) {
            of_call.sort_by_key(|&(_, is_owed, heard_ms)| Reverse((is_owed, heard_ms)));
            for (before, &(key, is_owed, heard_ms)) in of_call.iter().enumerate() {
                let is_within_share = before < most / 8;
                if !is_within_share || !is_owed {
                    ranked.push((is_within_share, heard_ms, key));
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
