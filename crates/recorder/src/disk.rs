//! What a recorder asks of its disk, and what the disk answers.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key, Manifest, RecordedFrame, Stamps};
use panorelay_proto::unit::Frame;
use serde::{Deserialize, Serialize};

/// Work for the disk. Frames, manifests and syncs are done in order; a read may overtake them.
#[derive(Clone, Debug)]
pub enum DiskRequest {
    /// Keeps this manifest. If it is a tombstone, erases the take's frames.
    WriteManifest(Box<Manifest>),
    /// Keeps a frame of a take that has a manifest there. Answered only by [`DiskEvent::Refused`].
    Write(Key, RecordedFrame),
    /// Keeps this manifest, and forgets these frames of its take, which the archive has. Some may
    /// be found again after a restart.
    Trim(Box<Manifest>, FrameSet),
    /// Removes a tombstone. It may be found again after a restart.
    Forget(Key),
    /// Makes every earlier write survive a loss of power. Answered by
    /// [`DiskEvent::Synced`]. Only one is under way at a time.
    Sync,
    /// From now on it is to say [`DiskEvent::Behind`] at each start.
    FellBehind,
    /// From now on it is to say [`DiskEvent::Restored`] at each start.
    RolledBack,
    /// Keeps these in place of the last, and syncs them. Answered by [`DiskEvent::StampsKept`].
    KeepStamps(Box<KeptStamps>),
    /// Once every earlier write is synced, it is to stop saying [`DiskEvent::Behind`] and [`DiskEvent::Restored`].
    CaughtUp,
    /// Answered by [`DiskEvent::Read`], [`DiskEvent::Damaged`] or [`DiskEvent::Unreadable`].
    Read(Key, Frame),
}

/// What the disk has to say.
#[derive(Clone, Debug)]
pub enum DiskEvent {
    /// Comes before [`Self::Loaded`] if the disk's files are copies, as from a backup.
    Restored,
    /// Comes before [`Self::Loaded`] if the relay may have had takes that this disk lacks: it is new,
    /// was found to have lost one, or nothing shows that it is no snapshot.
    Behind,
    /// Comes before [`Self::Loaded`] if the disk can keep stamps.
    Stamps(Box<KeptStamps>),
    /// Whether the stamps have been synced.
    StampsKept(bool),
    /// Comes before any answer: every take found on the disk, with the frames that are safely there.
    Loaded(Vec<(Manifest, FrameSet)>),
    /// More takes and frames, which could not be read before, and what still cannot. If anything
    /// cannot be read at the start, this says so before [`Self::Loaded`].
    Reloaded(Vec<(Manifest, FrameSet)>, Unread),
    /// A frame was not written, for this reason. It comes before the next [`Self::Synced`].
    Refused(Key, Frame, String),
    /// On an error, nothing since the sync before may be counted on.
    Synced(Result<(), String>),
    /// A frame, with good checksums.
    Read(Key, RecordedFrame),
    /// A frame is not there after all, as found by a read or by the disk's own checks.
    Damaged(Key, Frame),
    /// A read has failed, for this reason. The frame may well be intact.
    Unreadable(Key, Frame, String),
}

/// The stamps that a disk keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptStamps {
    /// Its own.
    pub own: Stamps,
    /// The latest that its relay has heard of each other's.
    pub others: BTreeMap<RelayId, u64>,
    /// A number for each relay's disk, which changes when that is replaced or put back.
    #[serde(default)]
    pub disks: BTreeMap<RelayId, u64>,
    /// The relays that are known to have had another disk before that one.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub replaced: BTreeSet<RelayId>,
    /// If this disk was new, the stamp up to which all are an earlier one's.
    #[serde(default)]
    pub new_since: u64,
    /// Takes that were open when a relay was seen to have lost its disk, each with the others that its
    /// camera may have turned to, and that have not been heard since.
    #[serde(default)]
    pub exposed: Vec<(Key, BTreeSet<RelayId>)>,
    /// The same for when a member was removed that was not known to be lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exposed_by_removal: Vec<(Key, BTreeSet<RelayId>)>,
    /// Takes whose ends are in doubt, until their manifests on this disk say so.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub doubted: BTreeSet<Key>,
    /// The members as they were last listed, and whether each was lost.
    #[serde(default)]
    pub listed: BTreeMap<RelayId, bool>,
    /// If its relay has no archive, the others that had one when they were last heard.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub with_archive: BTreeSet<RelayId>,
}

