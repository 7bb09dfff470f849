//! The archive: recordings in an object store, or in a folder.
//!
//! ```text
//! manifests/CALL/TAKE/SETTLED-CHECKSUM.json   a manifest as it once was; readers merge them all
//! manifests/CALL/TAKE/deleted.json            the tombstone
//! manifests/CALL/TAKE/FIRST-END.differs       a relay has other frames there than the archive
//! frames/CALL/TAKE/FIRST-END.panorec          the records of exactly these frames
//! apart/CALL/TAKE/CAMERA/...                  the same, of a take whose number may have a rival
//! identity                                    a random number, which tells this archive from others
//! relays/ID.apart, relays/ID.own-disk         who uses it, and whether it would be lost with them
//! ```
//!
//! No frame is ever overwritten. Whoever brings one that is there already must bring the same.

mod apart;
#[cfg(test)]
mod apart_tests;
#[cfg(test)]
mod bad_disk;
mod check;
#[cfg(test)]
mod check_tests;
mod connect;
mod identity;
mod mount;
mod reader;
mod requests;
mod service;
#[cfg(test)]
mod tests;
mod upload;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::{fs, io};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStore, Result};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{Archived, CameraId, FrameSet, Key, Manifest};
use panorelay_proto::unit::{Frame, TakeId, checksum};
use panorelay_recorder::ArchivedTakes;
use tokio::sync::Semaphore;

pub use self::connect::ArchiveError;
pub use self::identity::ArchiveUser;
pub(super) use self::reader::ArchiveReader;
pub(super) use self::service::{ArchiveService, Threads};

const MANIFESTS: &str = "manifests";
const FRAMES: &str = "frames";
const DIFFERS: &str = "differs";
const TOMBSTONE: &str = "deleted.json";
/// What the error of an upload says, if the take's number is in use.
const RIVAL: &str = "another camera's take";
/// What it says if the archive has a different frame of the same number.
const OTHER_FRAME: &str = "has another frame";
/// How many takes are looked into at once for a listing.
const LISTED_AT_ONCE: usize = 32;
/// No object has more frames, so one that has a frame is found without listing the whole take.
const MAX_OBJECT_FRAMES: Frame = 4096;

/// A connection to the archive. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// The folder that it is, if it is one.
    folder: Option<std::path::PathBuf>,
    /// The URL of a bucket's server, unless that is its provider's own.
    endpoint: Option<String>,
    /// The relay that uses it, unless a command does.
    binding: Option<Arc<identity::Binding>>,
    /// Counts the calls that are under way in a folder.
    calls: Arc<Semaphore>,
    /// How often the time that an upload is given has been doubled.
    doublings: Arc<AtomicU32>,
    /// If it stands for the part that has one camera's take: that camera, and the part's folder.
    part: Option<(CameraId, Path)>,
}

impl Archive {
    fn new(store: impl ObjectStore, folder: Option<std::path::PathBuf>) -> Self {
        let calls = Arc::new(Semaphore::new(requests::MAX_FOLDER_CALLS));
        let (endpoint, binding, doublings, part) = Default::default();
        Self { store: Arc::new(store), folder, endpoint, binding, calls, doublings, part }
    }

    /// Keeps a tombstone, and removes all else of its take.
    pub(super) async fn erase(&self, tombstone: &Manifest) -> Result<Archived> {
        self.identify().await?;
        let (key, json) = (tombstone.key(), Bytes::from(json_of(tombstone)));
        let path = folder_of(MANIFESTS, &key).join(TOMBSTONE);
        match self.create(&path, json.clone().into()).await {
            Err(error) if requests::is_full(&error) => {
                for place in self.parts(&key).await?.iter().chain([self]) {
                    place.remove_all(folder_of(FRAMES, &key)).await?;
                }
                self.create(&path, json.into()).await?
            }
            outcome => outcome?,
        };
        self.sweep(&key).await?;
        self.sweep_apart(&key).await?;
        self.identify().await.map(|()| Archived::erased())
    }

