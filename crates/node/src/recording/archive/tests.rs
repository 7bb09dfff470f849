//! The archive in a folder.

use tempfile::TempDir;

use super::*;
use crate::recording::Record;
use crate::recording::tests::{frame, key, manifest};

async fn upload(archive: &Archive, frames: Range<Frame>) -> Archived {
    let records = frames
        .clone()
        .map(|number| Bytes::from(Record::Frame(frame(number)).encode(0).to_vec()))
        .collect();
    let upload = Upload { key: key(), manifest: Some(manifest()), frames };
    archive.upload(&upload, records).await.unwrap()
}

fn open(folder: &TempDir) -> Archive {
    Archive::open(folder.path().to_str().unwrap()).unwrap()
}

#[tokio::test]
async fn overlapping_uploads_make_one_recording_even_if_one_is_damaged() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    for frames in [0..6, 0..6, 3..9, 0..2, 12..14] {
        assert_eq!(upload(&archive, frames.clone()).await.frames, frames.into());
    }
    std::fs::write(folder.path().join(path_of(&key(), &(0..2)).as_ref()), "torn").unwrap();
    let listed = archive.list(Some(&key().call)).await.unwrap();
    assert_eq!(listed, [manifest().as_archived((0..9).chain(12..14).collect())]);
    let mut reader = ArchiveReader::new(archive, key());
    for number in 0..15 {
        let expected = listed[0].archived.frames.contains(number).then(|| frame(number));
        assert_eq!(reader.read(number).await, expected);
    }
}

#[tokio::test]
async fn an_upload_after_a_deletion_brings_nothing_back() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..6).await;
    archive.erase(&Manifest { deleted: true, ..*manifest() }).await.unwrap();
    assert_eq!(upload(&archive, 6..9).await, Archived::erased());
    assert_eq!(archive.paths(&Path::default()).await.unwrap().len(), 1);

    // This uploader died before it could look for the tombstone.
    archive.put(&path_of(&key(), &(9..12)), "frames".into()).await.unwrap();
    let listed = archive.list(None).await.unwrap();
    assert!(listed[0].deleted && listed[0].archived.frames.is_empty());
    assert_eq!(archive.paths(&Path::default()).await.unwrap().len(), 1);
}

#[tokio::test]
async fn listing_one_call_reads_nothing_of_another() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..2).await;
    archive.put(&Path::from("manifests/hall2/1/damaged.json"), "?".into()).await.unwrap();
    assert_eq!(archive.list(Some(&key().call)).await.unwrap().len(), 1);
    assert!(archive.list(None).await.is_err());
}
