//! An archive whose disk has filled up.

use std::io;

use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Manifest;
use tempfile::TempDir;

use super::tests::upload;
use super::{Archive, ArchiveError, ArchiveUser, FRAMES, Threads};
use crate::recording::tests::manifest;

/// A store that has no room for anything while it has any frames.
#[derive(Debug, Default)]
struct Small(InMemory);

impl std::fmt::Display for Small {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(out)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Small {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        if self.list(Some(&FRAMES.into())).next().await.is_some() {
            let source = io::Error::from(io::ErrorKind::StorageFull).into();
            return Err(Error::Generic { store: "small", source });
        }
        self.0.put_opts(path, bytes, how).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.0.put_multipart_opts(path, how).await
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        self.0.get_opts(path, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.0.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.0.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.0.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.0.copy_opts(from, to, how).await
    }
}

#[test]
fn a_relay_starts_with_an_archive_too_full_for_an_identity_and_a_deletion_makes_room() {
    let (folder, threads) = (TempDir::new().unwrap(), Threads::start().unwrap());
    let archive = Archive::new(Small::default(), Some(folder.path().into()));
    threads.block_on(upload(&archive, 0..6));
    let user = ArchiveUser { relay: RelayId(0), recordings: None, trusts_folder: true };
    let archive = archive.used_by(user).unwrap();
    assert!(matches!(archive.probe(), Err(ArchiveError::Unreachable(_))));
    threads.block_on(archive.erase(&Manifest { deleted: true, ..*manifest() })).unwrap();
    assert!(threads.block_on(archive.list(None)).unwrap().manifests[0].deleted);
    assert!(threads.block_on(archive.paths(&FRAMES.into())).unwrap().is_empty());
    archive.probe().unwrap();
}