/// Whether a disk is as its relay left it. It cannot show that itself, for a snapshot is just what a
/// power cut would have left. So each sync raises a stamp on it, which the host remembers until it boots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// It has every sync.
    Unbroken,
    /// It may be a snapshot, and is to say [`DiskEvent::Behind`].
    Unknown,
    /// It lacks some, and is to say [`DiskEvent::Restored`].
    RolledBack,
}

impl Continuity {
    /// By the stamp that is found on the disk, and the last that the host remembers.
    pub fn of<T: Ord>(found: T, remembered: Option<T>) -> Self {
        match remembered {
            Some(last) if found == last => Self::Unbroken,
            Some(last) if found < last => Self::RolledBack,
            _ => Self::Unknown,
        }
    }
}

/// What a disk has not been able to read since the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unread {
    /// The takes of which it may have more than it has said.
    pub takes: BTreeSet<Key>,
    /// The takes whose latest manifests or frames follow damage.
    pub doubtful: BTreeSet<Key>,
    /// The frames among those that may be part of a payload, and that it does not claim.
    pub unproven: BTreeMap<Key, FrameSet>,
    /// Those that hardly can be. They can be read, but count only if another copy is the same.
    pub unconfirmed: BTreeMap<Key, FrameSet>,
    /// Whether it may have takes of which it has said nothing.
    pub hides_takes: bool,
}

impl Unread {
    /// Whether nothing is left to be read again.
    pub fn is_empty(&self) -> bool {
        self.takes.is_empty() && !self.hides_takes
    }
}

/// A disk in memory, for simulations. It answers at once; delays are the caller's to add.
#[derive(Debug, Default)]
pub struct MemoryDisk {
    manifests: BTreeMap<Key, Manifest>,
    frames: BTreeMap<Key, BTreeMap<Frame, RecordedFrame>>,
    unsynced: Vec<DiskRequest>,
    /// While set, it refuses frames.
    pub full: bool,
    /// While set, every read of a frame fails.
    pub failing: bool,
    /// Whether it is to say [`DiskEvent::Restored`].
    pub is_restored: bool,
    /// Whether it is to say [`DiskEvent::Behind`].
    pub is_behind: bool,
    /// How many syncs it has had.
    pub stamp: u64,
    /// What it is to say as [`DiskEvent::Stamps`].
    pub stamps: KeptStamps,
}

/// A clone is a backup of the files, and shows that as a real one does.
impl Clone for MemoryDisk {
    fn clone(&self) -> Self {
        let (manifests, frames) = (self.manifests.clone(), self.frames.clone());
        let (unsynced, stamps) = (self.unsynced.clone(), self.stamps.clone());
        Self { manifests, frames, unsynced, stamps, is_restored: true, ..*self }
    }
}

impl MemoryDisk {
    /// Starts after a loss of power: what was not synced is gone. Returns the first event.
    pub fn boot(&mut self) -> DiskEvent {
        self.unsynced.clear();
        let held = |key| self.frames.get(key).into_iter().flat_map(BTreeMap::keys).copied();
        let takes =
            self.manifests.iter().map(|(key, manifest)| (manifest.clone(), held(key).collect()));
        DiskEvent::Loaded(takes.collect())
    }

    /// Call it before [`Self::boot`], with the last stamp that its host remembers.
    pub fn review(&mut self, remembered: Option<u64>) {
        match Continuity::of(self.stamp, remembered) {
            Continuity::Unbroken => {}
            Continuity::Unknown => self.is_behind = true,
            Continuity::RolledBack => self.is_restored = true,
        }
    }

