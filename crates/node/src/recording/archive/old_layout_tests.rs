//! Takes of one number in a folder, each under its camera's name.

use panorelay_proto::recording::{Claim, Owner, Proof, RecordedFrame};
use panorelay_proto::unit::{Track, Unit, UnitId};
use panorelay_proto::units::Time;
use panorelay_recorder::{ArchiveEvent, ArchiveRequest, Finding, Task};
use tempfile::TempDir;

use super::tests::upload_as;
use super::*;
use crate::recording::operate_on_archive;
use crate::recording::tests::{key, manifest};

/// A frame that only this camera makes.
fn frame_by(camera: CameraId, frame: Frame) -> RecordedFrame {
    let id = UnitId { track: Track(0), frame };
    let unit = Unit::seal(key().take, id, None, Time(5), camera.to_string().into());
    RecordedFrame { frame, units: [Arc::new(unit)].into() }
}

#[test]
fn takes_of_one_number_are_all_kept_and_read_apart_until_the_number_is_deleted() {
    let (folder, threads) = (TempDir::new().unwrap(), Threads::start().unwrap());
    let archive = Archive::open(folder.path().to_str().unwrap()).unwrap();
    let cameras = ["one", "two", "three"].map(|it| CameraId::of(None, it));
    let places = [Some(cameras[0]), Some(cameras[1]), None];
    let upload = |camera, apart: Option<CameraId>| {
        let claim =
            Claim { camera, is_cleared: true, is_set_apart: apart.is_some(), ..<_>::default() };
        let mut manifest =
            Manifest { owner: Owner::Camera(claim), saved: (0..6).into(), ..*manifest() };
        manifest.close(6);
        manifest.add_holder(panorelay_proto::member::RelayId(0));
        let part = archive.at(&key(), apart);
        threads.block_on(upload_as(&part, manifest, 0..6, |it| frame_by(camera, it))).unwrap()
    };
    for (camera, apart) in cameras.into_iter().zip(places) {
        assert_eq!(upload(camera, apart).frames, (0..6).into());
    }

    let (tell, events) = std::sync::mpsc::channel();
    let service =
        ArchiveService::start(archive.clone(), None, move |it| drop(tell.send(it))).unwrap();
    for (camera, apart) in cameras.into_iter().zip(places) {
        service.ask(ArchiveRequest::Read(key(), 3).at(apart));
        let (place, whole) = match events.recv().unwrap() {
            ArchiveEvent::Read(.., whole) => (None, whole),
            ArchiveEvent::ReadApart(camera, .., whole) => (Some(camera), whole),
            other => panic!("{other:?}"),
        };
        assert_eq!((place, whole), (apart, Some(frame_by(camera, 3))));
    }

    for camera in cameras.map(Some).into_iter().chain([None]) {
        let findings = operate_on_archive(archive.clone(), None, (None, camera), Task::Fetch);
        for finding in findings.unwrap().map(Result::unwrap) {
            match (finding, camera) {
                (Finding::Frame { frame, .. }, Some(camera)) => {
                    assert_eq!(frame, frame_by(camera, frame.frame))
                }
                (Finding::Read(account), Some(_)) => assert!(account.is_whole(), "{account:?}"),
                (Finding::Read(account), None) => assert_eq!(account.claimants.len(), 3),
                (Finding::Listed(listing), _) => assert_eq!(listing.takes.len(), 1),
                _ => {}
            }
        }
    }

    threads.block_on(archive.erase(&Manifest { deleted: true, ..*manifest() })).unwrap();
    assert_eq!(threads.block_on(archive.paths(&Path::default())).unwrap().len(), 1);
    assert_eq!(upload(cameras[0], places[0]), Archived::erased());
    assert_eq!(threads.block_on(archive.paths(&Path::default())).unwrap().len(), 1);
}

#[test]
fn a_late_proof_of_an_open_take_is_stored() {
    let (folder, threads) = (TempDir::new().unwrap(), Threads::start().unwrap());
    let archive = Archive::open(folder.path().to_str().unwrap()).unwrap();
    let camera = CameraId::of(None, "one");
    let part = archive.at(&key(), Some(camera));
    for (proof, frames) in [(None, 0..6), (Some(Proof::All), 0..0)] {
        let claim = Claim { camera, proof, is_set_apart: true, ..<_>::default() };
        let manifest =
            Manifest { owner: Owner::Camera(claim), saved: (0..6).into(), ..*manifest() };
        let stored = upload_as(&part, manifest, frames, |it| frame_by(camera, it));
        assert_eq!(threads.block_on(stored).unwrap().has_late_proof, proof.is_some());
        let listed = threads.block_on(archive.list(None)).unwrap().manifests;
        assert_eq!(listed[0].owner.claim().unwrap().proof, proof);
    }
}
