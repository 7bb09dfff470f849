//! One publisher's part of a spool: the takes of its call that it has begun or resumed.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::{Path, PathBuf};
use std::{fs, io};

use panorelay_client::camera::{FrameInfo, SpoolEvent, SpoolRequest, SpooledTake, TakeState};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};
use panorelay_proto::unit::TakeId;

use super::folder::{Spool, list};
use super::segment;
use super::take::{Destination, StateFile, TakeFolder};

/// A segment is a few seconds of a call. While saving keeps up, it is mostly removed before the kernel has
/// written it out.
const SEGMENT_BYTES: u64 = 8 << 20;

pub(crate) struct CallSpool {
    spool: Spool,
    folder: PathBuf,
    destination: Destination,
    takes: BTreeMap<Key, TakeFolder>,
    /// The last take that it has begun, and not resumed.
    begun: Option<Key>,
    /// The take that came before each of those that it has begun.
    predecessors: BTreeMap<Key, TakeId>,
    /// If its takes are made of a stream's backlog: the numbers of that stream's cluster.
    backlog_cluster: Option<Vec<u64>>,
    /// What has gone wrong since these were last taken.
    pub problems: Vec<String>,
    /// What the user should know of takes that stay in the spool.
    pub notices: Vec<String>,
}

impl CallSpool {
    pub fn new(spool: Spool, call: &CallName, destination: Destination) -> Self {
        let folder = spool.folder().join(call.as_str());
        let (takes, problems, notices) = Default::default();
        Self {
            spool,
            folder,
            destination,
            takes,
            begun: None,
            predecessors: BTreeMap::new(),
            backlog_cluster: None,
            problems,
            notices,
        }
    }

    /// Makes its takes those of the cluster with these numbers, which they have never met themselves.
    pub fn for_backlog(mut self, cluster: Vec<u64>) -> Self {
        self.backlog_cluster = Some(cluster);
        self
    }

    /// Takes over the takes that no publisher is saving, oldest first.
    pub fn adopt(&mut self) -> Vec<SpooledTake> {
        let mut adopted = Vec::new();
        for path in list(&self.folder).unwrap_or_default() {
            if !path.is_dir() || self.spool.set_aside.lock().contains(&path) {
                continue;
            }
            match self.adopt_take(&path) {
                Ok(take) => adopted.extend(take),
                Err(error) => {
                    self.problems.push(format!("cannot resume {}: {error}", path.display()));
                    self.spool.set_aside.lock().insert(path);
                }
            }
        }
        adopted
    }

    fn adopt_take(&mut self, path: &Path) -> io::Result<Option<SpooledTake>> {
        let Some((mut folder, file)) = TakeFolder::adopt(path)? else { return Ok(None) };
        let StateFile::First { destination, mut state } = file;
        let key = state.manifest.key();
        let is_in_place =
            self.folder.ends_with(key.call.as_str()) && !self.takes.contains_key(&key);
        if !state.manifest.is_valid() || !is_in_place {
            return Err(io::Error::other("it is a copy, or no take of this call"));
        }
        if !self.spool.is_shared {
            state.cluster.clear();
        } else if !destination.overlaps(&self.destination) {
            self.set_aside(folder);
            return Ok(None);
        }
        let frames = folder.scan()?;
        self.takes.insert(key, folder);
        Ok(Some(SpooledTake { state: *state, frames }))
    }

    fn set_aside(&mut self, take: TakeFolder) {
        self.notices.push(self.spool.leave_to_other_cluster(take.path));
    }

    /// The size of the frames that the call has there, whoever is saving them.
    pub fn bytes_on_disk(&self) -> u64 {
        let files = list(&self.folder).into_iter().flatten().flat_map(|take| list(&take)).flatten();
        let segments = files.filter(|path| path.extension().is_some_and(|it| it == "frames"));
        segments.flat_map(fs::metadata).map(|it| it.len()).sum()
    }

    /// Fails, with words for people, unless `more_bytes` fit beside its own takes and `other_bytes`.
    pub fn check_room(&self, other_bytes: u64, more_bytes: u64) -> Result<(), String> {
        let bytes = other_bytes + self.takes.values().map(TakeFolder::bytes).sum::<u64>();
        // A frame also has headers, and may carry its ancestors.
        let margin = SEGMENT_BYTES.min(self.spool.limit_bytes / 8);
        self.spool
            .check_room(bytes, more_bytes + margin)
            .map_err(|error| self.spool.describe(&error))
    }

    /// The same for as much as makes a take worth beginning.
    pub fn check_room_for_segment(&self) -> Result<(), String> {
        self.check_room(self.bytes_on_disk(), SEGMENT_BYTES.min(self.spool.limit_bytes / 2))
    }

    /// Carries out a request of the camera, and returns its answer if it has one.
    pub fn serve(&mut self, key: &Key, request: SpoolRequest) -> Option<SpoolEvent> {
        let (answer, error) = match request {
            SpoolRequest::Checkpoint { state, needed, sync } => {
                (None, self.checkpoint(key, state, &needed, sync).err())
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
            SpoolRequest::Remove => (None, self.takes.remove(key)?.remove().err()),
            SpoolRequest::SetAside => {
                let take = self.takes.remove(key)?;
                self.set_aside(take);
                (None, None)
            }
        };
        self.problems.extend(error.map(|error| self.spool.describe(&error)));
        answer
    }

    fn take(&mut self, key: &Key) -> io::Result<&mut TakeFolder> {
        self.takes
            .get_mut(key)
            .ok_or_else(|| io::Error::other("the take's folder could not be made"))
    }

    fn checkpoint(
        &mut self,
        key: &Key,
        mut state: Box<TakeState>,
        needed: &FrameSet,
        sync: bool,
    ) -> io::Result<()> {
        let take = match self.takes.entry(key.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                self.begun = Some(key.clone());
                if self.backlog_cluster.is_none() {
                    let last =
                        self.spool.begin_take(&key.call, key.take).filter(|&it| it != key.take);
                    self.predecessors.extend(last.map(|last| (key.clone(), last)));
                }
                let name = format!("{}-{}", key.take.0, key.camera.unwrap_or_default());
                entry.insert(TakeFolder::create(self.folder.join(name))?)
            }
        };
        if let Some(cluster) = &self.backlog_cluster {
            state.cluster.clone_from(cluster);
        } else if self.begun.as_ref() == Some(key) && !state.cluster.is_empty() {
            let mut met = self.spool.cluster.lock();
            met.ids.clone_from(&state.cluster);
            met.stamp_logs();
        }
        state.manifest.follows = state.manifest.follows.or(self.predecessors.get(key).copied());
        let destination = self.destination.clone();
        let written = take.write_state(&StateFile::First { destination, state });
        // On a full disk, only this makes room for the next state.
        take.release(needed)?;
        written.and_then(|()| if sync { take.sync() } else { Ok(()) })
    }

    fn write(&mut self, key: &Key, info: FrameInfo, whole: &RecordedFrame) -> io::Result<()> {
        let bytes = self.takes.values().map(TakeFolder::bytes).sum();
        self.spool.check_room(bytes, info.bytes.into())?;
        // Room comes back by whole segments, so even a small spool has several.
        let segment_bytes = SEGMENT_BYTES.min(self.spool.limit_bytes / 16);
        self.take(key)?.append(info.frame, &segment::encode(info, whole), segment_bytes)
    }
}

impl Drop for CallSpool {
    fn drop(&mut self) {
        // It fails, as it should, if any take is left.
        _ = fs::remove_dir(&self.folder);
    }
}
