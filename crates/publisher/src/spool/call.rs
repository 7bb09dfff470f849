//! One publisher's part of a spool: the takes of its call that it has begun or resumed.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use panorelay_client::camera::{SpoolEvent, SpoolRequest, SpoolTakes, SpooledTake, TakeState};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::Key;
use panorelay_proto::unit::TakeId;

use super::disk::SpoolDisk;
use super::folder::{Spool, list};
use super::lasting::Unsynced;
use super::take::{Destination, StateFile};

/// A segment is a few seconds of a call. While saving keeps up, it is mostly removed before the kernel has
/// written it out.
const SEGMENT_BYTES: u64 = 8 << 20;

pub(crate) struct CallSpool {
    spool: Spool,
    folder: PathBuf,
    destination: Destination,
    takes: SpoolTakes<SpoolDisk>,
    /// The last take that it has begun, and not resumed.
    begun: Option<Key>,
    /// The take that came before each of those that it has begun.
    predecessors: BTreeMap<Key, TakeId>,
    /// If its takes are made of a stream's backlog: the numbers of that stream's cluster.
    backlog_cluster: Option<Vec<u64>>,
    unsynced: Unsynced,
    /// What has gone wrong since these were last taken.
    pub problems: Vec<String>,
    /// What the user should know of takes that stay in the spool.
    pub notices: Vec<String>,
}

impl CallSpool {
    pub fn new(spool: Spool, call: &CallName, destination: Destination) -> Self {
        let folder = spool.folder().join(call.as_str());
        // Room comes back by whole segments, so even a small spool has several.
        let segment_bytes = SEGMENT_BYTES.min(spool.limit_bytes / 16);
        let takes = SpoolTakes::new(SpoolDisk(spool.clone()), folder.clone(), segment_bytes);
        let (problems, notices) = Default::default();
        Self {
            spool,
            folder,
            destination,
            takes,
            begun: None,
            predecessors: BTreeMap::new(),
            backlog_cluster: None,
            unsynced: Unsynced::default(),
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
        self.takes.adopt(path, |stored| {
            let StateFile::First { destination, mut state } = serde_json::from_slice(stored)?;
            if !self.spool.is_shared {
                state.cluster.clear();
            } else if !destination.overlaps(&self.destination) {
                self.notices.push(self.spool.leave_to_other_cluster(path.into()));
                return Ok(None);
            }
            Ok(Some(*state))
        })
    }

    /// The size of the frames that the call has there, whoever is saving them.
    pub fn bytes_on_disk(&self) -> u64 {
        let files = list(&self.folder).into_iter().flatten().flat_map(|take| list(&take)).flatten();
        let segments = files.filter(|path| path.extension().is_some_and(|it| it == "frames"));
        segments.flat_map(fs::metadata).map(|it| it.len()).sum()
    }

    /// Fails, with words for people, unless `more_bytes` fit beside its own takes and `other_bytes`.
    pub fn check_room(&self, other_bytes: u64, more_bytes: u64) -> Result<(), String> {
        let bytes = other_bytes + self.takes.bytes();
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

    /// Carries out a request of the camera, and returns its answer if it has one. A backlog's frame is synced.
    pub fn serve(&mut self, key: &Key, request: SpoolRequest) -> Option<SpoolEvent> {
        if self.backlog_cluster.is_none() {
            return self.carry_out(key, request);
        }
        self.serve_lasting(key, request).or_else(|| Some(self.sync_written().pop()?.1))
    }

    /// The same, except that only [`Self::sync_written`] says that a frame is written.
    pub fn serve_lasting(&mut self, key: &Key, request: SpoolRequest) -> Option<SpoolEvent> {
        let answer = self.carry_out(key, request)?;
        self.unsynced.keep_back(key, answer)
    }

    /// Whether any frames wait for that.
    pub fn has_unsynced(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Syncs the frames that [`Self::serve_lasting`] has written, and returns their answers.
    pub fn sync_written(&mut self) -> Vec<(Key, SpoolEvent)> {
        self.unsynced.settle(|key| {
            let note = |error: &_| self.problems.push(self.spool.describe(error));
            self.takes.sync(key).inspect_err(note).is_ok()
        })
    }

    fn carry_out(&mut self, key: &Key, mut request: SpoolRequest) -> Option<SpoolEvent> {
        match &mut request {
            SpoolRequest::Checkpoint { state, .. } => self.complete(key, state),
            SpoolRequest::SetAside => {
                let path = self.takes.path_of(key)?;
                self.notices.push(self.spool.leave_to_other_cluster(path.into()));
            }
            SpoolRequest::Write(..) | SpoolRequest::Read(_) | SpoolRequest::Remove => {}
        }
        let (answer, error) = self.takes.serve(key, request, |state| {
            let file = StateFile::First { destination: self.destination.clone(), state };
            serde_json::to_vec(&file).expect("a state is plain data")
        });
        self.problems.extend(error.map(|error| self.spool.describe(&error)));
        answer
    }

    /// Adds to a take's state what only the spool knows: the take before it, and a backlog's cluster.
    fn complete(&mut self, key: &Key, state: &mut TakeState) {
        if !self.takes.has(key) {
            self.begun = Some(key.clone());
            if self.backlog_cluster.is_none() {
                let last = self.spool.begin_take(&key.call, key.take).filter(|&it| it != key.take);
                self.predecessors.extend(last.map(|last| (key.clone(), last)));
            }
        }
        if let Some(cluster) = &self.backlog_cluster {
            state.cluster.clone_from(cluster);
        } else if self.begun.as_ref() == Some(key) && !state.cluster.is_empty() {
            let mut met = self.spool.cluster.lock();
            met.ids.clone_from(&state.cluster);
            met.stamp_logs();
        }
        state.manifest.follows = state.manifest.follows.or(self.predecessors.get(key).copied());
    }
}

impl Drop for CallSpool {
    fn drop(&mut self) {
        // It fails, as it should, if any take is left.
        _ = fs::remove_dir(&self.folder);
    }
}
