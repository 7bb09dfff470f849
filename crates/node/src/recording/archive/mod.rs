//! The archive: recordings in an object store, or in a folder.
//!
//! `layout.rs` names the objects of takes. Beside them are these:
//!
//! ```text
//! identity                                    a random number, which tells this archive from others
//! relays/ID.apart, relays/ID.own-disk         who uses it, and whether it would be lost with them
//! ```
//!
//! No frame is ever overwritten. Whoever brings one that is there already must bring the same.

#[cfg(test)]
mod bad_disk;
mod calls;
mod check;
#[cfg(test)]
mod check_tests;
mod connect;
mod erase;
mod identity;
mod layout;
mod listing;
mod mount;
#[cfg(test)]
mod old_layout_tests;
mod reader;
mod receipt;
#[cfg(test)]
mod receipt_tests;
mod requests;
mod service;
mod stretch;
#[cfg(test)]
mod tests;
mod upload;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use object_store::path::Path;
use object_store::{Error, ObjectStore, Result};
use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::unit::{Frame, checksum};
use panorelay_reader::TakeName;
use tokio::sync::Semaphore;

pub use self::connect::ArchiveError;
pub use self::identity::ArchiveUser;
use self::layout::{Folders, Object, is_tombstone, name_of};
pub(super) use self::reader::ArchiveReader;
pub(super) use self::service::{ArchiveService, Threads};

/// What the error of an upload says, if the archive has a different frame of the same number.
const OTHER_FRAME: &str = "has another frame";
/// An object is in memory as a whole, and ends with the frame that makes it this large.
const MAX_OBJECT_BYTES: usize = 48 << 20;
/// No object has more frames, so one that has a frame is found without listing the whole take.
const MAX_OBJECT_FRAMES: Frame = 4096;

/// A connection to the archive. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// The folder that it is, if it is one.
    folder: Option<std::path::PathBuf>,
    /// The bucket that it is in, if it is, and its prefix there.
    bucket: Option<(Arc<dyn calls::Bucket>, Path)>,
    /// The URL of a bucket's server, unless that is its provider's own.
    endpoint: Option<String>,
    /// The relay that uses it, unless a command does.
    binding: Option<Arc<identity::Binding>>,
    /// Counts the calls that are under way in a folder.
    calls: Arc<Semaphore>,
    /// How often the time that an upload is given has been doubled.
    doublings: Arc<AtomicU32>,
}

impl Archive {
    fn new(store: impl ObjectStore, folder: Option<std::path::PathBuf>) -> Self {
        let calls = Arc::new(Semaphore::new(requests::MAX_FOLDER_CALLS));
        let (bucket, endpoint, binding, doublings) = Default::default();
        Self { store: Arc::new(store), folder, bucket, endpoint, binding, calls, doublings }
    }

    /// Every pair of folders that may have a take: its own, and then any old ones.
    async fn all_folders(&self, key: &Key) -> Result<Vec<Folders>> {
        let mut all = vec![Folders::of(key)];
        let numbered = all[0].numbered();
        for old in self.kept_apart(&numbered).await?.into_iter().chain([numbered]) {
            let names = self.paths(&old.manifests()).await?;
            // Folders that no manifest describes go by their names alone.
            let manifest = match self.merged_manifest(&old, &names).await {
                Err(error) if requests::io_error(&error).is_some() => None,
                manifest => manifest?,
            };
            if manifest.map_or(old.name.fits(key), |manifest| manifest.key() == *key) {
                all.push(old);
            }
        }
        Ok(all)
    }

    /// The old folders of this number that are under their cameras' names.
    async fn kept_apart(&self, numbered: &Folders) -> Result<Vec<Folders>> {
        let found = self.folders(numbered.apart()).await?;
        let cameras = found.iter().filter_map(|folder| folder.filename()?.parse().ok());
        let names = cameras.map(|camera| TakeName { camera: Some(camera), ..numbered.name });
        Ok(names.map(|name| Folders { name, is_apart: true, ..numbered.clone() }).collect())
    }

    /// Merges those of a folder's files that are intact manifests, if any are.
    async fn merged_manifest(&self, folders: &Folders, names: &[Path]) -> Result<Option<Manifest>> {
        let manifests = self.manifests(folders, names).await?;
        // In an old folder, the first manifests of two cameras can have crossed. At most one went on.
        let furthest = manifests.iter().max_by_key(|it| (it.deleted, it.archived.frames.end()));
        let Some(mut merged) = furthest.cloned() else { return Ok(None) };
        for manifest in manifests.iter() {
            if manifest.camera == merged.camera {
                merged.merge(manifest);
            }
        }
        Ok(Some(merged))
    }

    /// Those of a folder's files that are intact manifests.
    async fn manifests(&self, folders: &Folders, names: &[Path]) -> Result<Vec<Manifest>> {
        let mut manifests = Vec::new();
        for path in names {
            if name_of(path).is_some() || is_tombstone(path) {
                manifests.extend(self.manifest(folders, path).await?);
            }
        }
        Ok(manifests)
    }

    /// None if it is damaged, or gone.
    async fn manifest(&self, folders: &Folders, path: &Path) -> Result<Option<Manifest>> {
        let Some(json) = self.get(path).await? else { return Ok(None) };
        let is_intact = name_of(path).is_none_or(|(_, sum)| sum == checksum(&json));
        let belongs = |it: &Manifest| {
            it.call == folders.call
                && folders.name.take == it.take.id
                && (folders.is_old() || folders.name.fits(&it.key()))
        };
        let found = serde_json::from_slice::<Manifest>(&json).ok();
        let found = found.filter(|it| is_intact && it.is_valid() && belongs(it));
        if found.is_none() {
            tracing::warn!("{path} in the archive is damaged");
        }
        Ok(found)
    }

    async fn objects(&self, folders: &Folders) -> Result<Vec<Object>> {
        Ok(self.paths(&folders.frames()).await?.into_iter().filter_map(Object::at).collect())
    }

    /// The objects that should have some of `frames`.
    async fn objects_with(&self, folders: &Folders, frames: &Range<Frame>) -> Result<Vec<Object>> {
        if frames.is_empty() {
            return Ok(Vec::new());
        }
        let offset =
            frames.start.checked_sub(MAX_OBJECT_FRAMES).map(|it| folders.object(&(it..it)).path);
        let paths = self.paths_after(&folders.frames(), offset.as_ref()).await?;
        let overlaps = |it: &Object| it.frames.start < frames.end && frames.start < it.frames.end;
        Ok(paths.into_iter().filter_map(Object::at).filter(overlaps).collect())
    }
}

fn json_of(manifest: &Manifest) -> Vec<u8> {
    serde_json::to_vec(manifest).expect("a manifest has only string keys")
}

fn failure(why: String) -> Error {
    Error::Generic { store: "archive", source: why.into() }
}
