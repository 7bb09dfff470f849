//! Replacing a take with its tombstone.

use std::{fs, io};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::Result;
use object_store::path::Path;
use panorelay_proto::recording::{Archived, Key, Manifest};

use super::layout::{Folders, TOMBSTONE, is_tombstone};
use super::{Archive, json_of, requests};

/// How many objects have their versions deleted at a time.
const VERSIONS_AT_ONCE: usize = 16;

impl Archive {
    /// Keeps a tombstone, and removes all else of its take.
    pub(in crate::recording) async fn erase(&self, tombstone: &Manifest) -> Result<Archived> {
        self.identify().await?;
        let (key, json) = (tombstone.key(), Bytes::from(json_of(tombstone)));
        let own = Folders::of(&key);
        if self.folder.is_some()
            && self.is_of_other_call(&own, &self.paths(&own.manifests()).await?).await?
        {
            return Ok(Archived::erased());
        }
        let (path, all_folders) = (own.tombstone(), self.all_folders(&key).await?);
        match self.create(&path, json.clone().into()).await {
            Err(error) if requests::is_full(&error) => {
                for folders in &all_folders {
                    self.remove_all(folders.frames(), &all_folders).await?;
                }
                self.create(&path, json.into()).await?
            }
            outcome => outcome?,
        };
        self.sweep(&all_folders).await?;
        let mut erased = Archived::erased();
        if let Some(versions) = self.versions.as_deref() {
            for folders in &all_folders {
                let check = versions.clone().has_remains(folders.frames());
                erased.is_restorable |= self.promptly(check).await?;
            }
        }
        self.identify().await.map(|()| erased)
    }

    /// Whether the archive has a take's tombstone, under its name or in an old folder.
    pub(super) async fn is_deleted(&self, key: &Key) -> Result<bool> {
        let (own, numbered) = (Folders::of(key), Folders::of(key).numbered());
        let (own_path, old_path) = (own.tombstone(), numbered.tombstone());
        let (own, old) =
            tokio::try_join!(self.size(&own_path), self.manifest(&numbered, &old_path))?;
        Ok(own.is_some() || old.is_some_and(|tombstone| tombstone.key() == *key))
    }

    /// Removes all from these folders but a tombstone.
    pub(super) async fn sweep(&self, all_folders: &[Folders]) -> Result<()> {
        for folders in all_folders {
            self.remove_all(folders.frames(), all_folders).await?;
            self.remove_all(folders.manifests(), all_folders).await?;
        }
        Ok(())
    }

    /// Erases these objects of one take. That goes version by version if the bucket has given one to the last of
    /// them, or to the tombstone. Objects from before it began to keep versions may show none.
    async fn erase_objects(&self, paths: &[Path], all_folders: &[Folders]) -> Result<()> {
        let Some((versions, last)) = self.versions.as_deref().zip(paths.last()) else {
            return self.remove(paths).await;
        };
        let samples =
            [last.clone()].into_iter().chain(all_folders.iter().map(Folders::tombstone)).collect();
        if !self.promptly(versions.clone().has_any(samples)).await? {
            return self.remove(paths).await;
        }
        let erase = |path| self.promptly(versions.clone().erase(path));
        stream::iter(paths.to_vec()).map(Ok).try_for_each_concurrent(VERSIONS_AT_ONCE, erase).await
    }

    /// Removes all under `prefix` but a tombstone.
    async fn remove_all(&self, prefix: Path, all_folders: &[Folders]) -> Result<()> {
        let mut paths = self.paths(&prefix).await?;
        paths.retain(|path| !is_tombstone(path));
        self.erase_objects(&paths, all_folders).await?;
        let Some(folder) = &self.folder else { return Ok(()) };
        let folder = folder.join(prefix.as_ref());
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
