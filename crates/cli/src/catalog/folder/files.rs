//! The files in which a node keeps its cluster's records, and the stamp that names that cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use panorelay_catalog::cluster_id;
use panorelay_node::recording::identity::{self, CATALOG_MEMORY, DISK, replace_durably};
use panorelay_node::recording::tombstones;
use panorelay_proto::member::RelayId;
use serde::{Deserialize, Serialize};

use super::verdict::Evidence;
use crate::catalog::location::Address;

/// Where a relay keeps the last known members among its recordings.
pub const MEMBERS: &str = "members.jsonl";

/// Which cluster a folder last served.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub ids: BTreeSet<u64>,
    pub catalog: Address,
    /// When that cluster was founded, in milliseconds since 1970, if that is known.
    pub founded_ms: Option<u64>,
}

/// What a node keeps on its disk.
pub struct Folder {
    /// The file of its [`Stamp`].
    pub stamp: PathBuf,
    pub calls: PathBuf,
    /// Whatever else holds only in the cluster that wrote it.
    pub others: Vec<PathBuf>,
    /// The relay that records there, if one does.
    pub recorder: Option<RelayId>,
    /// Whether it is a relay's, and not an ingest's.
    pub is_relays: bool,
}

impl Folder {
    pub(super) fn path(&self) -> &Path {
        self.stamp.parent().expect("a stamp is in a folder")
    }

    /// A folder whose stamp cannot be read is judged as one that never had any.
    pub(super) fn read_stamp(&self) -> Option<Stamp> {
        serde_json::from_slice(&fs::read(&self.stamp).ok()?).ok()
    }

    pub(super) fn write_stamp(&self, stamp: &Stamp) -> io::Result<()> {
        use std::os::unix::fs::DirBuilderExt;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(self.path())?;
        replace_durably(&self.stamp, &serde_json::to_vec(stamp)?)
    }

    /// A file that only a folder of recordings has.
    fn among_recordings(&self, name: &str) -> Option<PathBuf> {
        self.recorder.map(|_| self.path().join(name))
    }

    pub(super) fn memory(&self) -> Option<Vec<u8>> {
        fs::read(self.among_recordings(CATALOG_MEMORY)?).ok()
    }

    fn records(&self) -> impl Iterator<Item = PathBuf> {
        let of_recorder = [MEMBERS, CATALOG_MEMORY].map(|name| self.among_recordings(name));
        let of_any = self.others.iter().chain([&self.calls]).cloned();
        of_any.chain(of_recorder.into_iter().flatten()).filter(|path| path.exists())
    }

    pub(super) fn evidence(&self, stamp: Option<&Stamp>, catalog: &Address) -> Evidence {
        let disk = self.recorder.and_then(|_| identity::stored_disk(self.path()).ok()?);
        Evidence {
            ids: stamp.map(|stamp| stamp.ids.clone()).unwrap_or_default(),
            founded_ms: stamp.and_then(|stamp| stamp.founded_ms),
            epoch: self.memory().and_then(|memory| cluster_id::remembered_epoch(&memory)),
            disk: disk.map(|(disk, _)| disk.0),
            recorder: self.recorder,
            is_relays: self.is_relays,
            is_renumbered: disk.is_some_and(|(_, relay)| Some(relay) != self.recorder),
            has_same_address: stamp.is_some_and(|stamp| stamp.catalog.overlaps(catalog)),
            has_records: self.records().next().is_some(),
            has_calls: fs::metadata(&self.calls).is_ok_and(|it| it.len() > 0),
        }
    }

    /// Forgets what only its former relay had written to the catalog.
    pub(super) fn renumber(&self) -> io::Result<()> {
        let memory = self.memory().and_then(|it| cluster_id::memory_for_another_relay(&it));
        memory.map_or(Ok(()), |it| replace_durably(&self.path().join(CATALOG_MEMORY), &it))
    }

    /// Moves another cluster's records into a new folder, and returns that. What shows whose they
    /// are goes last, so a node that crashes meanwhile comes to the same verdict again.
    pub(super) fn set_aside(&self) -> io::Result<PathBuf> {
        if self.recorder.is_some() {
            tombstones::accept_none(self.path())?;
            tombstones::note_imported_disk(self.path())?;
        }
        let aside = tempfile::Builder::new().prefix("foreign.").tempdir_in(self.path())?.keep();
        let signs = [self.stamp.clone()].into_iter().chain(self.among_recordings(DISK));
        for path in self.records().chain(signs.filter(|path| path.exists())) {
            fs::rename(&path, aside.join(path.file_name().unwrap_or_default()))?;
            File::open(self.path())?.sync_all()?;
        }
        Ok(aside)
    }
}
