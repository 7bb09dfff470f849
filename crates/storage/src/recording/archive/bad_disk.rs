//! An archive whose disk has filled up, or fails to read.

use std::io;

use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Manifest;
use panorelay_proto::unit::TakeId;
use tempfile::TempDir;

use super::layout::FRAMES;
use super::old_layout_tests::{of_camera, write_old};
use super::tests::{check, every_call, upload, upload_as};
use super::{Archive, ArchiveError, ArchiveReader, ArchiveUser, Threads};
use crate::recording::tests::{frame, key, manifest};

/// A store with a fault.
#[derive(Debug)]
struct Faulty<S>(S, Fault);

#[derive(Debug)]
enum Fault {
    /// It has no room for anything while it has any frames.
    Small,
    /// The same, in the words of a bucket.
    Quota,
    /// It refuses each deletion as S3 does.
    Undeletable,
    /// It cannot read the files whose paths have this in them.
    Unreadable(&'static str),
}

impl<S: ObjectStore> std::fmt::Display for Faulty<S> {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{}", self.0)
    }
}

#[async_trait::async_trait]
impl<S: ObjectStore> ObjectStore for Faulty<S> {
    async fn put_opts(&self, path: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        let is_frames =
            async |it: Result<ObjectMeta>| it.unwrap().location.as_ref().contains(FRAMES);
        if matches!(self.1, Fault::Small) && self.list(None).any(is_frames).await {
            let source = io::Error::from(io::ErrorKind::StorageFull).into();
            return Err(Error::Generic { store: "small", source });
        }
        if matches!(self.1, Fault::Quota) && self.list(None).any(is_frames).await {
            return Err(super::failure(
                "Server returned non-2xx status code: 507 Insufficient Storage".into(),
            ));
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
        if matches!(self.1, Fault::Unreadable(part) if !how.head && path.as_ref().contains(part)) {
            let source = io::Error::from(rustix::io::Errno::IO).into();
            return Err(Error::Generic { store: "faulty", source });
        }
        self.0.get_opts(path, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        if matches!(self.1, Fault::Undeletable) {
            let why =
                "DeleteObjects request failed for key probe: Access Denied (code: AccessDenied)";
            return paths.map(move |_| Err(super::failure(why.into()))).boxed();
        }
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
    let store = local::LocalFileSystem::new_with_prefix(folder.path()).unwrap();
    let archive = Archive::new(Faulty(store, Fault::Small), Some(folder.path().into()));
    threads.block_on(upload(&archive, 0..6));
    let user =
        ArchiveUser { relay: RelayId(0), recordings: None, trusts_folder: true, says_apart: false };
    let archive = archive.used_by(user).unwrap();
    assert!(matches!(archive.probe(), Err(ArchiveError::Unreachable(_))));
    threads.block_on(archive.erase(&Manifest { deleted: true, ..*manifest() })).unwrap();
    assert!(threads.block_on(archive.list(&every_call())).unwrap().manifests[0].deleted);
    assert!(threads.block_on(archive.paths(&FRAMES.into())).unwrap().is_empty());
    archive.probe().unwrap();
}

#[tokio::test]
async fn a_take_that_is_kept_apart_can_be_deleted_from_a_full_archive() {
    let (sound, full) = twins(Fault::Small);
    write_old(&sound, &of_camera("apart"), true, 0..6).await;
    full.erase(&Manifest { deleted: true, ..of_camera("apart") }).await.unwrap();
    assert_eq!(sound.paths(&Path::default()).await.unwrap().len(), 1);
}

/// An archive, and the same with a fault.
fn twins(fault: Fault) -> (Archive, Archive) {
    let store = InMemory::new();
    (Archive::new(store.clone(), None), Archive::new(Faulty(store, fault), None))
}

#[tokio::test]
async fn an_object_that_cannot_be_read_puts_no_other_out_of_reach() {
    let (sound, faulty) = twins(Fault::Unreadable("0000000003-0000000006"));
    for frames in [0..3, 3..6, 5..9, 9..12] {
        upload(&sound, frames).await;
    }
    let mut reader = ArchiveReader::new(faulty, key());
    for number in 0..12 {
        assert_eq!(reader.read(number).await, (!(3..5).contains(&number)).then(|| frame(number)));
    }
}

#[tokio::test]
async fn the_frames_of_an_object_that_cannot_be_read_are_kept_and_stored_again() {
    let (sound, faulty) = twins(Fault::Unreadable("0000000003-0000000006"));
    upload(&sound, 0..3).await;
    upload(&sound, 3..6).await;
    assert_eq!(check(&faulty).await.unwrap(), (0..3).into());
    upload(&faulty, 3..6).await;
    upload(&faulty, 5..6).await;
    assert_eq!(check(&faulty).await.unwrap(), (0..6).into());
}

#[tokio::test]
async fn a_manifest_that_cannot_be_read_spoils_only_its_own_take() {
    let (sound, faulty) = twins(Fault::Unreadable("/404-"));
    let mut other = *manifest();
    other.take.id = TakeId(404);
    upload(&sound, 0..3).await;
    upload_as(&sound, other.clone(), 0..3, frame).await.unwrap();
    let listed = faulty.list(&every_call()).await.unwrap();
    assert_eq!(listed.manifests, [manifest().as_archived((0..3).into())]);
    assert_eq!(listed.damaged, [other.key()]);
}

#[test]
fn a_relay_starts_while_its_share_answers_with_errors() {
    let (folder, store) = (TempDir::new().unwrap(), Faulty(InMemory::new(), Fault::Unreadable("")));
    let user =
        ArchiveUser { relay: RelayId(0), recordings: None, trusts_folder: true, says_apart: false };
    let archive = Archive::new(store, Some(folder.path().into())).used_by(user).unwrap();
    assert!(matches!(archive.probe(), Err(ArchiveError::Unreachable(_))));
}

#[tokio::test]
async fn a_deletion_makes_room_in_a_bucket_that_has_reached_its_quota() {
    let archive = Archive::new(Faulty(InMemory::new(), Fault::Quota), None);
    upload(&archive, 0..6).await;
    archive.erase(&Manifest { deleted: true, ..*manifest() }).await.unwrap();
    assert!(archive.paths(&FRAMES.into()).await.unwrap().is_empty());
}

#[test]
fn a_bucket_that_refuses_deletions_is_unusable() {
    let archive = Archive::new(Faulty(InMemory::new(), Fault::Undeletable), None);
    assert!(matches!(archive.probe(), Err(ArchiveError::Unusable(_))));
}
