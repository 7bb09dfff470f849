//! The store on a real file system, with its files cut and damaged at every byte.

mod names;
mod origins;
mod recovery;

use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use panorelay_proto::recording::{FrameSet, Key, Manifest, RecordedFrame};
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time};
use panorelay_reader::TakeName;
use panorelay_recorder::DiskEvent;
use tempfile::TempDir;

use super::store::SEGMENT_BYTES;
use super::{FetchedWriter, Record, Store, StoreConfig, log, read_fetched};

const FRAMES: Frame = 4;

pub(super) fn manifest() -> Box<Manifest> {
    let take = Take {
        id: TakeId(7),
        layout: Layout::grid(Projection::Erp, 1, 1),
        fps: 30.0,
        base_rate: Rate::mbps(1.0),
        level_rates: [Rate::mbps(1.0); 3],
        pictures: None,
        sound: false,
    };
    Box::new(Manifest::new("hall".parse().unwrap(), take))
}

pub(super) fn key() -> Key {
    manifest().key()
}

pub(super) fn frame(frame: Frame) -> RecordedFrame {
    let unit = |track| {
        let (id, bytes) = (UnitId { track: Track(track), frame }, format!("Pan1 {track} {frame}"));
        Arc::new(Unit::seal(key().take, id, frame.checked_sub(1), Time(5), bytes.into()))
    };
    RecordedFrame { frame, units: [unit(0), unit(4)].into() }
}

fn path_of(folder: &std::path::Path, key: &Key, segment: u32) -> std::path::PathBuf {
    log::path_of(folder, &key.call, TakeName::of(key), segment)
}

fn config(folder: &TempDir) -> StoreConfig {
    StoreConfig { directory: folder.path().into(), limit_bytes: None, sync_log: None }
}

/// A store that has just started, and the frames that it claims. Each claim is checked.
fn reopen(config: &StoreConfig) -> (Store, FrameSet) {
    let mut store = Store::open(config).unwrap();
    let held = store.load().pop().map(|(_, held)| held).unwrap_or_default();
    for number in held.iter() {
        let read = store.index().read(key(), number);
        assert!(matches!(read, DiskEvent::Read(_, read) if read == frame(number)));
    }
    (store, held)
}

/// A log with a manifest before each frame, and where each frame's record starts and ends.
fn written(folder: &TempDir) -> (Vec<u8>, Vec<[usize; 2]>) {
    let (mut store, _) = reopen(&config(folder));
    let path = path_of(folder.path(), &key(), 0);
    let len = || fs::metadata(&path).unwrap().len() as usize;
    let write = |number| {
        store.write_manifest(manifest());
        store.write(&key(), frame(number)).unwrap();
        store.sync().unwrap();
        [len() - Record::Frame(frame(number)).encode(0).size() as usize, len()]
    };
    let extents = (0..FRAMES).map(write).collect();
    (fs::read(&path).unwrap(), extents)
}

fn frames_where(extents: &[[usize; 2]], keep: impl Fn([usize; 2]) -> bool) -> FrameSet {
    (0..FRAMES).filter(|&number| keep(extents[number as usize])).collect()
}

#[test]
fn a_running_take_whose_frames_are_archived_never_fills_a_small_disk() {
    let folder = TempDir::new().unwrap();
    let config = StoreConfig { limit_bytes: Some(20_000), ..config(&folder) };
    let (mut store, mut manifest) = (reopen(&config).0, manifest());
    store.write_manifest(manifest.clone());
    for first in (0..500).step_by(10) {
        (first..first + 10).for_each(|number| store.write(&key(), frame(number)).unwrap());
        store.sync().unwrap();
        manifest.archived.frames = (0..first).into();
        store.trim(manifest.clone(), &manifest.archived.frames);
        store.sync().unwrap();
    }
    drop(store);
    assert!(reopen(&config).1.covers(&(490..500).into()));
}

