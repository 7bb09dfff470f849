//! What a recorder asks of the archive, and what the archive answers.
//!
//! The archive is an object store that all relays share. An object is never changed, and its name
//! says what is in it, so any holder may upload any frames at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Archived, CameraId, FrameSet, Key, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;

use crate::MemoryDisk;

/// How a relay uses the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ArchiveMode {
    /// There is none.
    #[default]
    Off,
    /// It may be lost with one relay, and so is no further replica. The relay copies its frames
    /// there, says only that it has copied some, and drops none.
    Mirror,
    /// It outlives any relay. Frames that it holds need no replica on one.
    Durable,
}

/// Which relays have signed in at the archive, and what they have said there.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survey {
    /// What tells it from other archives.
    pub identity: String,
    /// Those that it would outlive.
    pub apart_from: BTreeSet<RelayId>,
    /// Those that it would be lost with.
    pub on_disk_of: BTreeSet<RelayId>,
    /// The machine that serves it, if it is a share, or a bucket at an address.
    pub server: Option<IpAddr>,
    /// Whether it is a bucket, or a folder that the operator has said to rely on.
    pub is_vouched_for: bool,
    /// Whether it is a cloud provider's own, or the operator has said that no relay's machine serves it.
    pub is_said_apart: bool,
}

/// A listing of the archive.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ArchivedTakes {
    /// The manifests that it has, each with [`Manifest::archived`] as it really is.
    pub manifests: Vec<Manifest>,
    /// The takes all of whose manifests are damaged.
    pub damaged: Vec<Key>,
}

/// Work for the archive. Each request is answered once, in any order.
#[derive(Clone, Debug)]
pub enum ArchiveRequest {
    /// Answered by [`ArchiveEvent::Stored`].
    Upload(Upload),
    /// Keeps this tombstone, and erases the rest of its take. Answered by [`ArchiveEvent::Stored`].
    Erase(Box<Manifest>),
    /// Reads these frames back, and compares them with those on the relay's disk. Answered by
    /// [`ArchiveEvent::Checked`].
    Check(Key, FrameSet),
    /// Finds the takes of a call, or of all, for the listing on a connection.
    List(ConnId, Option<CallName>),
    /// Answered by [`ArchiveEvent::Read`].
    Read(Key, Frame),
    /// An upload, a check or a read of a take that is kept under this camera's name.
    Apart(CameraId, Box<Self>),
}

impl ArchiveRequest {
    /// The same request, for a take that is kept under a camera's name if there is one.
    pub fn at(self, apart: Option<CameraId>) -> Self {
        match apart {
            Some(camera) => Self::Apart(camera, Box::new(self)),
            None => self,
        }
    }
}

/// Frames to copy from the relay's disk to the archive.
#[derive(Clone, Debug)]
pub struct Upload {
    /// Their take.
    pub key: Key,
    /// Its manifest, if the archive needs it. It is stored before the frames.
    pub manifest: Option<Box<Manifest>>,
    /// The frames; there may be none.
    pub frames: Range<Frame>,
}

impl Upload {
    /// What the archive is known to hold once this has succeeded.
    pub fn outcome(&self) -> Archived {
        let frames = self.frames.clone().into();
        match &self.manifest {
            Some(manifest) => manifest.once_stored(frames),
            None => Archived { frames, ..Archived::default() },
        }
    }
}

/// What the archive has to say.
#[derive(Clone, Debug)]
pub enum ArchiveEvent {
    /// What it is now known to hold of a take. After an error, the request may yet take effect.
    /// An upload to a take that has a tombstone is undone, and answered with `erased`.
    Stored(Key, Result<Archived, String>),
    /// An upload was not made, since the archive has this take of another camera under its number.
    Taken(Box<Manifest>),
    /// An upload was not made, since the archive has another frame under one of its numbers.
    Differs(Key, String),
    /// The frames that a reader would find there now, just as the relay has them.
    Checked(Key, Result<FrameSet, String>),
    /// Who has signed in. It comes unasked, every few seconds, and settles the [`ArchiveMode`].
    Surveyed(Result<Survey, String>),
    /// An upload has failed because the relay's own disk could not supply this frame.
    Unreadable(Key, Frame),
    /// The takes that it has.
    Listed(ConnId, Result<ArchivedTakes, String>),
    /// A frame with good checksums, unless it has none or did not answer.
    Read(Key, Frame, Option<RecordedFrame>),
    /// The same, of a take that is kept under this camera's name.
    ReadApart(CameraId, Key, Frame, Option<RecordedFrame>),
}

