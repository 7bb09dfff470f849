//! The takes that one process keeps in a call's folder of a spool, and what it does there for its camera.
//!
//! Each take has a folder `TAKE-CAMERA`, with its state in `take.json` and its frames in numbered segments. The
//! process that is saving a take has a lock on that folder, so any number of processes can share a spool, and a
//! take without a lock is theirs to resume.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::path::{Path, PathBuf};

use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};

use super::disk::Disk;
use super::messages::{FrameInfo, SpoolEvent, SpoolRequest, SpooledTake, TakeState};
use super::segment;
use super::take_folder::TakeFolder;

/// One process's takes in a call's folder. All that it does goes through its [`Disk`].
pub struct SpoolTakes<D: Disk> {
    disk: D,
    folder: PathBuf,
    segment_bytes: u64,
    takes: BTreeMap<Key, TakeFolder<D>>,
}

impl<D: Disk> SpoolTakes<D> {
    /// One without takes. A segment is closed once it has `segment_bytes`, and room comes back by whole segments.
    pub fn new(disk: D, folder: PathBuf, segment_bytes: u64) -> Self {
        Self { disk, folder, segment_bytes, takes: BTreeMap::new() }
    }

    /// Takes over the take in this folder, unless another process is saving it. `decode` is given the contents of
    /// its state's file, and returns no state for a take that is to be left alone.
    pub fn adopt(
        &mut self,
        path: &Path,
        decode: impl FnOnce(&[u8]) -> io::Result<Option<TakeState>>,
    ) -> io::Result<Option<SpooledTake>> {
        let Some((mut folder, stored)) = TakeFolder::adopt(&self.disk, path)? else {
            return Ok(None);
        };
        let Some(state) = decode(&stored)? else { return Ok(None) };
        let key = state.manifest.key();
        if !state.manifest.is_valid() || !self.folder.ends_with(key.call.as_str()) || self.has(&key)
        {
            return Err(io::Error::other("it is a copy, or no take of this call"));
        }
        let frames = folder.scan()?;
        self.takes.insert(key, folder);
        Ok(Some(SpooledTake { state, frames }))
    }

    /// Whether it has begun or adopted a take, and not let go of it.
    pub fn has(&self, key: &Key) -> bool {
        self.takes.contains_key(key)
    }

    /// The folder of such a take.
    pub fn path_of(&self, key: &Key) -> Option<&Path> {
        self.takes.get(key).map(TakeFolder::path)
    }

    /// The size of its takes' frames.
    pub fn bytes(&self) -> u64 {
        self.takes.values().map(TakeFolder::bytes).sum()
    }

    /// Carries out a request of the camera. Returns the answer if it has one, and what went wrong if anything did.
    /// `encode` makes the contents of a state's file.
    pub fn serve(
        &mut self,
        key: &Key,
        request: SpoolRequest,
        encode: impl FnOnce(Box<TakeState>) -> Vec<u8>,
    ) -> (Option<SpoolEvent>, Option<io::Error>) {
        match request {
            SpoolRequest::Checkpoint { state, needed, sync } => {
                let answer = SpoolEvent::Checkpointed(state.unconfirmed_frames());
                let error = self.checkpoint(key, &encode(state), &needed, sync).err();
                (error.is_none().then_some(answer), error)
            }
            SpoolRequest::Write(info, whole) => match self.write(key, info, &whole) {
                Ok(()) => (Some(SpoolEvent::Written(info.frame)), None),
                Err(error) => (Some(SpoolEvent::NotWritten(info.frame)), Some(error)),
            },
            SpoolRequest::Read(frame) => match self.take(key).and_then(|take| take.read(frame)) {
                Ok(whole) => (Some(SpoolEvent::Read(whole)), None),
                Err(error) if segment::is_damage(&error) => {
                    (Some(SpoolEvent::Damaged(frame)), Some(error))
                }
                Err(error) => (Some(SpoolEvent::NotRead(frame)), Some(error)),
            },
            SpoolRequest::Remove => (None, self.takes.remove(key).and_then(|it| it.remove().err())),
            SpoolRequest::SetAside => {
                self.takes.remove(key);
                (None, None)
            }
        }
    }

    /// Makes all that has been written of a take outlast a power cut.
    pub fn sync(&mut self, key: &Key) -> io::Result<()> {
        self.take(key)?.sync()
    }

    fn take(&mut self, key: &Key) -> io::Result<&mut TakeFolder<D>> {
        self.takes
            .get_mut(key)
            .ok_or_else(|| io::Error::other("the take's folder could not be made"))
    }

    fn checkpoint(
        &mut self,
        key: &Key,
        state: &[u8],
        needed: &FrameSet,
        sync: bool,
    ) -> io::Result<()> {
        let take = match self.takes.entry(key.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let name = format!("{}-{}", key.take.0, key.camera.unwrap_or_default());
                entry.insert(TakeFolder::create(&self.disk, self.folder.join(name))?)
            }
        };
        let written = take.write_state(state);
        // On a full disk, only this makes room for the next state.
        take.release(needed)?;
        written.and_then(|()| if sync { take.sync() } else { Ok(()) })
    }

    fn write(&mut self, key: &Key, info: FrameInfo, whole: &RecordedFrame) -> io::Result<()> {
        self.disk.check_room(self.bytes(), info.bytes.into())?;
        let segment_bytes = self.segment_bytes;
        self.take(key)?.append(info.frame, &segment::encode(info, whole), segment_bytes)
    }
}
