//! What a relay may drop, when objects have been cut short, damaged or replaced.

use std::fs;

use panorelay_proto::recording::{FrameSet, RecordedFrame};
use panorelay_proto::unit::{Frame, TakeId};
use tempfile::TempDir;

use super::layout::{FRAMES, Folders, MANIFESTS};
use super::tests::{check, every_call, files, filler, frame_of, open, upload, upload_as};
use super::{Archive, ArchiveReader, ArchiveUser};
use crate::recording::Record;
use crate::recording::tests::{frame, key, manifest};

fn object(make: impl Fn(Frame) -> RecordedFrame) -> Vec<u8> {
    (0..6).flat_map(|number| Record::Frame(make(number)).encode(0).to_vec()).collect()
}

/// An archive of six frames, whose one object has since become `bytes`.
async fn with_object(folder: &TempDir, bytes: &[u8]) -> Archive {
    let archive = open(folder);
    upload(&archive, 0..6).await;
    fs::write(&files(folder, FRAMES)[0], bytes).unwrap();
    archive
}

#[tokio::test]
async fn a_holder_keeps_the_frames_of_an_object_that_was_damaged_after_another_read_it_back() {
    let bucket = Archive::new(object_store::memory::InMemory::new(), None);
    let [first, second] = [0, 1].map(panorelay_proto::member::RelayId).map(|relay| {
        let user = ArchiveUser { relay, recordings: None, trusts_folder: false, says_apart: true };
        bucket.clone().used_by(user).unwrap()
    });
    let droppable = async |archive: &Archive| {
        archive.check(&key(), &(0..6).into(), |number| Some(frame(number))).await.unwrap()
    };
    upload(&first, 0..3).await;
    upload(&first, 3..6).await;
    assert_eq!(droppable(&first).await, (0..6).into());
    second.survey().await.unwrap();
    first.put(&Folders::of(&key()).object(&(0..3)).path, "torn".into()).await.unwrap();
    assert_eq!(droppable(&second).await, (3..6).into());
}

#[tokio::test]
async fn the_check_before_a_drop_reads_the_objects() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 0..6).await;
    files(&folder, FRAMES).iter().for_each(|path| fs::write(path, "torn").unwrap());
    assert!(check(&archive).await.unwrap().is_empty(), "damaged frames may be dropped");
}

#[tokio::test]
async fn only_what_a_reader_would_find_may_be_dropped_and_an_upload_repairs_the_rest() {
    let whole = object(frame);
    let flipped = |at: usize| [&whole[..at], &[!whole[at]], &whole[at + 1..]].concat();
    let record = whole.len() / 6;
    for (bytes, intact) in [
        (whole[..4 * record + 30].to_vec(), FrameSet::from(0..4)),
        (flipped(2 * record + 40), [0, 1, 3, 4, 5].into_iter().collect()),
        (flipped(2 * record + 5), (0..2).into()),
        (object(|number| frame(number + 6)), FrameSet::default()),
        (object(|number| frame_of(TakeId(8), number)), FrameSet::default()),
    ] {
        let folder = TempDir::new().unwrap();
        let archive = with_object(&folder, &bytes).await;
        assert_eq!(check(&archive).await.unwrap(), intact);
        let mut lacking = FrameSet::from(0..6).without(&intact);
        while let Some(run) = Vec::from_iter(lacking.runs()).pop() {
            lacking = lacking.without(&upload(&archive, run).await.frames);
        }
        assert_eq!(check(&archive).await.unwrap(), (0..6).into());
        let mut reader = ArchiveReader::new(archive, key());
        for number in 0..6 {
            assert_eq!(reader.read(number).await, Some(frame(number)));
        }
    }
}

#[tokio::test]
async fn a_frame_that_the_archive_has_otherwise_is_kept_and_named_to_its_readers() {
    let folder = TempDir::new().unwrap();
    let bytes = object(|number| if number == 3 { filler(3, 9) } else { frame(number) });
    let archive = with_object(&folder, &bytes).await;
    assert_eq!(check(&archive).await.unwrap(), [0, 1, 2, 4, 5].into_iter().collect());
    assert_eq!(
        archive.list(&every_call()).await.unwrap().manifests[0].archived.differing,
        (3..4).into()
    );
}

#[tokio::test]
async fn nothing_is_dropped_of_a_take_without_an_intact_manifest() {
    let folder = TempDir::new().unwrap();
    let archive = with_object(&folder, &object(frame)).await;
    fs::write(&files(&folder, MANIFESTS)[0], "{").unwrap();
    assert!(check(&archive).await.unwrap().is_empty());
    upload(&archive, 0..6).await;
    assert_eq!(check(&archive).await.unwrap(), (0..6).into());
}

#[tokio::test]
async fn a_damaged_object_of_one_frame_is_repaired() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    upload(&archive, 2..3).await;
    fs::write(&files(&folder, FRAMES)[0], "torn").unwrap();
    upload(&archive, 2..3).await;
    assert_eq!(check(&archive).await.unwrap(), (2..3).into());
}

#[tokio::test]
async fn a_store_that_damages_all_that_it_is_given_is_not_filled_with_copies() {
    let folder = TempDir::new().unwrap();
    let archive = open(&folder);
    for copies in 0..20 {
        assert_eq!(upload_as(&archive, *manifest(), 0..30, frame).await.is_ok(), copies < 4);
        files(&folder, FRAMES).iter().for_each(|path| fs::write(path, "torn").unwrap());
    }
    assert_eq!(files(&folder, FRAMES).len(), 4);
}

#[tokio::test]
async fn files_that_others_leave_in_a_folder_hide_no_take() {
    use std::os::unix::ffi::OsStrExt;

    let folder = TempDir::new().unwrap();
    let archive = with_object(&folder, &object(frame)).await;
    for file in [FRAMES, MANIFESTS].map(|kind| files(&folder, kind).remove(0)) {
        for place in file.ancestors().skip(1).take_while(|it| it.starts_with(folder.path())) {
            fs::write(place.join("Icon\r"), "").unwrap();
            fs::write(place.join("notes"), "").unwrap();
            fs::create_dir_all(place.join(std::ffi::OsStr::from_bytes(b"caf\xe9"))).unwrap();
        }
    }
    let listed = archive.list(&every_call()).await.unwrap();
    assert_eq!((listed.manifests.len(), listed.damaged.len()), (1, 0));
    assert_eq!(listed.manifests[0].archived.frames, (0..6).into());
    assert_eq!(check(&archive).await.unwrap(), (0..6).into());
}
