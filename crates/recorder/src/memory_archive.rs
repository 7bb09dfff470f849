//! An archive in memory, for the simulator and for tests.

use std::collections::BTreeMap;

use panorelay_proto::recording::{Archived, FrameSet, Key, ListRequest, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;

use crate::archive::{ArchiveEvent, ArchiveRequest, ArchivedTakes, Upload};
use crate::disk::MemoryDisk;

/// An archive in memory, for simulations. It answers at once; delays are the caller's to add.
#[derive(Clone, Debug, Default)]
pub struct MemoryArchive {
    /// Whether it says of each erasure that it could undo that.
    pub deletes_softly: bool,
    manifests: BTreeMap<Key, Manifest>,
    frames: BTreeMap<Key, BTreeMap<Frame, RecordedFrame>>,
    differing: BTreeMap<Key, FrameSet>,
}

impl MemoryArchive {
    /// The frames that it has of a take.
    pub fn frames(&self, key: &Key) -> FrameSet {
        self.frames.get(key).into_iter().flat_map(BTreeMap::keys).copied().collect()
    }

    /// One of them.
    pub fn frame(&self, key: &Key, frame: Frame) -> Option<&RecordedFrame> {
        self.frames.get(key)?.get(&frame)
    }

    /// Loses one frame without a word, as a bad sector does.
    pub fn damage(&mut self, key: &Key, frame: Frame) {
        self.frames.get_mut(key).map(|frames| frames.remove(&frame));
    }

    /// The takes of a call, or of a page of calls.
    pub fn takes(&self, request: &ListRequest) -> ArchivedTakes {
        let keys = Vec::from_iter(self.manifests.keys().filter(|key| request.spans(&key.call)));
        let mut page = ArchivedTakes::default();
        for of_call in keys.chunk_by(|one, other| one.call == other.call) {
            if request.limit.is_some_and(|limit| page.manifests.len() >= limit) {
                page.next = page.manifests.last().map(Manifest::key);
                break;
            }
            page.manifests.extend(of_call.iter().filter_map(|key| self.manifest(key)));
        }
        page
    }

    /// A take's manifest, with the frames that are really there.
    pub fn manifest(&self, key: &Key) -> Option<Manifest> {
        let mut manifest = self.manifests.get(key)?.clone().as_archived(self.frames(key));
        manifest.archived.differing = self.differing.get(key).cloned().unwrap_or_default();
        Some(manifest)
    }

    /// Does one request of the relay that has `disk`.
    pub fn serve(&mut self, request: ArchiveRequest, disk: &MemoryDisk) -> ArchiveEvent {
        match request {
            ArchiveRequest::Upload(upload) => self.upload(upload, disk),
            ArchiveRequest::Find(key) => {
                let found = self.manifest(&key).map(Box::new);
                ArchiveEvent::Found(key, Ok(found))
            }
            ArchiveRequest::Erase(tombstone) => {
                self.keep(&tombstone);
                self.frames.remove(&tombstone.key());
                let erased = Archived { is_restorable: self.deletes_softly, ..Archived::erased() };
                ArchiveEvent::Stored(tombstone.key(), Ok(erased))
            }
            ArchiveRequest::List(conn, request) => {
                ArchiveEvent::Listed(conn, Ok(self.takes(&request)))
            }
            ArchiveRequest::Check(key, sought) => {
                let same = self.check(&key, &sought, disk);
                ArchiveEvent::Checked(key, Ok(same))
            }
            ArchiveRequest::Read(key, frame) => {
                let found = self.frame(&key, frame).cloned();
                ArchiveEvent::Read(key, frame, found)
            }
        }
    }

    /// What an archive that is down answers.
    pub fn refuse(request: ArchiveRequest) -> ArchiveEvent {
        let why = String::from("the archive is down");
        match request {
            ArchiveRequest::Upload(upload) => ArchiveEvent::Stored(upload.key, Err(why)),
            ArchiveRequest::Erase(tombstone) => ArchiveEvent::Stored(tombstone.key(), Err(why)),
            ArchiveRequest::Check(key, _) => ArchiveEvent::Checked(key, Err(why)),
            ArchiveRequest::List(conn, _) => ArchiveEvent::Listed(conn, Err(why)),
            ArchiveRequest::Read(key, frame) => ArchiveEvent::Read(key, frame, None),
            ArchiveRequest::Find(key) => ArchiveEvent::Found(key, Err(why)),
        }
    }

    fn check(&mut self, key: &Key, sought: &FrameSet, disk: &MemoryDisk) -> FrameSet {
        let mut same = FrameSet::default();
        for frame in sought.iter().filter(|_| self.manifests.contains_key(key)) {
            let stored = self.frames.get(key).and_then(|frames| frames.get(&frame));
            match stored.zip(disk.frame(key, frame)) {
                Some((stored, own)) if stored == own => same.insert(frame),
                Some(_) => self.differing.entry(key.clone()).or_default().insert(frame),
                None => {}
            }
        }
        same
    }

    fn upload(&mut self, upload: Upload, disk: &MemoryDisk) -> ArchiveEvent {
        let (outcome, Upload { key, manifest, frames, .. }) = (upload.outcome(), upload);
        if self.manifests.get(&key).is_some_and(|manifest| manifest.deleted) {
            return ArchiveEvent::Stored(key, Ok(Archived::erased()));
        }
        let mut object = Vec::new();
        for frame in frames {
            match disk.frame(&key, frame) {
                Some(whole) if self.frame(&key, frame).is_some_and(|stored| stored != whole) => {
                    let why = format!("it has another frame {frame} than this relay");
                    return ArchiveEvent::Differs(key, why);
                }
                Some(whole) => object.push((frame, whole.clone())),
                None => return ArchiveEvent::Unreadable(key, frame),
            }
        }
        if let Some(manifest) = manifest {
            self.keep(&manifest);
        }
        self.frames.entry(key.clone()).or_default().extend(object);
        ArchiveEvent::Stored(key, Ok(outcome))
    }

    fn keep(&mut self, manifest: &Manifest) {
        self.manifests.entry(manifest.key()).or_insert_with(|| manifest.clone()).merge(manifest);
    }
}
