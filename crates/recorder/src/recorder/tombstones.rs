//! Forgetting the tombstones that are least needed, once there are too many to keep them all.

use std::cmp::Reverse;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::units::{Time, TimeDelta};

use super::store::Store;
use super::take::TakeState;
use crate::DiskRequest;
use crate::params::params;

/// Each is a file to remove, which frames wait behind.
const FORGOTTEN_PER_TICK: usize = 16;
/// How often it looks again at tombstones that were all still needed.
const SCAN_EVERY: TimeDelta = TimeDelta::ms(60_000);

/// How much a tombstone is still needed on this relay, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// Its call has more than its share of others that are needed more.
    BeyondShare,
    /// Other relays see to it.
    Spare,
    /// Every holder has erased the take, so only a disk from a backup could bring it back.
    Confirmed,
    /// A holder or the archive has yet to erase the take. Within its call's share, it stays.
    Awaited,
}

impl Store {
    /// Deletes those of its takes that have been deleted from the archive alone. Readers are told that
    /// they are gone.
    pub fn learn_deletions(&mut self, now: Time, archived: &[Manifest]) {
        for key in archived.iter().filter(|manifest| manifest.deleted).map(Manifest::key) {
            if let Some(take) = self.takes.get_mut(&key).filter(|take| !take.manifest.deleted) {
                take.merge(now, &Manifest { deleted: true, ..take.manifest.clone() });
                self.active.insert(key);
            }
        }
    }

    /// Forgets a few tombstones, if there are more than a quarter as many as there may be takes,
    /// and returns them.
    pub fn forget_tombstones(&mut self, now: Time, has_archive: bool) -> Vec<(Key, TakeState)> {
        let most = self.max_takes / 4;
        let (scanned_at, left) = self.scanned;
        let is_due = now - scanned_at > SCAN_EVERY || self.erased_takes > left + batch(most);
        // Until it has been looked at, a take does not know its keepers.
        if self.erased_takes > most && is_due && self.doomed.is_empty() && self.stale.is_empty() {
            self.choose_doomed(most, has_archive);
            self.scanned = (now, self.erased_takes - self.doomed.len());
        }
        let doomed = self.doomed.split_off(self.doomed.len().saturating_sub(FORGOTTEN_PER_TICK));
        let forgotten: Vec<_> =
            doomed.iter().filter_map(|key| self.takes.remove_entry(key)).collect();
        self.erased_takes -= forgotten.len();
        self.requests.extend(doomed.into_iter().map(DiskRequest::Forget));
        forgotten
    }

    fn choose_doomed(&mut self, most: usize, has_archive: bool) {
        let erased = self.takes.iter().filter(|(_, take)| take.erased);
        let mut erased: Vec<_> = erased
            .map(|(key, take)| (key, need(take, self.me, has_archive), take.manifest.heard_ms))
            .collect();
        let mut ranked = Vec::new();
        for of_call in erased.chunk_by_mut(|(one, ..), (other, ..)| one.call == other.call) {
            of_call.sort_by_key(|&(_, need, heard_ms)| Reverse((need, heard_ms)));
            for (before, &(key, need, heard_ms)) in of_call.iter().enumerate() {
                let need = match need {
                    _ if before >= most / 8 => Need::BeyondShare,
                    Need::Awaited => continue,
                    need => need,
                };
                ranked.push((need, heard_ms, key));
            }
        }
        ranked.sort_unstable();
        ranked.truncate(self.erased_takes - most + batch(most));
        self.doomed = ranked.into_iter().map(|(.., key)| key.clone()).collect();
    }
}

/// How many more go than must, so that all takes need be gone through only rarely.
fn batch(most: usize) -> usize {
    most.div_ceil(16)
}

fn need(take: &TakeState, me: RelayId, has_archive: bool) -> Need {
    let manifest = &take.manifest;
    let mut keepers = take.candidates.iter().take(2 + params().witnesses).chain(&manifest.holders);
    let has_erased = |relay: &RelayId| {
        let answer = take.syncs.get(relay).and_then(|sync| sync.answer.as_ref());
        *relay == me || answer.is_some_and(|status| status.erased)
    };
    if !keepers.any(|&relay| relay == me) {
        Need::Spare
    } else if manifest.holders.iter().all(has_erased) && (manifest.archived.erased || !has_archive)
    {
        Need::Confirmed
    } else {
        Need::Awaited
    }
}
