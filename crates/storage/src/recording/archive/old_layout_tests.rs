//! Takes in the folders of releases without a catalog, beside new ones of the same number.

use std::ops::Range;

use panorelay_proto::recording::{Archived, CameraId, FrameSet, RecordedFrame};
use panorelay_proto::unit::checksum;
use panorelay_proto::unit::{Track, Unit, UnitId};
use panorelay_proto::units::Time;
use tempfile::TempDir;

use super::layout::is_tombstone;
use super::tests::{every_call, open, upload_as};
use super::*;
use crate::recording::Record;
use crate::recording::tests::{key, manifest};

pub(super) fn of_camera(name: &str) -> Manifest {
    Manifest { camera: Some(CameraId::of(None, name)), heard_ms: Some(1), ..*manifest() }
}

/// A frame that only this take has.
fn frame_of(manifest: &Manifest, frame: Frame) -> RecordedFrame {
    let (id, payload) = (UnitId { track: Track(0), frame }, format!("{:?}", manifest.camera));
    let unit = Unit::seal(key().take, id, None, Time(5), payload.into());
    RecordedFrame { frame, units: [Arc::new(unit)].into() }
}

/// Stores a take under its number, or apart.
pub(super) async fn write_old(
    archive: &Archive,
    manifest: &Manifest,
    is_apart: bool,
    frames: Range<Frame>,
) {
    let apart = manifest.camera.filter(|_| is_apart).map(|it| format!("apart/hall/7/{it}/"));
    let (root, json) = (apart.unwrap_or_default(), json_of(manifest));
    let path =
        format!("{root}manifests/hall/7/{:010}-{:08x}.json", manifest.settled, checksum(&json));
    archive.put(&path.into(), json.into()).await.unwrap();
    let path = format!("{root}frames/hall/7/{:010}-{:010}.panorec", frames.start, frames.end);
    let records = frames.flat_map(|it| Record::Frame(frame_of(manifest, it)).encode(0).to_vec());
    archive.put(&path.into(), Vec::from_iter(records).into()).await.unwrap();
}

/// An archive with four takes of one number: under that, apart twice, and under a new name.
async fn with_namesakes(folder: &TempDir) -> (Archive, [Manifest; 4]) {
    let (archive, takes) = (open(folder), ["one", "two", "three", "new"].map(of_camera));
    for (at, take) in takes[..3].iter().enumerate() {
        write_old(&archive, take, at > 0, 0..6).await;
    }
    upload_as(&archive, takes[3].clone(), 0..6, |it| frame_of(&takes[3], it)).await.unwrap();
    (archive, takes)
}

/// The frames that a listing has of a take. Each must read back as the take's own.
async fn listed(archive: &Archive, take: &Manifest) -> FrameSet {
    let all = archive.list(&every_call()).await.unwrap();
    assert_eq!(all.damaged, []);
    let found = all.manifests.into_iter().find(|it| it.key() == take.key());
    assert_eq!(archive.find(&take.key()).await.unwrap(), found);
    let frames = found.map(|it| it.archived.frames).unwrap_or_default();
    let mut reader = ArchiveReader::new(archive.clone(), take.key());
    for frame in frames.iter() {
        assert_eq!(reader.read(frame).await, Some(frame_of(take, frame)));
    }
    frames
}

#[tokio::test]
async fn takes_of_one_number_are_read_and_deleted_one_by_one_wherever_they_are() {
    let folder = TempDir::new().unwrap();
    let (archive, takes) = with_namesakes(&folder).await;
    for (at, take) in takes.iter().enumerate() {
        for left in &takes[at..] {
            assert_eq!(listed(&archive, left).await, (0..6).into());
        }
        archive.erase(&Manifest { deleted: true, ..take.clone() }).await.unwrap();
        assert!(listed(&archive, take).await.is_empty());
    }
    assert!(archive.paths(&Path::default()).await.unwrap().iter().all(is_tombstone));
}

#[tokio::test]
async fn an_old_tombstone_stands_for_every_old_take_of_its_number_and_for_no_new_one() {
    let folder = TempDir::new().unwrap();
    let (archive, takes) = with_namesakes(&folder).await;
    let tombstone = json_of(&Manifest { deleted: true, ..takes[0].clone() });
    archive.put(&"manifests/hall/7/deleted.json".into(), tombstone.into()).await.unwrap();
    for (take, frames) in takes.iter().zip([0, 0, 0, 6]) {
        assert_eq!(listed(&archive, take).await.len(), frames);
    }
    let late = upload_as(&archive, takes[0].clone(), 6..9, |it| frame_of(&takes[0], it)).await;
    assert_eq!(late.unwrap(), Archived::erased());
    assert_eq!(archive.paths(&Path::default()).await.unwrap().len(), 3);
}

#[tokio::test]
async fn a_take_that_was_half_archived_before_the_upgrade_goes_on_under_its_new_name() {
    for is_apart in [false, true] {
        let (folder, take) = (TempDir::new().unwrap(), of_camera("one"));
        let archive = open(&folder);
        write_old(&archive, &take, is_apart, 0..6).await;
        upload_as(&archive, take.clone(), 6..9, |it| frame_of(&take, it)).await.unwrap();
        assert_eq!(listed(&archive, &take).await, (0..9).into());

        let own =
            |number| Some(frame_of(&of_camera(if number == 2 { "other" } else { "one" }), number));
        let same = archive.check(&take.key(), &(0..12).into(), own).await.unwrap();
        assert_eq!(same, (0..2).chain(3..9).collect());
        assert_eq!(
            archive.find(&take.key()).await.unwrap().unwrap().archived.differing,
            (2..3).into()
        );
    }
}

#[tokio::test]
async fn a_take_whose_manifests_have_no_date_is_as_old_as_they_are() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    write_old(&archive, &manifest(), false, 0..6).await;
    let stored = std::fs::read_dir(folder.path().join("manifests/hall/7")).unwrap().next();
    let written = std::time::UNIX_EPOCH + std::time::Duration::from_secs(5000);
    std::fs::File::open(stored.unwrap().unwrap().path()).unwrap().set_modified(written).unwrap();
    assert_eq!(archive.find(&key()).await.unwrap().unwrap().heard_ms, Some(5_000_000));
}
