//! The archive: recordings in an object store, or in a folder.
//!
//! ```text
//! manifests/CALL/TAKE/SETTLED-CHECKSUM.json   a manifest as it once was; readers merge them all
//! manifests/CALL/TAKE/deleted.json            the tombstone
//! frames/CALL/TAKE/FIRST-END.panorec          the records of exactly these frames
//! ```
//!
//! Whoever writes a name twice writes the same frames, so no write needs a condition.

mod connect;
mod reader;
mod service;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutPayload, Result};
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{Archived, FrameSet, Key, Manifest};
use panorelay_proto::unit::{Frame, TakeId, checksum};
use panorelay_recorder::Upload;

pub use self::connect::ArchiveError;
pub(super) use self::reader::ArchiveReader;
pub(super) use self::service::{ArchiveService, runtime};

const MANIFESTS: &str = "manifests";
const FRAMES: &str = "frames";
const TOMBSTONE: &str = "deleted.json";
/// How many takes are looked into at once for a listing.
const LISTED_AT_ONCE: usize = 32;

/// A connection to the archive. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// The folder that it is, if it is one.
    folder: Option<std::path::PathBuf>,
}

impl Archive {
    /// Stores a manifest and the `records` of some frames, and makes sure that they are there.
    pub(super) async fn upload(&self, upload: &Upload, records: PutPayload) -> Result<Archived> {
        let Upload { key, manifest, frames } = upload;
        if let Some(manifest) = manifest {
            let json = json_of(manifest);
            let name = format!("{:010}-{:08x}.json", manifest.settled, checksum(&json));
            self.put(&folder_of(MANIFESTS, key).join(name), json.into()).await?;
        }
        if !frames.is_empty() {
            self.put(&path_of(key, frames), records).await?;
        }
        // A deletion writes its tombstone and then lists. So it finds these objects, or this finds it.
        match self.store.head(&folder_of(MANIFESTS, key).join(TOMBSTONE)).await {
            Ok(_) => self.sweep(key).await.map(|()| Archived::erased()),
            Err(Error::NotFound { .. }) => Ok(upload.outcome()),
            Err(error) => Err(error),
        }
    }

    /// Keeps a tombstone, and removes all else of its take.
    pub(super) async fn erase(&self, tombstone: &Manifest) -> Result<Archived> {
        let key = tombstone.key();
        self.put(&folder_of(MANIFESTS, &key).join(TOMBSTONE), json_of(tombstone).into()).await?;
        self.sweep(&key).await.map(|()| Archived::erased())
    }

    /// The takes of one call, or of all. The first looks at nothing of any other call.
    pub(super) async fn list(&self, call: Option<&CallName>) -> Result<Vec<Manifest>> {
        let prefix = Path::from_iter([MANIFESTS].into_iter().chain(call.map(CallName::as_str)));
        let mut takes = BTreeMap::<Key, Vec<Path>>::new();
        for path in self.paths(&prefix).await? {
            if let Some(key) = key_of(&path) {
                takes.entry(key).or_default().push(path);
            }
        }
        let manifests = stream::iter(takes).map(|(key, paths)| self.find(key, paths));
        let manifests: Vec<_> = manifests.buffered(LISTED_AT_ONCE).try_collect().await?;
        Ok(manifests.into_iter().flatten().collect())
    }

    /// Merges a take's manifests, and adds which frames are there.
    async fn find(&self, key: Key, paths: Vec<Path>) -> Result<Option<Manifest>> {
        let mut merged: Option<Manifest> = None;
        for path in paths {
            let Some(json) = self.get(&path).await? else { continue };
            let found = serde_json::from_slice::<Manifest>(&json).ok();
            let Some(found) = found.filter(|it| it.is_valid() && it.key() == key) else {
                return Err(failure(format!("{path} is damaged")));
            };
            merged.get_or_insert_with(|| found.clone()).merge(&found);
        }
        let Some(manifest) = merged else { return Ok(None) };
        let mut frames = FrameSet::default();
        for object in self.objects(&key).await? {
            frames.add(&object.into());
        }
        if manifest.deleted && !std::mem::take(&mut frames).is_empty() {
            // Its uploader died before it saw the tombstone. A reader may lack the right to mend that.
            self.sweep(&key).await.ok();
        }
        Ok(Some(manifest.as_archived(frames)))
    }

    /// The frames of each of a take's objects.
    async fn objects(&self, key: &Key) -> Result<Vec<Range<Frame>>> {
        Ok(self.paths(&folder_of(FRAMES, key)).await?.iter().filter_map(frames_of).collect())
    }

    /// Removes all of a take but its tombstone.
    async fn sweep(&self, key: &Key) -> Result<()> {
        let mut paths = self.paths(&folder_of(FRAMES, key)).await?;
        paths.extend(self.paths(&folder_of(MANIFESTS, key)).await?);
        paths.retain(|path| path.filename() != Some(TOMBSTONE));
        let mut removed = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        while let Some(outcome) = removed.next().await {
            match outcome {
                Ok(_) | Err(Error::NotFound { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Relays drop their replicas on the strength of this, so the store's word is checked.
    async fn put(&self, path: &Path, payload: PutPayload) -> Result<()> {
        let bytes = payload.content_length() as u64;
        self.store.put(path, payload).await?;
        match self.store.head(path).await?.size {
            size if size == bytes => Ok(()),
            size => Err(failure(format!("{path} has {size} of its {bytes} bytes"))),
        }
    }

    async fn get(&self, path: &Path) -> Result<Option<Bytes>> {
        match self.store.get(path).await {
            Ok(object) => object.bytes().await.map(Some),
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn paths(&self, prefix: &Path) -> Result<Vec<Path>> {
        self.store.list(Some(prefix)).map_ok(|object| object.location).try_collect().await
    }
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
    let (first, end) = path.filename()?.strip_suffix(".panorec")?.split_once('-')?;
    Some(first.parse().ok()?..end.parse().ok()?)
}
