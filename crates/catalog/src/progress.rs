//! What commits add to a take. A relay keeps that in its one progress key, for all its takes together,
//! so that the store's load grows with the relays and not with the calls.

use std::collections::BTreeMap;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, HeldTwice, Key, Manifest};
use serde::{Deserialize, Serialize};

use crate::encoding::runs;
use crate::keys;

/// One disk in one relay. A folder that is moved to another relay is another holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    pub relay: RelayId,
    pub disk: u64,
}

impl Holder {
    /// Stands for the archive, among the holders of unreadable copies.
    pub const ARCHIVE: Self = Self { relay: RelayId(u32::MAX), disk: 0 };
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Frames(#[serde(with = "runs")] FrameSet);

/// The frames of one take that each holder is listed for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies(BTreeMap<Holder, Frames>);

impl Copies {
    /// Each holder that has frames.
    pub fn iter(&self) -> impl Iterator<Item = (Holder, &FrameSet)> + Clone {
        self.0.iter().map(|(&holder, frames)| (holder, &frames.0))
    }

    /// Lists a holder for more frames.
    pub fn add(&mut self, holder: Holder, frames: &FrameSet) {
        if !frames.is_empty() {
            self.0.entry(holder).or_default().0.add(frames);
        }
    }

    /// Takes all of a relay's disks off the list.
    pub fn remove(&mut self, relay: RelayId) {
        self.0.retain(|holder, _| holder.relay != relay);
    }

    /// The frames that any of the chosen holders is listed for.
    pub fn on(&self, is_chosen: impl Fn(Holder) -> bool) -> FrameSet {
        let chosen = self.iter().filter(|&(holder, _)| is_chosen(holder));
        chosen.fold(FrameSet::default(), |all, (_, frames)| all.union(frames))
    }
}

/// What some commits say of a take. Every field only grows, so these merge in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    #[serde(with = "runs")]
    pub saved: FrameSet,
    pub copies: Copies,
    pub saved_by_level: [u32; 4],
    pub heard_ms: Option<u64>,
}

impl Progress {
    /// What one commit says.
    pub fn of(manifest: &Manifest, held: &[HeldTwice]) -> Self {
        let Manifest { saved_by_level, heard_ms, .. } = *manifest;
        let mut progress = Self { saved_by_level, heard_ms, ..Self::default() };
        for part in held.iter().filter(|part| !part.frames.is_empty()) {
            progress.saved.add(&part.frames);
            for receipt in &part.receipts {
                let holder = Holder { relay: receipt.relay, disk: receipt.disk.0 };
                progress.copies.add(holder, &receipt.frames.before(part.frames.end()));
            }
        }
        progress
    }

    pub fn merge(&mut self, other: &Self) {
        self.saved.add(&other.saved);
        other.copies.iter().for_each(|(holder, frames)| self.copies.add(holder, frames));
        for (count, other) in self.saved_by_level.iter_mut().zip(other.saved_by_level) {
            *count = other.max(*count);
        }
        self.heard_ms = self.heard_ms.max(other.heard_ms);
    }
}

/// The value of a relay's progress key. An entry counts only while the take's record names that relay
/// as a writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgressByTake(BTreeMap<String, Progress>);

impl ProgressByTake {
    pub fn get(&self, key: &Key) -> Option<&Progress> {
        self.0.get(&keys::take("", key))
    }

    pub fn add(&mut self, key: &Key, progress: &Progress) {
        self.0.entry(keys::take("", key)).or_default().merge(progress);
    }

    pub fn remove(&mut self, key: &Key) {
        self.0.remove(&keys::take("", key));
    }

    pub fn iter(&self) -> impl Iterator<Item = (Key, &Progress)> {
        self.0.iter().filter_map(|(name, progress)| Some((keys::take_of(name)?, progress)))
    }
}