#[test]
fn a_log_torn_anywhere_keeps_its_whole_frames_and_can_be_added_to() {
    let folder = TempDir::new().unwrap();
    let (bytes, extents) = written(&folder);
    for cut in extents[1][1]..extents[2][1] + 2 {
        // The file may have grown although the bytes never reached the disk.
        let torn = [&bytes[..cut], &vec![0xff; cut % 2 * 500]].concat();
        fs::write(path_of(folder.path(), &key(), 0), torn).unwrap();
        let (mut store, mut held) = reopen(&config(&folder));
        assert_eq!(held, frames_where(&extents, |[_, end]| end <= cut), "cut at {cut}");

        store.write(&key(), frame(9)).unwrap();
        store.sync().unwrap();
        drop(store);
        held.insert(9);
        assert_eq!(reopen(&config(&folder)).1, held, "cut at {cut}");
    }
}

#[test]
fn a_changed_byte_costs_the_frame_that_it_is_in_and_no_other() {
    let folder = TempDir::new().unwrap();
    let (bytes, extents) = written(&folder);
    for at in 0..extents[0][1] + 40 {
        let mut damaged = bytes.clone();
        damaged[at] ^= 0x10;
        fs::write(path_of(folder.path(), &key(), 0), damaged).unwrap();
        let intact = frames_where(&extents, |[start, end]| !(start..end).contains(&at));
        assert_eq!(reopen(&config(&folder)).1, intact, "byte {at}");
    }
}

#[test]
fn damage_while_running_is_found_by_a_read() {
    let folder = TempDir::new().unwrap();
    let (mut bytes, extents) = written(&folder);
    let (store, _) = reopen(&config(&folder));
    bytes[extents[2][1] - 1] ^= 1;
    fs::write(path_of(folder.path(), &key(), 0), bytes).unwrap();
    assert!(matches!(store.index().read(key(), 2), DiskEvent::Damaged(_, 2)));
    let was_dropped = |store: &Store, it| store.index().was_dropped(&store.index().read(key(), it));
    assert!(!was_dropped(&store, 2));
    let mut store = store;
    store.trim(manifest(), &(0..1).into());
    store.sync().unwrap();
    assert!(was_dropped(&store, 0), "an archived frame is logged as damaged");
}

#[test]
fn a_full_store_refuses_frames_and_a_tombstone_makes_room() {
    let folder = TempDir::new().unwrap();
    let (bytes, _) = written(&folder);
    let config = StoreConfig { limit_bytes: Some(bytes.len() as u64), ..config(&folder) };
    let (mut store, _) = reopen(&config);
    assert_eq!(store.write(&key(), frame(9)).unwrap_err().to_string(), "the disk is full");

    store.write_manifest(Box::new(Manifest { deleted: true, ..*manifest() }));
    store.sync().unwrap();
    store.write(&Key { take: TakeId(8), ..key() }, frame(0)).unwrap();
    drop(store);
    let takes = Store::open(&config).unwrap().load();
    assert!(matches!(&takes[..], [(manifest, held)] if manifest.deleted && held.is_empty()));
}

#[test]
fn a_sync_vouches_for_nothing_if_a_manifest_could_not_be_written() {
    let folder = TempDir::new().unwrap();
    written(&folder);
    let (mut store, held) = reopen(&config(&folder));
    let blocked = Manifest { call: "blocked".parse().unwrap(), ..*manifest() };
    fs::create_dir(path_of(folder.path(), &blocked.key(), 0)).unwrap();
    store.write(&key(), frame(9)).unwrap();
    store.write_manifest(Box::new(blocked));
    assert!(store.sync().is_err());
    drop(store);
    assert_eq!(reopen(&config(&folder)).1, held);
}

#[test]
fn trimming_removes_whole_segments_and_keeps_the_manifest_and_the_other_frames() {
    let folder = TempDir::new().unwrap();
    let (mut store, _) = reopen(&config(&folder));
    let filler = Bytes::from(vec![0; SEGMENT_BYTES as usize / 8]);
    store.write_manifest(manifest());
    // Frames 0, 1 and 2 each end a segment, behind a large frame that is numbered from 100.
    for number in 0..4 {
        let id = UnitId { track: Track::BASE, frame: 100 + number };
        let large = Arc::new(Unit::seal(key().take, id, None, Time(5), filler.clone()));
        let units = vec![large; if number < 3 { 8 } else { 1 }].into();
        store.write(&key(), RecordedFrame { frame: id.frame, units }).unwrap();
        store.write(&key(), frame(number)).unwrap();
        store.sync().unwrap();
    }
    let files = || fs::read_dir(folder.path()).unwrap().count();
    assert_eq!(files(), 4);

    store.trim(manifest(), &[0, 2, 100, 101, 102].into_iter().collect());
    store.sync().unwrap();
    assert_eq!(files(), 2);
    drop(store);
    let mut store = Store::open(&config(&folder)).unwrap();
    let held = FrameSet::from_iter([1, 3, 101, 103]);
    assert_eq!(store.load(), [(*manifest(), held.clone())]);
    assert!(matches!(store.index().read(key(), 1), DiskEvent::Read(_, read) if read == frame(1)));

    store.trim(manifest(), &held);
    store.sync().unwrap();
    drop(store);
    assert_eq!(Store::open(&config(&folder)).unwrap().load(), [(*manifest(), FrameSet::default())]);
    assert_eq!(files(), 1);
}

