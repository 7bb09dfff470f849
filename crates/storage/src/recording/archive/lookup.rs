//! Finding a take's folders, manifests and objects.

use std::ops::Range;

use object_store::Result;
use object_store::path::Path;
use panorelay_proto::recording::{Key, Manifest};
use panorelay_proto::unit::{Frame, checksum};
use panorelay_reader::TakeName;

use super::layout::{Folders, Object, is_tombstone, name_of};
use super::{Archive, MAX_OBJECT_FRAMES, requests};

impl Archive {
    /// Every pair of folders that may have a take: its own, and then any old ones.
    pub(super) async fn all_folders(&self, key: &Key) -> Result<Vec<Folders>> {
        let mut all = vec![Folders::of(key)];
        let numbered = all[0].numbered();
        for old in self.kept_apart(&numbered).await?.into_iter().chain([numbered]) {
            let names = self.paths(&old.manifests()).await?;
            // Folders that no manifest describes go by their names alone.
            let manifest = match self.merged_manifest(&old, &names).await {
                Err(error) if requests::io_error(&error).is_some() => None,
                manifest => manifest?,
            };
            let is_own = match manifest {
                Some(manifest) => manifest.key() == *key,
                None => old.name.fits(key) && !self.is_of_other_call(&old, &names).await?,
            };
            if is_own {
                all.push(old);
            }
        }
        Ok(all)
    }

    /// The old folders of this number that are under their cameras' names.
    pub(super) async fn kept_apart(&self, numbered: &Folders) -> Result<Vec<Folders>> {
        let found = self.folders(numbered.apart()).await?;
        let cameras = found.iter().filter_map(|folder| folder.filename()?.parse().ok());
        let names = cameras.map(|camera| TakeName { camera: Some(camera), ..numbered.name });
        Ok(names.map(|name| Folders { name, is_apart: true, ..numbered.clone() }).collect())
    }

    /// Merges those of a folder's files that are intact manifests, if any are.
    pub(super) async fn merged_manifest(
        &self,
        folders: &Folders,
        names: &[Path],
    ) -> Result<Option<Manifest>> {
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
    pub(super) async fn manifests(
        &self,
        folders: &Folders,
        names: &[Path],
    ) -> Result<Vec<Manifest>> {
        let mut manifests = Vec::new();
        for path in names {
            if name_of(path).is_some() || is_tombstone(path) {
                manifests.extend(self.manifest(folders, path).await?);
            }
        }
        Ok(manifests)
    }

    /// Whether these files are of a call whose name differs only in letter case, which some file systems ignore.
    pub(super) async fn is_of_other_call(&self, folders: &Folders, names: &[Path]) -> Result<bool> {
        for path in names.iter().filter(|it| name_of(it).is_some() || is_tombstone(it)) {
            let json = match self.get(path).await {
                Err(error) if requests::io_error(&error).is_some() => None,
                json => json?,
            };
            if json.and_then(|json| intact(path, &json)).is_some_and(|it| is_namesake(folders, &it))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// None if it is damaged, gone, or another call's.
    pub(super) async fn manifest(
        &self,
        folders: &Folders,
        path: &Path,
    ) -> Result<Option<Manifest>> {
        let Some(json) = self.get(path).await? else { return Ok(None) };
        let belongs = |it: &Manifest| {
            it.call == folders.call
                && folders.name.take == it.take.id
                && (folders.is_old() || folders.name.fits(&it.key()))
        };
        let found = intact(path, &json);
        if !found.as_ref().is_some_and(|it| belongs(it) || is_namesake(folders, it)) {
            tracing::warn!("{path} in the archive is damaged");
        }
        Ok(found.filter(belongs))
    }

    pub(super) async fn objects(&self, folders: &Folders) -> Result<Vec<Object>> {
        Ok(self.paths(&folders.frames()).await?.into_iter().filter_map(Object::at).collect())
    }

    /// The objects that should have some of `frames`.
    pub(super) async fn objects_with(
        &self,
        folders: &Folders,
        frames: &Range<Frame>,
    ) -> Result<Vec<Object>> {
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

fn intact(path: &Path, json: &[u8]) -> Option<Manifest> {
    let is_intact = name_of(path).is_none_or(|(_, sum)| sum == checksum(json));
    serde_json::from_slice(json).ok().filter(|it: &Manifest| is_intact && it.is_valid())
}

fn is_namesake(folders: &Folders, manifest: &Manifest) -> bool {
    manifest.call != folders.call
        && manifest.call.as_str().eq_ignore_ascii_case(folders.call.as_str())
}
