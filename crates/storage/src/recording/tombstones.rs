//! Tells a folder's own tombstones from those that have been copied in.
//!
//! A tombstone names the cluster that wrote it. Any other is *doubted*, unless it names none and the folder had
//! it before it first kept track.
//! A doubted one waits in a subfolder until the catalog has said whether it holds.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::UNIX_EPOCH;

use panorelay_catalog::admin::FoundTombstone;
use panorelay_proto::recording::{Key, Manifest};
use panorelay_transport::clock::calendar_ms;
use serde::{Deserialize, Serialize};

use super::identity::{DISK, replace_durably};
use super::log::segment_of;
use super::record::{Encoded, HEAD_BYTES, Head, Mark, Record};

/// The file with the names of the logs whose tombstones hold although they name no cluster.
const ACCEPTED: &str = "accepted-tombstones";
const DOUBTED: &str = "doubted-tombstones";
const IMPORTED_DISK: &str = "imported-disk-date";

/// The ids of the cluster that a folder serves, as far as they are known.
#[derive(Clone, Default)]
pub struct ClusterIds(Arc<Mutex<BTreeSet<u64>>>);

impl ClusterIds {
    /// Replaces them.
    pub fn set(&self, ids: &BTreeSet<u64>) {
        self.lock().clone_from(ids);
    }

    /// All of them.
    pub fn get(&self) -> Vec<u64> {
        self.lock().iter().copied().collect()
    }

    fn lock(&self) -> MutexGuard<'_, BTreeSet<u64>> {
        self.0.lock().expect("no holder panics")
    }

    /// The record of a tombstone that this cluster writes now.
    pub(super) fn sign(&self, manifest: &Manifest, mark: Mark) -> Encoded {
        #[derive(Serialize)]
        struct Signed<'a> {
            #[serde(flatten)]
            manifest: &'a Manifest,
            #[serde(flatten)]
            author: Author,
        }
        let author =
            Author { deleted_by: self.lock().first().copied(), deleted_ms: Some(calendar_ms()) };
        Encoded::manifest(&Signed { manifest, author }, Some(mark), 0)
    }
}

/// What a tombstone in a log has beside the fields of its manifest. Earlier releases wrote neither.
#[derive(Serialize, Deserialize)]
struct Author {
    deleted_by: Option<u64>,
    deleted_ms: Option<u64>,
}

/// One pass over a folder's logs.
pub(super) struct Sifting {
    folder: PathBuf,
    ids: BTreeSet<u64>,
    accepted: BTreeSet<String>,
    /// Whether the folder has no list yet, so that all its tombstones go into that.
    is_first: bool,
}

impl Sifting {
    pub fn begin(folder: &Path, ids: &ClusterIds) -> io::Result<Self> {
        let list = unless_absent(fs::read(folder.join(ACCEPTED)))?;
        let text = String::from_utf8_lossy(list.as_deref().unwrap_or_default());
        let (accepted, ids) = (text.lines().map(String::from).collect(), ids.lock().clone());
        Ok(Self { folder: folder.into(), ids, accepted, is_first: list.is_none() })
    }

    /// Whether the tombstone in this file holds. If not, the file has been moved among the doubted.
    pub fn holds(&mut self, path: &Path) -> io::Result<bool> {
        let author = read_tombstone(path)?.and_then(|it| it.cluster);
        let is_ours = match author {
            Some(id) => self.ids.contains(&id),
            None => self.accepts(path),
        };
        if is_ours {
            return Ok(true);
        }
        doubt(path).map(|_| false)
    }

    /// Whether a file is on the list, which it gets onto in the first pass.
    pub fn accepts(&mut self, path: &Path) -> bool {
        self.accepted.extend(self.is_first.then(|| name(path)));
        self.accepted.contains(&name(path))
    }

    pub fn finish(self) -> io::Result<()> {
        if !self.is_first {
            return Ok(());
        }
        let lines = String::from_iter(self.accepted.into_iter().map(|name| name + "\n"));
        replace_durably(&self.folder.join(ACCEPTED), lines.as_bytes())
    }
}