    /// The takes of one call, or of all, but for those that are kept apart.
    async fn list_by_number(&self, call: Option<&CallName>) -> Result<ArchivedTakes> {
        let prefix = Path::from_iter([MANIFESTS].into_iter().chain(call.map(CallName::as_str)));
        let mut takes = BTreeMap::<Key, Vec<Path>>::new();
        let mut differing = BTreeMap::<Key, FrameSet>::new();
        // A manifest is stored before any frames, so those that are seen first must have one.
        let with_frames = self.takes_with_frames(call).await?;
        for path in self.paths(&prefix).await? {
            let is_manifest = name_of(&path).is_some() || is_tombstone(&path);
            match (key_of(&path), range_of(&path, DIFFERS)) {
                (Some(key), _) if is_manifest => takes.entry(key).or_default().push(path),
                (Some(key), Some(frames)) => differing.entry(key).or_default().add(&frames.into()),
                _ => {}
            }
        }
        for key in with_frames {
            if !takes.contains_key(&key) && !self.objects(&key).await?.is_empty() {
                takes.insert(key, Vec::new());
            }
        }
        let find = async |(key, paths)| match self.find(&key, paths).await {
            // One take's bad sector must not hide the others. A disk that fails wholly does so below.
            Err(error) if requests::io_error(&error).is_some() => {
                tracing::warn!("cannot read {key} in the archive: {error}");
                Ok((key, None))
            }
            found => found.map(|found| (key, found)),
        };
        let mut found = stream::iter(takes).map(find).buffered(LISTED_AT_ONCE);
        let mut listed = ArchivedTakes::default();
        while let Some((key, found)) = found.try_next().await? {
            match found {
                Some(mut manifest) => {
                    manifest.archived.differing =
                        differing.remove(&key).unwrap_or_default().within_limit();
                    listed.manifests.push(manifest);
                }
                None if self.is_deleted(&key).await? => _ = self.sweep(&key).await,
                None => listed.damaged.push(key),
            }
        }
        self.identify().await.map(|()| listed)
    }

    /// The takes of one call, or of all, that have a folder of frames.
    async fn takes_with_frames(&self, call: Option<&CallName>) -> Result<Vec<Key>> {
        let calls = match call {
            Some(call) => vec![Path::from_iter([FRAMES, call.as_str()])],
            None => self.folders(FRAMES.into()).await?,
        };
        let folders = stream::iter(calls).map(|call| self.folders(call)).buffered(LISTED_AT_ONCE);
        Ok(folders.try_concat().await?.iter().filter_map(key_of).collect())
    }

    /// Merges a take's intact manifests, if it has any, and adds which frames are there.
    async fn find(&self, key: &Key, paths: Vec<Path>) -> Result<Option<Manifest>> {
        let mut merged: Option<Manifest> = None;
        for path in &paths {
            if let Some(found) = self.manifest(path).await? {
                merged.get_or_insert_with(|| found.clone()).merge(&found);
            }
        }
        let Some(mut manifest) = merged else { return Ok(None) };
        // The names of damaged files still say that the take was deleted, or went on past its end.
        manifest.deleted |= paths.iter().any(is_tombstone);
        let has_gone_on = paths.iter().filter_map(name_of).any(|(it, _)| it > manifest.settled);
        manifest.settled += Frame::from(has_gone_on && manifest.is_closed());
        let mut frames = FrameSet::default();
        if manifest.deleted {
            // An uploader may have died before it saw the tombstone. A reader may lack the right to
            // mend that.
            self.remove_all(folder_of(FRAMES, key)).await.ok();
            if paths.len() > 1 && paths.iter().any(is_tombstone) {
                self.remove_all(folder_of(MANIFESTS, key)).await.ok();
            }
        } else {
            self.objects(key).await?.into_iter().for_each(|object| frames.add(&object.into()));
        }
        Ok(Some(manifest.as_archived(frames)))
    }

    /// None if it is damaged, or gone.
    async fn manifest(&self, path: &Path) -> Result<Option<Manifest>> {
        let Some(json) = self.get(path).await? else { return Ok(None) };
        let is_intact = name_of(path).is_none_or(|(_, sum)| sum == checksum(&json));
        let found = serde_json::from_slice::<Manifest>(&json).ok();
        let found = found.filter(|it| is_intact && it.is_valid() && Some(it.key()) == key_of(path));
        if found.is_none() {
            tracing::warn!("{path} in the archive is damaged");
        }
        Ok(found)
    }