impl ArchiveEvent {
    /// The same answer, to a request that was [`ArchiveRequest::at`] a camera's name.
    pub fn at(self, apart: Option<CameraId>) -> Self {
        match (self, apart) {
            (Self::Read(key, frame, whole), Some(camera)) => {
                Self::ReadApart(camera, key, frame, whole)
            }
            (event, _) => event,
        }
    }
}

/// An archive in memory, for simulations. It answers at once; delays are the caller's to add.
#[derive(Clone, Debug, Default)]
pub struct MemoryArchive {
    manifests: BTreeMap<Key, Manifest>,
    frames: BTreeMap<Key, BTreeMap<Frame, RecordedFrame>>,
    differing: BTreeMap<Key, FrameSet>,
    /// The takes that are kept under their cameras' names.
    apart: BTreeMap<CameraId, Self>,
}

impl MemoryArchive {
    /// The frames that it has under a take's number alone.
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

    /// Its part for the takes that are kept under a camera's name, or for those that are not.
    pub fn at(&self, apart: Option<CameraId>) -> Option<&Self> {
        apart.map_or(Some(self), |camera| self.apart.get(&camera))
    }

    /// A frame, wherever its take is kept.
    pub fn find(&self, key: &Key, frame: Frame) -> Option<&RecordedFrame> {
        std::iter::once(self).chain(self.apart.values()).find_map(|part| part.frame(key, frame))
    }

    /// The takes of a call, or of all.
    pub fn takes(&self, call: Option<&CallName>) -> ArchivedTakes {
        let listed = self.manifests.values().filter(|it| call.is_none_or(|call| *call == it.call));
        let listed = listed.map(|it| {
            let mut manifest = it.clone().as_archived(self.frames(&it.key()));
            manifest.archived.differing =
                self.differing.get(&it.key()).cloned().unwrap_or_default();
            manifest
        });
        let apart = self.apart.values().flat_map(|part| part.takes(call).manifests);
        ArchivedTakes { manifests: listed.chain(apart).collect(), damaged: Vec::new() }
    }

    /// Does one request of the relay that has `disk`.
    pub fn serve(&mut self, request: ArchiveRequest, disk: &MemoryDisk) -> ArchiveEvent {
        match request {
            ArchiveRequest::Upload(upload) => self.upload(upload, disk),
            ArchiveRequest::Apart(camera, request) => match *request {
                ArchiveRequest::Upload(Upload { key, .. })
                    if self.manifests.get(&key).is_some_and(|it| it.deleted) =>
                {
                    ArchiveEvent::Stored(key, Ok(Archived::erased()))
                }
                request => {
                    self.apart.entry(camera).or_default().serve(request, disk).at(Some(camera))
                }
            },
            ArchiveRequest::Erase(tombstone) => {
                for part in self.apart.values_mut() {
                    part.manifests.remove(&tombstone.key());
                    part.frames.remove(&tombstone.key());
                }
                self.keep(&tombstone);
                self.frames.remove(&tombstone.key());
                ArchiveEvent::Stored(tombstone.key(), Ok(Archived::erased()))
            }
            ArchiveRequest::List(conn, call) => {
                ArchiveEvent::Listed(conn, Ok(self.takes(call.as_ref())))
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
            ArchiveRequest::Apart(camera, request) => Self::refuse(*request).at(Some(camera)),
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
        let (outcome, Upload { key, manifest, frames }) = (upload.outcome(), upload);
        if self.manifests.get(&key).is_some_and(|manifest| manifest.deleted) {
            return ArchiveEvent::Stored(key, Ok(Archived::erased()));
        }
        let stored = self.manifests.get(&key).map(|it| it.clone().as_archived(self.frames(&key)));
        if let Some((stored, manifest)) = stored.zip(manifest.as_ref())
            && stored.is_rival_of(manifest)
        {
            return ArchiveEvent::Taken(stored.into());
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