/// Moves a log that is a tombstone among the doubted, and returns its new path.
pub fn doubt(path: &Path) -> io::Result<PathBuf> {
    let doubted = path.with_file_name(DOUBTED);
    fs::create_dir_all(&doubted)?;
    let moved = doubted.join(name(path));
    fs::rename(path, &moved).map(|()| moved)
}

/// The readable tombstones that name no cluster, if the next load of a folder would accept them all.
pub fn unvetted(folder: &Path) -> Vec<(PathBuf, Key)> {
    let entries = fs::read_dir(folder).ok().filter(|_| !folder.join(ACCEPTED).exists());
    let paths = entries.into_iter().flatten().flatten().map(|entry| entry.path());
    let unsigned = |path: PathBuf| {
        let found = read_tombstone(&path).ok()?.filter(|it| it.cluster.is_none())?;
        Some((path, found.manifest.key()))
    };
    paths.filter(|path| segment_of(path).is_some() && path.is_file()).filter_map(unsigned).collect()
}

/// Has the next load of a folder doubt every tombstone that does not name its cluster.
pub fn accept_none(folder: &Path) -> io::Result<()> {
    replace_durably(&folder.join(ACCEPTED), &[])
}

/// Has the next load of a folder accept all its tombstones that name no cluster.
pub fn accept_all(folder: &Path) -> io::Result<()> {
    unless_absent(fs::remove_file(folder.join(ACCEPTED))).map(drop)
}

/// The files of a folder's doubted tombstones. Remove each once it has been judged.
pub fn doubted(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = unless_absent(fs::read_dir(folder.join(DOUBTED)))?;
    entries.into_iter().flatten().map(|entry| Ok(entry?.path())).collect()
}

/// The tombstone in a file, if it has one. A tombstone is only ever written as the whole of a file.
pub fn read_tombstone(path: &Path) -> io::Result<Option<FoundTombstone>> {
    let (file, mut head, mut body) = (File::open(path)?, Vec::new(), Vec::new());
    (&file).take(HEAD_BYTES as u64).read_to_end(&mut head)?;
    let Some(head) = Head::decode(&head) else { return Ok(None) };
    (&file).take(head.body_bytes.into()).read_to_end(&mut body)?;
    let manifest = match Record::decode(&head, body.clone().into()) {
        Some(Record::Manifest(manifest)) if manifest.deleted => *manifest,
        _ => return Ok(None),
    };
    let Author { deleted_by: cluster, deleted_ms } = serde_json::from_slice(&body)?;
    // A copy has the date of the deletion or a later one, unless a tool has reset it.
    let folder_ms = deleted_ms.is_none().then(|| imported_disk_ms(path)).flatten();
    let deleted_ms =
        deleted_ms.or(modified_ms(path).filter(|&it| it > manifest.captured_ms().start));
    Ok(Some(FoundTombstone { manifest, cluster, deleted_ms, folder_ms }))
}

/// The date of the file that named the disk of a doubted tombstone, in the cluster that it came from.
fn imported_disk_ms(tombstone: &Path) -> Option<u64> {
    let folder = tombstone.parent().filter(|it| it.ends_with(DOUBTED))?;
    fs::read_to_string(folder.with_file_name(IMPORTED_DISK)).ok()?.parse().ok()
}

/// Notes the date of the file that names the disk of another cluster's folder, before that is set aside.
pub fn note_imported_disk(folder: &Path) -> io::Result<()> {
    let note = |ms: u64| replace_durably(&folder.join(IMPORTED_DISK), ms.to_string().as_bytes());
    modified_ms(&folder.join(DISK)).map_or(Ok(()), note)
}

fn modified_ms(path: &Path) -> Option<u64> {
    let modified = fs::metadata(path).and_then(|it| it.modified()).ok()?;
    Some(modified.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

fn name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