    /// The frames that the next sync will make safe.
    pub fn unsynced(&self) -> impl Iterator<Item = (&Key, &RecordedFrame)> {
        self.unsynced.iter().filter_map(|request| match request {
            DiskRequest::Write(key, frame) => Some((key, frame)),
            _ => None,
        })
    }

    /// The frames of a take that are safe.
    pub fn synced(&self, key: &Key) -> impl Iterator<Item = &RecordedFrame> + use<'_> {
        self.frames.get(key).into_iter().flat_map(BTreeMap::values)
    }

    /// Each take that it has frames of, with those that are safe.
    pub fn takes(&self) -> impl Iterator<Item = (&Key, impl Iterator<Item = Frame>)> {
        self.frames.iter().map(|(key, frames)| (key, frames.keys().copied()))
    }

    /// One frame that is safe.
    pub fn frame(&self, key: &Key, frame: Frame) -> Option<&RecordedFrame> {
        self.frames.get(key)?.get(&frame)
    }

    /// Loses one frame without a word, as a bad sector does.
    pub fn damage(&mut self, key: &Key, frame: Frame) {
        self.frames.get_mut(key).map(|frames| frames.remove(&frame));
    }

    /// Does one request.
    pub fn serve(&mut self, request: DiskRequest) -> Option<DiskEvent> {
        match request {
            DiskRequest::Write(key, frame) if self.full => {
                Some(DiskEvent::Refused(key, frame.frame, "the disk is full".into()))
            }
            DiskRequest::FellBehind => {
                self.unsynced.retain(|it| !matches!(it, DiskRequest::CaughtUp));
                self.is_behind = true;
                None
            }
            DiskRequest::RolledBack => {
                self.is_restored = true;
                self.serve(DiskRequest::FellBehind)
            }
            DiskRequest::KeepStamps(stamps) => {
                self.stamps = *stamps;
                Some(DiskEvent::StampsKept(true))
            }
            DiskRequest::CaughtUp if self.unsynced.is_empty() => {
                self.keep(request);
                None
            }
            DiskRequest::WriteManifest(_)
            | DiskRequest::Write(..)
            | DiskRequest::Trim(..)
            | DiskRequest::CaughtUp => {
                self.unsynced.push(request);
                None
            }
            DiskRequest::Forget(key) => {
                self.manifests.remove(&key);
                None
            }
            DiskRequest::Sync => {
                std::mem::take(&mut self.unsynced).into_iter().for_each(|write| self.keep(write));
                self.stamp += 1;
                Some(DiskEvent::Synced(Ok(())))
            }
            DiskRequest::Read(key, frame) if self.failing => {
                Some(DiskEvent::Unreadable(key, frame, "input/output error".into()))
            }
            DiskRequest::Read(key, frame) => Some(match self.frame(&key, frame) {
                Some(found) => DiskEvent::Read(key, found.clone()),
                None => DiskEvent::Damaged(key, frame),
            }),
        }
    }

    fn keep(&mut self, request: DiskRequest) {
        match request {
            DiskRequest::WriteManifest(manifest) => {
                if manifest.deleted {
                    self.frames.remove(&manifest.key());
                }
                self.manifests.insert(manifest.key(), *manifest);
            }
            DiskRequest::Write(key, frame) => {
                self.frames.entry(key).or_default().insert(frame.frame, frame);
            }
            DiskRequest::Trim(manifest, trimmed) => {
                let frames = self.frames.entry(manifest.key()).or_default();
                frames.retain(|&frame, _| !trimmed.contains(frame));
                self.manifests.insert(manifest.key(), *manifest);
            }
            DiskRequest::CaughtUp => (self.is_restored, self.is_behind) = (false, false),
            DiskRequest::Forget(_)
            | DiskRequest::FellBehind
            | DiskRequest::RolledBack
            | DiskRequest::KeepStamps(_)
            | DiskRequest::Sync
            | DiskRequest::Read(..) => {}
        }
    }
}