#[test]
fn two_relays_cannot_share_a_directory() {
    let folder = TempDir::new().unwrap();
    let _first = Store::open(&config(&folder)).unwrap();
    assert!(Store::open(&config(&folder)).is_err());
}

#[test]
fn a_fetched_file_reads_back_as_written_or_fails() {
    let records = [Record::Manifest(manifest()), Record::Frame(frame(0)), Record::Frame(frame(1))];
    let mut bytes = Vec::new();
    let mut writer = FetchedWriter::new(&mut bytes);
    records.iter().for_each(|record| writer.write(record).unwrap());
    let read = |bytes: &[u8]| read_fetched(bytes).collect::<Result<Vec<_>, _>>();
    assert_eq!(read(&bytes).unwrap(), records);
    assert!(read(&bytes[..bytes.len() - 1]).is_err());
    for at in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[at] ^= 1;
        assert!(read(&damaged).is_err(), "byte {at}");
    }
}

/// The live path accepts a parent up to 512 frames back, so a recorder confirms such a unit.
#[test]
fn a_unit_keeps_a_parent_that_is_far_back() {
    let folder = TempDir::new().unwrap();
    let mut store = Store::open(&config(&folder)).unwrap();
    store.write_manifest(manifest());
    for frame in [255, 256, 300, 512] {
        let id = UnitId { track: Track(769), frame };
        let unit = Unit::seal(key().take, id, Some(0), Time(5), "picture".into());
        let whole = RecordedFrame { frame, units: [Arc::new(unit)].into() };
        store.write(&key(), whole.clone()).unwrap();
        store.sync().unwrap();
        let read = store.index().read(key(), frame);
        assert!(matches!(&read, DiskEvent::Read(_, read) if *read == whole), "{read:?}");
    }
}

fn bytes_in(folder: &TempDir) -> u64 {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

#[test]
fn manifests_keep_within_the_limit_and_are_written_once_there_is_room() {
    let folder = TempDir::new().unwrap();
    let config = StoreConfig { limit_bytes: Some(10_000), ..config(&folder) };
    let (mut store, _) = reopen(&config);
    let other = Manifest { call: "yard".parse().unwrap(), ..*manifest() };
    for settled in 0..100 {
        store.write_manifest(Manifest { settled, ..other.clone() }.into());
        store.sync().unwrap();
    }
    store.write_manifest(manifest());
    store.sync().unwrap();
    assert!(bytes_in(&folder) < 11_000, "{} bytes", bytes_in(&folder));

    store.write_manifest(Manifest { deleted: true, ..other.clone() }.into());
    store.write(&key(), frame(0)).unwrap();
    store.sync().unwrap();
    store.forget(&other.key());
    drop(store);
    assert_eq!(reopen(&config).1, (0..1).into());
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1, "the tombstone is forgotten");
}

#[test]
fn a_tombstone_for_which_there_is_no_room_frees_its_takes_room_all_the_same() {
    let folder = TempDir::new().unwrap();
    let mut store = Store::open(&config(&folder)).unwrap();
    store.write_manifest(manifest());
    store.write(&key(), frame(0)).unwrap();
    store.sync().unwrap();
    std::os::unix::fs::symlink("/dev/full", folder.path().join("manifest.new")).unwrap();
    store.write_manifest(Box::new(Manifest { deleted: true, ..*manifest() }));
    assert_eq!(fs::metadata(path_of(folder.path(), &key(), 0)).unwrap().len(), 0);
    assert!(store.sync().is_err(), "the tombstone is not on the disk");
}
