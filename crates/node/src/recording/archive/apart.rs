//! The takes that are kept under their cameras' names, since another camera may have used the number.
//!
//! Each has a part of the archive to itself, laid out as the whole is. Only the tombstone, which is for
//! the number, and the archive's own files are shared.

use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::Result;
use object_store::path::Path;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::{CameraId, Key};
use panorelay_recorder::ArchivedTakes;

use super::{Archive, FRAMES, LISTED_AT_ONCE, MANIFESTS, folder_of, is_tombstone, key_of};

const APART: &str = "apart";

impl Archive {
    /// The part that has a take under this camera's name, or without one the whole.
    pub(in crate::recording) fn at(&self, key: &Key, apart: Option<CameraId>) -> Self {
        let part = apart.map(|camera| (camera, folder_of(APART, key).join(camera.to_string())));
        Self { part, ..self.clone() }
    }

    pub(super) fn camera(&self) -> Option<CameraId> {
        self.part.as_ref().map(|(camera, _)| *camera)
    }

    /// The store's name for a path.
    pub(super) fn locate(&self, path: &Path) -> Path {
        let is_of_take = |kind: &str| path.prefix_matches(&kind.into()) && !is_tombstone(path);
        match &self.part {
            Some((_, part)) if is_of_take(MANIFESTS) || is_of_take(FRAMES) => {
                part.parts().chain(path.parts()).collect()
            }
            _ => path.clone(),
        }
    }

    /// Undoes [`Self::locate`].
    pub(super) fn relative(&self, mut paths: Vec<Path>) -> Vec<Path> {
        let Some((_, part)) = &self.part else { return paths };
        for path in &mut paths {
            if let Some(rest) = path.prefix_match(part).map(Iterator::collect) {
                *path = rest;
            }
        }
        paths
    }

    /// The takes of one call, or of all. The first looks at nothing of any other call.
    pub(in crate::recording) async fn list(
        &self,
        call: Option<&CallName>,
    ) -> Result<ArchivedTakes> {
        let calls = match call {
            Some(call) => vec![Path::from_iter([APART, call.as_str()])],
            None => self.folders(APART.into()).await?,
        };
        let takes = stream::iter(calls).map(|call| self.folders(call)).buffered(LISTED_AT_ONCE);
        let keys = Vec::from_iter(takes.try_concat().await?.iter().filter_map(key_of));
        let apart = stream::iter(keys).map(|key| self.list_apart(key)).buffered(LISTED_AT_ONCE);
        let apart: Vec<_> = apart.try_concat().await?;
        let mut listed = self.list_by_number(call).await?;
        for ArchivedTakes { manifests, damaged } in apart {
            listed.manifests.extend(manifests);
            listed.damaged.extend(damaged);
        }
        Ok(listed)
    }

    async fn list_apart(&self, key: Key) -> Result<Vec<ArchivedTakes>> {
        let mut listed = Vec::new();
        if self.is_deleted(&key).await? {
            // An uploader may have died before it saw the tombstone.
            self.sweep_apart(&key).await.ok();
            return Ok(listed);
        }
        for part in self.parts(&key).await? {
            listed.push(part.list_by_number(Some(&key.call)).await?);
        }
        Ok(listed)
    }

    /// Removes every camera's take of a number.
    pub(super) async fn sweep_apart(&self, key: &Key) -> Result<()> {
        for part in self.parts(key).await? {
            part.sweep(key).await?;
        }
        Ok(())
    }

    pub(super) async fn parts(&self, key: &Key) -> Result<Vec<Self>> {
        let folders = self.folders(folder_of(APART, key)).await?;
        let cameras = folders.iter().filter_map(|folder| folder.filename()?.parse().ok());
        Ok(cameras.map(|camera| self.at(key, Some(camera))).collect())
    }
}
