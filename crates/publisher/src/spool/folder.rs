//! Where a spool is, and how large it may get.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::{env, io};

use panorelay_media::{Backlog, LogMarker, LogWatch, StreamLog};
use panorelay_proto::call::CallName;
use parking_lot::Mutex;

/// A spool leaves this much of its disk free, or a tenth of a small one. Relays may share the disk, and
/// need room in order to empty the spool.
const RESERVE_BYTES: u64 = 1_000_000_000;

/// What a stream's folder says of it. It is written once.
pub(super) const STREAM_STATE_FILE: &str = "stream.json";

/// A folder in which frames wait. Clones stand for the same spool.
#[derive(Clone, Debug)]
pub struct Spool {
    folder: PathBuf,
    /// The most that one call's publisher keeps there.
    pub(super) limit_bytes: u64,
    /// Whether it may have takes that are meant for other clusters.
    pub(super) is_shared: bool,
    /// The takes that this process has found it cannot resume.
    pub(super) set_aside: Arc<Mutex<BTreeSet<PathBuf>>>,
    /// Those of them that are meant for another cluster.
    foreign: Arc<Mutex<BTreeSet<PathBuf>>>,
    pub(super) cluster: Arc<Mutex<MetCluster>>,
    /// The shares whose fronts still hear of them.
    pub(super) borrowed: Arc<Mutex<Vec<Weak<LogWatch>>>>,
    /// The logs that this process has begun.
    pub(super) markers: Arc<Mutex<Vec<LogMarker>>>,
    /// When each stream began that has ended with pictures which it could not take.
    losses: Arc<Mutex<BTreeMap<CallName, Vec<u64>>>>,
}

/// The cluster that this process's own takes have last met.
#[derive(Debug, Default)]
pub(super) struct MetCluster {
    /// Its random numbers.
    pub ids: Vec<u64>,
    /// The folder of each log that this process writes, and the numbers that it has been given.
    pub logs: BTreeMap<PathBuf, Vec<u64>>,
}

/// In a log's folder: the random numbers of its cluster, once a take has met that.
pub(super) const CLUSTER_FILE: &str = "cluster.json";

impl MetCluster {
    /// Gives each log the numbers, unless it has one of them. After a failure the next call tries again.
    pub fn stamp_logs(&mut self) {
        let stamp = |log: &Path| {
            let new = log.join("cluster.new");
            std::fs::write(&new, serde_json::to_vec(&self.ids)?)?;
            std::fs::File::open(&new)?.sync_data()?;
            std::fs::rename(new, log.join(CLUSTER_FILE))
        };
        for (log, given) in &mut self.logs {
            if !given.iter().any(|id| self.ids.contains(id)) && stamp(log).is_ok() {
                given.clone_from(&self.ids);
            }
        }
    }
}

impl Spool {
    /// A spool whose takes are all meant for one cluster. It is an error if it cannot be written.
    pub fn open(folder: PathBuf, limit_bytes: u64) -> io::Result<Self> {
        let is_writable = || Ok(rustix::fs::access(&folder, rustix::fs::Access::WRITE_OK)?);
        create_private(&folder).and_then(|()| is_writable()).map_err(|error| {
            let why = format!("cannot write the spool {}: {error}", folder.display());
            io::Error::new(error.kind(), why)
        })?;
        Ok(Self {
            folder,
            limit_bytes,
            is_shared: false,
            set_aside: Arc::default(),
            foreign: Arc::default(),
            cluster: Arc::default(),
            borrowed: Arc::default(),
            markers: Arc::default(),
            losses: Arc::default(),
        })
    }

    /// The spool of this service or user, whatever clusters it publishes to.
    pub fn of_user(limit_bytes: u64) -> Self {
        let path_in = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
        let in_home = || env::home_dir().unwrap_or_default().join(".local/state");
        let of_user = || path_in("XDG_STATE_HOME").unwrap_or_else(in_home).join("panorelay");
        let folder = path_in("STATE_DIRECTORY").unwrap_or_else(of_user).join("spool");
        Self {
            folder,
            limit_bytes,
            is_shared: true,
            set_aside: Arc::default(),
            foreign: Arc::default(),
            cluster: Arc::default(),
            borrowed: Arc::default(),
            markers: Arc::default(),
            losses: Arc::default(),
        }
    }

    /// Where it is.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The calls of which it may have takes.
    pub fn calls(&self) -> Vec<CallName> {
        let name = |path: PathBuf| path.file_name()?.to_str()?.parse().ok();
        list(&self.folder).unwrap_or_default().into_iter().filter_map(name).collect()
    }

