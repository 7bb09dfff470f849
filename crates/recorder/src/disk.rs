//! What a recorder asks of its disk, and what the disk answers.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::{DiskId, FrameSet, Key, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;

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
    /// Removes a tombstone, or the manifest of a take that has no frames left there. It may be found
    /// again after a restart.
    Forget(Key),
    /// Keeps these bytes of the catalog's for the next start, in place of the last.
    Remember(Vec<u8>),
    /// Makes every earlier write survive a loss of power. Answered by
    /// [`DiskEvent::Synced`]. Only one is under way at a time.
    Sync,
    /// Answered by [`DiskEvent::Read`], [`DiskEvent::Damaged`] or [`DiskEvent::Unreadable`].
    Read(Key, Frame),
}

/// What the disk has to say.
#[derive(Clone, Debug)]
pub enum DiskEvent {
    /// Its id, once that is synced. It comes before [`Self::Loaded`], unless the disk is failing.
    /// Until then the recorder takes no frames.
    Named {
        /// The id.
        id: DiskId,
        /// Whether no relay has kept anything there before, not even one of an earlier release.
        is_new: bool,
        /// The last [`DiskRequest::Remember`], or nothing.
        memory: Vec<u8>,
    },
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

/// A disk in memory, for simulations. It answers at once; delays are the caller's to add. A clone is
/// a backup or a snapshot.
#[derive(Clone, Debug)]
pub struct MemoryDisk {
    id: DiskId,
    /// None until it has first booted.
    memory: Option<Vec<u8>>,
    manifests: BTreeMap<Key, Manifest>,
    frames: BTreeMap<Key, BTreeMap<Frame, RecordedFrame>>,
    unsynced: Vec<DiskRequest>,
    /// While set, it refuses frames.
    pub full: bool,
    /// While set, every read of a frame fails.
    pub failing: bool,
}

impl MemoryDisk {
    /// An empty disk. Each must have an id of its own.
    pub fn new(id: DiskId) -> Self {
        let (manifests, frames, unsynced) = Default::default();
        Self { id, memory: None, manifests, frames, unsynced, full: false, failing: false }
    }

    /// Its id.
    pub fn id(&self) -> DiskId {
        self.id
    }

    /// Starts after a loss of power: what was not synced is gone. Returns the first events.
    pub fn boot(&mut self) -> [DiskEvent; 2] {
        self.unsynced.clear();
        let (is_new, memory) = (self.memory.is_none(), self.memory.get_or_insert_default().clone());
        let held = |key| self.frames.get(key).into_iter().flat_map(BTreeMap::keys).copied();
        let takes =
            self.manifests.iter().map(|(key, manifest)| (manifest.clone(), held(key).collect()));
        [DiskEvent::Named { id: self.id, is_new, memory }, DiskEvent::Loaded(takes.collect())]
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
            DiskRequest::WriteManifest(_) | DiskRequest::Write(..) | DiskRequest::Trim(..) => {
                self.unsynced.push(request);
                None
            }
            DiskRequest::Remember(memory) => {
                self.memory = Some(memory);
                None
            }
            DiskRequest::Forget(key) => {
                self.frames.remove(&key);
                self.manifests.remove(&key);
                None
            }
            DiskRequest::Sync => {
                std::mem::take(&mut self.unsynced).into_iter().for_each(|write| self.keep(write));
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
            DiskRequest::Forget(_)
            | DiskRequest::Remember(_)
            | DiskRequest::Sync
            | DiskRequest::Read(..) => {}
        }
    }
}
