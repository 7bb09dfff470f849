//! A disk's id, and logs that are named by a camera or by a number alone.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{CameraId, DiskId};

use super::*;
use crate::recording::identity;

fn of_camera(name: &str) -> Box<Manifest> {
    Box::new(Manifest { camera: Some(CameraId::of(None, name)), ..*manifest() })
}

fn old_path(folder: &TempDir) -> std::path::PathBuf {
    folder.path().join("hall.7.log")
}

/// Writes a log as a release without a catalog named it, with these manifests and frames 0 and 1.
fn write_old_log(folder: &TempDir, manifests: &[Manifest]) -> Vec<u8> {
    let manifests = manifests.iter().map(|it| Record::Manifest(it.clone().into()));
    let records = manifests.chain([0, 1].map(|number| Record::Frame(frame(number))));
    let bytes: Vec<_> = records.flat_map(|record| record.encode(0).to_vec()).collect();
    fs::write(old_path(folder), &bytes).unwrap();
    bytes
}

fn load(folder: &TempDir) -> (Store, Vec<(Manifest, FrameSet)>) {
    let mut store = Store::open(&config(folder)).unwrap();
    let takes = store.load();
    (store, takes)
}

fn add(store: &mut Store, manifest: Box<Manifest>, number: Frame) {
    let key = manifest.key();
    store.write_manifest(manifest);
    store.write(&key, frame(number)).unwrap();
    store.sync().unwrap();
}

#[test]
fn an_old_log_is_its_last_cameras_and_no_other_take_of_its_number_touches_it() {
    let folder = TempDir::new().unwrap();
    let displaced = Manifest { saved: (0..9).into(), ..*of_camera("first") };
    let bytes = write_old_log(&folder, &[displaced, *of_camera("old")]);
    let (mut store, takes) = load(&folder);
    assert_eq!(takes, [(*of_camera("old"), (0..2).into())]);
    add(&mut store, of_camera("old"), 2);
    add(&mut store, of_camera("new"), 5);
    add(&mut store, manifest(), 6);
    store.write_manifest(Manifest { deleted: true, ..*of_camera("first") }.into());
    drop(store);

    let (mut store, takes) = load(&folder);
    for (manifest, frames) in
        [(of_camera("old"), 0..3), (of_camera("new"), 5..6), (manifest(), 6..7)]
    {
        assert!(takes.contains(&(*manifest, frames.into())), "{takes:?}");
    }
    assert_eq!(fs::read(old_path(&folder)).unwrap(), bytes);
    store.write_manifest(Manifest { deleted: true, ..*of_camera("old") }.into());
    drop(store);
    let frames: usize = load(&folder).1.iter().map(|(_, held)| held.len()).sum();
    assert_eq!(frames, 2, "only the other cameras' are left");
}

#[test]
fn an_old_log_without_an_intact_manifest_is_erased_with_its_take() {
    let folder = TempDir::new().unwrap();
    let bytes = write_old_log(&folder, &[]);
    let (mut store, takes) = load(&folder);
    assert_eq!(takes, []);
    store.write_manifest(Manifest { deleted: true, ..*of_camera("old") }.into());
    assert_ne!(fs::read(old_path(&folder)).unwrap(), bytes);
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

#[test]
fn an_old_log_that_is_put_beside_its_takes_new_one_is_read_and_erased_with_it() {
    let folder = TempDir::new().unwrap();
    add(&mut load(&folder).0, of_camera("old"), 2);
    let imported = Manifest { saved: (0..3).into(), ..*of_camera("old") };
    write_old_log(&folder, std::slice::from_ref(&imported));
    let (mut store, takes) = load(&folder);
    assert_eq!(takes, [(imported.clone(), (0..3).into())]);
    add(&mut store, of_camera("old"), 3);
    drop(store);
    let (mut store, takes) = load(&folder);
    assert_eq!(takes, [(imported.clone(), (0..4).into())]);
    store.write_manifest(Manifest { deleted: true, ..imported.clone() }.into());
    drop(store);
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);

    write_old_log(&folder, &[imported]);
    assert!(matches!(&load(&folder).1[..], [(take, held)] if take.deleted && held.is_empty()));
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

fn identify(folder: &TempDir, relay: u32) -> (DiskId, bool, Vec<u8>) {
    match identity::identify(folder.path(), RelayId(relay)).unwrap() {
        DiskEvent::Named { id, is_new, memory } => (id, is_new, memory),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_disk_keeps_its_id_unless_that_is_damaged_or_another_relay_takes_the_folder() {
    let folder = TempDir::new().unwrap();
    let (id, is_new, memory) = identify(&folder, 0);
    assert!(is_new && memory.is_empty());
    identity::remember(folder.path(), b"epoch").unwrap();
    assert_eq!(identify(&folder, 0), (id, false, b"epoch".into()));
    let (others, is_new, _) = identify(&folder, 1);
    assert!(others != id && !is_new);
    fs::write(folder.path().join("disk"), [0xff; 20]).unwrap();
    assert!(![id, others].contains(&identify(&folder, 1).0));
}

#[test]
fn the_folder_of_an_earlier_release_is_not_new() {
    let folder = TempDir::new().unwrap();
    write_old_log(&folder, &[*manifest()]);
    assert!(!identify(&folder, 0).1);
}