    /// When each take and stream of a call that is still to be saved began, in milliseconds since 1970. A stream
    /// that is recorded up to one of its takes begins with that. It leaves out those that
    /// [a front answers for](Self::borrow), and those that only wait for a silent camera.
    pub fn beginnings_ms(&self, call: &CallName) -> Vec<u64> {
        // What a log no longer has is in a take's folder by then, so the logs are asked first.
        let caught_up =
            BTreeMap::from_iter(self.markers.lock().iter().filter_map(LogMarker::caught_up_take));
        let resting =
            Vec::from_iter(self.markers.lock().iter().filter_map(LogMarker::resting_folder));
        let mut folders = list(&self.folder.join(call.as_str())).unwrap_or_default();
        folders.retain(|it| !resting.contains(it));
        folders.retain(|it| !self.foreign.lock().contains(it) && !Backlog::is_ruled_out(it));
        let shares = Vec::from_iter(self.borrowed.lock().iter().filter_map(Weak::upgrade));
        folders.retain(|it| !shares.iter().any(|share| is_of_share(it, share)));
        let take = |it: &PathBuf| take_number(it).or(caught_up.get(it).map(|take| take.0));
        folders.iter().filter_map(|it| take(it).or_else(|| stream_began_ms(it))).collect()
    }

    /// Notes that a log ends with pictures that neither relays nor its folder have.
    pub fn note_loss(&self, call: &CallName, log: &StreamLog) {
        let take = log.marker().caught_up_take().map_or(log.setup().first_take, |it| it.1);
        self.losses.lock().entry(call.clone()).or_default().push(take.0);
    }

    /// The [beginnings](Self::beginnings_ms) of those logs, by call. Their recordings will never be whole.
    pub fn losses_ms(&self) -> BTreeMap<CallName, Vec<u64>> {
        self.losses.lock().clone()
    }

    /// The folders of a call's takes and streams that this process has found it cannot save.
    pub fn left_alone(&self, call: &CallName) -> Vec<PathBuf> {
        let folder = self.folder.join(call.as_str());
        self.set_aside.lock().iter().filter(|it| it.starts_with(&folder)).cloned().collect()
    }

    /// Leaves a folder that is meant for another cluster alone, and returns the notice that says so.
    pub(super) fn leave_to_other_cluster(&self, path: PathBuf) -> String {
        let notice = format!(
            "{} is left alone, since it was meant for another cluster. To save it to this one, give --spool {}",
            path.display(),
            self.folder.display()
        );
        self.foreign.lock().insert(path.clone());
        self.set_aside.lock().insert(path);
        notice
    }

    /// Fails, with the reason for people, unless `more_bytes` may be added to a call's `bytes`.
    pub(super) fn check_room(&self, bytes: u64, more_bytes: u64) -> io::Result<()> {
        let why = if bytes + more_bytes > self.limit_bytes {
            format!("a call may have {} GB there (--spool-gb)", self.limit_bytes as f64 / 1e9)
        } else if self.free_bytes()? < more_bytes {
            "its disk has no room to spare".into()
        } else {
            return Ok(());
        };
        Err(io::Error::new(io::ErrorKind::StorageFull, why))
    }

    /// What people are told of one of its errors.
    pub(super) fn describe(&self, error: &io::Error) -> String {
        let state = if error.kind() == io::ErrorKind::StorageFull { "is full" } else { "fails" };
        format!("the spool {} {state}: {error}", self.folder.display())
    }

    /// How much more its disk can spare.
    fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        let reserve = RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 10);
        Ok((disk.f_bavail * disk.f_frsize).saturating_sub(reserve))
    }
}

/// The takes that are made of one backlog are numbered at most this much above the first.
const MAX_PARTS: u64 = 63;

/// Whether a folder is the log of a share, or a take that is made of that.
pub(super) fn is_of_share(folder: &Path, share: &LogWatch) -> bool {
    let is_own =
        |number| share.takes().iter().any(|it| (it.0..=it.0 + MAX_PARTS).contains(&number));
    let is_of_call = share.folder().is_some_and(|log| log.parent() == folder.parent());
    share.folder() == Some(folder) || (is_of_call && take_number(folder).is_some_and(is_own))
}

/// The number of the take that a folder has, if it has one.
pub(super) fn take_number(folder: &Path) -> Option<u64> {
    folder.file_name()?.to_str()?.split_once('-')?.0.parse().ok()
}

pub(super) fn stream_began_ms(folder: &Path) -> Option<u64> {
    let written = fs::metadata(folder.join(STREAM_STATE_FILE)).ok()?.modified().ok()?;
    Some(written.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis() as u64)
}

/// Makes a folder, and any above it, that other users cannot look into.
pub(super) fn create_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

/// What a folder has, in the order of the names.
pub(super) fn list(folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_set_aside_counts_as_unsaved_unless_it_is_another_clusters() {
        let folder = tempfile::TempDir::new().unwrap();
        let spool = Spool::open(folder.path().into(), u64::MAX).unwrap();
        let [own, foreign] = ["hall/1-0", "hall/2-0"].map(|it| folder.path().join(it));
        create_private(&own).and(create_private(&foreign)).unwrap();
        spool.set_aside.lock().insert(own);
        spool.leave_to_other_cluster(foreign);
        assert_eq!(spool.beginnings_ms(&"hall".parse().unwrap()), [1]);
    }
}