    async fn is_deleted(&self, key: &Key) -> Result<bool> {
        Ok(self.size(&folder_of(MANIFESTS, key).join(TOMBSTONE)).await?.is_some())
    }

    /// The frames of each of a take's objects.
    async fn objects(&self, key: &Key) -> Result<Vec<Range<Frame>>> {
        Ok(self.paths(&folder_of(FRAMES, key)).await?.iter().filter_map(frames_of).collect())
    }

    /// The frames of each object that should have some of `frames`.
    async fn objects_with(&self, key: &Key, frames: &Range<Frame>) -> Result<Vec<Range<Frame>>> {
        if frames.is_empty() {
            return Ok(Vec::new());
        }
        let offset = frames.start.checked_sub(MAX_OBJECT_FRAMES).map(|it| path_of(key, &(it..it)));
        let paths = self.paths_after(&folder_of(FRAMES, key), offset.as_ref()).await?;
        let overlaps = |it: &Range<Frame>| it.start < frames.end && frames.start < it.end;
        Ok(paths.iter().filter_map(frames_of).filter(overlaps).collect())
    }

    /// Removes all of a take but its tombstone.
    async fn sweep(&self, key: &Key) -> Result<()> {
        self.remove_all(folder_of(FRAMES, key)).await?;
        self.remove_all(folder_of(MANIFESTS, key)).await
    }

    /// Removes all under `prefix` but a tombstone.
    async fn remove_all(&self, prefix: Path) -> Result<()> {
        let mut paths = self.paths(&prefix).await?;
        paths.retain(|path| !is_tombstone(path));
        self.remove(&paths).await?;
        let Some(folder) = &self.folder else { return Ok(()) };
        let folder = folder.join(self.locate(&prefix).as_ref());
        self.blocking(move || remove_unfinished(&folder)).await
    }
}

/// Removes the files of uploads that were cut short, which a folder's listing hides.
fn remove_unfinished(folder: &std::path::Path) -> io::Result<()> {
    let unless_gone = |error: io::Error| match error.kind() {
        io::ErrorKind::NotFound => Ok(()),
        _ => Err(error),
    };
    let entries = match fs::read_dir(folder) {
        Ok(entries) => entries,
        Err(error) => return unless_gone(error),
    };
    for entry in entries {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.contains('#') && !name.starts_with(TOMBSTONE) {
            fs::remove_file(entry.path()).or_else(unless_gone)?;
        }
    }
    Ok(())
}

fn is_tombstone(path: &Path) -> bool {
    path.filename() == Some(TOMBSTONE)
}

/// What a manifest's name says: how far it had settled, and its checksum.
fn name_of(path: &Path) -> Option<(Frame, u32)> {
    let (settled, sum) = path.filename()?.strip_suffix(".json")?.split_once('-')?;
    Some((settled.parse().ok()?, u32::from_str_radix(sum, 16).ok()?))
}

fn json_of(manifest: &Manifest) -> Vec<u8> {
    serde_json::to_vec(manifest).expect("a manifest has only string keys")
}

fn failure(why: String) -> Error {
    Error::Generic { store: "archive", source: why.into() }
}

fn folder_of(kind: &str, key: &Key) -> Path {
    Path::from_iter([kind, key.call.as_str(), &key.take.0.to_string()])
}

/// Undoes [`folder_of`], for an object in that folder.
fn key_of(path: &Path) -> Option<Key> {
    let mut parts = path.as_ref().split('/').skip(1);
    Some(Key { call: parts.next()?.parse().ok()?, take: TakeId(parts.next()?.parse().ok()?) })
}

fn path_of(key: &Key, frames: &Range<Frame>) -> Path {
    folder_of(FRAMES, key).join(format!("{:010}-{:010}.panorec", frames.start, frames.end))
}

/// Undoes [`path_of`].
fn frames_of(path: &Path) -> Option<Range<Frame>> {
    range_of(path, "panorec")
}

/// The frames that a name of this kind stands for.
fn range_of(path: &Path, extension: &str) -> Option<Range<Frame>> {
    let (first, end) =
        path.filename()?.strip_suffix(extension)?.strip_suffix('.')?.split_once('-')?;
    Some(first.parse().ok()?..end.parse().ok()?)
}
