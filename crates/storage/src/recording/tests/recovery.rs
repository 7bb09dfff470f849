//! Recovery from reads that fail, from payloads that imitate records, and of logs without marks.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use panorelay_proto::unit::{Header, MAX_UNIT_BYTES, checksum};
use panorelay_recorder::DiskRequest;

use super::*;
use crate::recording::disk::Disk;
use crate::recording::record::{HEAD_BYTES, Mark};
use crate::recording::store::new_mark;

/// A take of nine frames, as a release before marks recorded it.
const UNMARKED: &[u8] = include_bytes!("unmarked.log");
const UNMARKED_TAKE: TakeId = TakeId(1_799_149_536_008);

/// A file of which some bytes cannot be read.
struct BadSectors(File, Range<u64>);

impl FileExt for BadSectors {
    fn read_at(&self, to: &mut [u8], offset: u64) -> io::Result<usize> {
        if offset < self.1.end && self.1.start < offset + to.len() as u64 {
            return Err(io::Error::other("input/output error"));
        }
        self.0.read_at(to, offset)
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
        unreachable!("it is only read through")
    }
}

fn first_segment(folder: &TempDir) -> PathBuf {
    path_of(folder.path(), &key(), 0)
}

#[test]
fn a_log_is_never_cut_for_a_read_that_failed() {
    let folder = TempDir::new().unwrap();
    let (bytes, extents) = written(&folder);
    let (path, len) = (first_segment(&folder), bytes.len() as u64);
    for bad in (0..len).step_by(13).flat_map(|at| [at..at + 1, at..len, 0..at + 1]) {
        let file = File::options().read(true).write(true).open(&path).unwrap();
        let reads = BadSectors(File::open(&path).unwrap(), bad.clone());
        let found = log::recover_through(&file, &reads, &key(), None, &mut None, u64::MAX).unwrap();
        assert_eq!(fs::read(&path).unwrap(), bytes, "{bad:?}");
        assert!(found.error.is_some() && found.mark.is_none(), "{bad:?}");
        let before = frames_where(&extents, |[_, end]| end as u64 <= bad.start);
        let found: FrameSet = found.frames.iter().map(|&(frame, _)| frame).collect();
        assert_eq!(before.without(&found), FrameSet::default(), "{bad:?}");
    }
}

#[test]
fn a_log_that_cannot_be_read_at_the_start_is_left_alone_and_found_once_it_can() {
    let (folder, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let (bytes, _) = written(&folder);
    // A link to nowhere stands for storage that is not ready.
    let target = elsewhere.path().join("mount").join("log");
    fs::remove_file(first_segment(&folder)).unwrap();
    std::os::unix::fs::symlink(&target, first_segment(&folder)).unwrap();
    let (mut store, held) = reopen(&config(&folder));
    assert!(held.is_empty() && store.unread().hides_takes);

    // The take goes on, and all that the relay knows of it is then archived.
    store.write_manifest(manifest());
    store.write(&key(), frame(9)).unwrap();
    store.sync().unwrap();
    store.trim(manifest(), &(9..10).into());
    store.sync().unwrap();
    assert_eq!(store.reload(), []);

    fs::create_dir(target.parent().unwrap()).unwrap();
    fs::write(&target, &bytes).unwrap();
    assert_eq!(store.reload(), [(*manifest(), (0..FRAMES).into())]);
    assert!(store.unread().is_empty());
    assert!(matches!(store.index().read(key(), 2), DiskEvent::Read(_, read) if read == frame(2)));
}

#[test]
fn a_read_that_fails_is_not_taken_for_damage() {
    let folder = TempDir::new().unwrap();
    written(&folder);
    let (store, _) = reopen(&config(&folder));
    fs::remove_file(first_segment(&folder)).unwrap();
    fs::create_dir(first_segment(&folder)).unwrap();
    assert!(matches!(store.index().read(key(), 2), DiskEvent::Unreadable(_, 2, _)));
}

fn frame_with(number: Frame, payload: Vec<u8>) -> RecordedFrame {
    let id = UnitId { track: Track::BASE, frame: number };
    let unit = Unit::seal(key().take, id, None, Time(5), payload.into());
    RecordedFrame { frame: number, units: [Arc::new(unit)].into() }
}

/// A frame whose payload has a tombstone, a false manifest, and false copies of some frames.
fn hostile_frame(false_frames: &[Frame]) -> RecordedFrame {
    let manifests = [
        Manifest { deleted: true, ..*manifest() },
        Manifest { saved: (0..1000).into(), ..*manifest() },
    ];
    let frames = false_frames.iter().map(|&it| Record::Frame(frame_with(it, "false".into())));
    let records: Vec<_> =
        manifests.into_iter().map(|it| Record::Manifest(it.into())).chain(frames).collect();
    let mut payload = Vec::new();
    for mark in [None, Some(new_mark().unwrap())] {
        payload.extend(records.iter().flat_map(|it| it.encode_marked(mark, 0).to_vec()));
    }
    payload.extend([0; 100]);
    frame_with(50, payload)
}

/// Puts these bytes in place of the log. Returns the frames claimed, each of which must be true.
fn held_with(folder: &TempDir, bytes: &[u8]) -> FrameSet {
    fs::write(first_segment(folder), bytes).unwrap();
    let found = Store::open(&config(folder)).unwrap().load();
    assert_eq!(found[0].0, *manifest(), "a manifest from a payload was believed");
    reopen(&config(folder)).1
}

#[test]
fn nothing_in_a_payload_is_believed_after_a_torn_write_or_a_damaged_head() {
    let folder = TempDir::new().unwrap();
    let start = written(&folder).0.len();
    let (mut store, before) = reopen(&config(&folder));
    store.write(&key(), hostile_frame(&[1, 7])).unwrap();
    store.sync().unwrap();
    let end = fs::read(first_segment(&folder)).unwrap().len();
    store.write_manifest(manifest());
    store.write(&key(), frame(9)).unwrap();
    store.sync().unwrap();
    drop(store);
    let mut bytes = fs::read(first_segment(&folder)).unwrap();
    let all: FrameSet = before.iter().chain([9]).collect();

    assert_eq!(held_with(&folder, &bytes[..end - 50]), before, "torn");
    bytes[start..start + HEAD_BYTES].fill(0);
    assert_eq!(held_with(&folder, &bytes[..end - 50]), before, "torn, without its head");
    assert_eq!(held_with(&folder, &bytes), all, "without its head");
    bytes[..HEAD_BYTES].fill(0);
    assert_eq!(held_with(&folder, &bytes), all, "without the file's first head too");
}

#[test]
fn in_a_log_without_marks_a_payload_changes_neither_the_manifest_nor_an_earlier_frame() {
    let folder = TempDir::new().unwrap();
    let record = |whole| Record::Frame(whole).encode(0).to_vec();
    let front = [Record::Manifest(manifest()).encode(0).to_vec(), record(frame(1))].concat();
    let mut hostile = record(hostile_frame(&[1]));
    let torn = [&front, &hostile[..hostile.len() - 50]].concat();
    assert_eq!(held_with(&folder, &torn), (1..2).into());
    hostile[..HEAD_BYTES].fill(0);
    assert_eq!(held_with(&folder, &[front, hostile, record(frame(2))].concat()), (1..3).into());
}

#[test]
fn a_log_from_before_marks_is_read_and_goes_on_in_a_new_segment() {
    let folder = TempDir::new().unwrap();
    let key = Key { take: UNMARKED_TAKE, ..key() };
    let path = log::path_of(folder.path(), &key.call, TakeName::number(key.take), 0);
    fs::write(&path, UNMARKED).unwrap();
    for held in [FrameSet::from(0..9), (0..9).chain([20]).collect()] {
        let mut store = Store::open(&config(&folder)).unwrap();
        let [(manifest, found)] = &store.load()[..] else { panic!("not one take") };
        assert_eq!((&manifest.saved, manifest.ended, found), (&(0..9).into(), Some(9), &held));
        for number in 0..9 {
            let read = store.index().read(key.clone(), number);
            assert!(matches!(read, DiskEvent::Read(_, whole) if whole.is_whole(&manifest.take)));
        }
        store.write(&key, frame(20)).unwrap();
        store.sync().unwrap();
        assert_eq!(fs::read(&path).unwrap(), UNMARKED);
    }
}

#[test]
fn a_later_segment_whose_only_head_is_lost_is_judged_by_the_mark_of_the_first() {
    let folder = TempDir::new().unwrap();
    written(&folder);
    let mut hostile = Record::Frame(hostile_frame(&[1, 7])).encode(0).to_vec();
    hostile[..HEAD_BYTES].fill(0);
    fs::write(path_of(folder.path(), &key(), 1), hostile).unwrap();
    assert_eq!(reopen(&config(&folder)).1, (0..FRAMES).into());
}

#[test]
fn a_log_without_marks_keeps_the_frames_after_damage_and_says_that_its_manifest_may_be_old() {
    let folder = TempDir::new().unwrap();
    let key = Key { take: UNMARKED_TAKE, ..key() };
    let path = log::path_of(folder.path(), &key.call, TakeName::number(key.take), 0);
    fs::write(&path, UNMARKED).unwrap();
    let (_, offset) = log::recover(&path, &key, None, &mut None, 0).unwrap().frames[2];
    File::options().write(true).open(&path).unwrap().write_all_at(b"?", offset).unwrap();
    let mut store = Store::open(&config(&folder)).unwrap();
    assert_eq!(store.load()[0].1.len(), 8);
    assert_eq!(store.unread().doubtful, [key].into());
}

#[test]
fn a_frame_that_may_be_from_a_payload_is_not_claimed_and_not_destroyed() {
    let folder = TempDir::new().unwrap();
    let (damage, found) = (vec![0; 100], Record::Frame(frame(8)).encode(0).to_vec());
    let bytes = [Record::Manifest(manifest()).encode(0).to_vec(), damage, found].concat();
    fs::write(first_segment(&folder), &bytes).unwrap();
    let mut store = Store::open(&config(&folder)).unwrap();
    assert!(store.load()[0].1.is_empty());
    assert_eq!(store.unread().doubtful, [key()].into());
    assert_eq!(store.unread().unproven, [(key(), (8..9).into())].into());

    let mut archived = Manifest { saved: (8..10).into(), ..*manifest() };
    archived.archived.frames = (9..10).into();
    store.write(&key(), frame(9)).unwrap();
    store.sync().unwrap();
    store.trim(archived.into(), &(9..10).into());
    store.sync().unwrap();
    assert_eq!(fs::read(first_segment(&folder)).unwrap(), bytes);
}

#[test]
fn a_damaged_log_without_marks_takes_no_frame_from_a_payload() {
    let folder = TempDir::new().unwrap();
    let mut hostile = Record::Frame(hostile_frame(&[7])).encode(0).to_vec();
    hostile[..HEAD_BYTES].fill(0);
    let bytes = [Record::Manifest(manifest()).encode(0).to_vec(), hostile].concat();
    fs::write(first_segment(&folder), bytes).unwrap();
    let held = Store::open(&config(&folder)).unwrap().load().remove(0).1;
    assert!(held.is_empty(), "a frame from a payload is claimed");
}

fn unmarked(whole: RecordedFrame) -> Vec<u8> {
    Record::Frame(whole).encode(0).to_vec()
}

/// The frames that a relay claims, and those that it offers readers besides.
fn recovered(bytes: &[u8]) -> [FrameSet; 2] {
    let folder = TempDir::new().unwrap();
    fs::write(first_segment(&folder), bytes).unwrap();
    let mut store = Store::open(&config(&folder)).unwrap();
    let held = store.load().pop().map(|it| it.1).unwrap_or_default();
    let unconfirmed = store.unread().unconfirmed.remove(&key()).unwrap_or_default();
    for frame in unconfirmed.iter() {
        assert!(matches!(store.index().read(key(), frame), DiskEvent::Read(..)));
    }
    [held, unconfirmed]
}

/// Either kind.
fn claimed(bytes: &[u8]) -> FrameSet {
    recovered(bytes).iter().flat_map(FrameSet::iter).collect()
}

#[test]
fn no_stretch_of_damage_lets_a_payload_pass_for_a_frame() {
    let front = Record::Manifest(manifest()).encode(0).to_vec();
    // The false frames end with the payload, so that they lead on to the true ones.
    let payload = [vec![1; 40], unmarked(frame(7)), unmarked(frame(8))].concat();
    let bytes = [front.clone(), unmarked(frame_with(1, payload)), unmarked(frame(2))].concat();
    for start in (0..front.len() + HEAD_BYTES).step_by(5) {
        for length in [1, 20, 28, 45, 70, 90, 300] {
            let mut damaged = bytes.clone();
            damaged[start..start + length].fill(0);
            let [held, unconfirmed] = recovered(&damaged);
            for frames in [&held, &unconfirmed] {
                assert_eq!(frames.since(3), FrameSet::default(), "{length} from {start}");
            }
            let is_in_head = start >= front.len() && start + length <= front.len() + HEAD_BYTES;
            assert!(held.contains(2) || !is_in_head, "{length} from {start}");
        }
    }
}

/// Frames of 1 MiB each, of which the first has lost its first sector.
fn after_a_lost_sector(mark: Option<Mark>, frames: Frame) -> Vec<u8> {
    let record = |it| Record::Frame(frame_with(it, vec![1; 1 << 20])).encode_marked(mark, 0);
    let mut bytes: Vec<_> = (0..frames).flat_map(|number| record(number).to_vec()).collect();
    bytes[..4096].fill(0);
    bytes
}

#[test]
fn frames_can_be_read_again_beyond_the_reach_of_any_payload() {
    let front = Record::Manifest(manifest()).encode(0).to_vec();
    let none = FrameSet::default;
    assert_eq!(recovered(&[front, after_a_lost_sector(None, 8)].concat()), [none(), (5..8).into()]);
    // A mark that is found there is no surer than they are, and makes those before just as sure.
    let mark = new_mark().ok();
    let last = Record::Manifest(manifest()).encode_marked(mark, 0).to_vec();
    let damaged = [after_a_lost_sector(mark, 8), last.clone()].concat();
    assert_eq!(recovered(&damaged), [none(), (1..8).into()]);
    // One that is shown to be true, as by the next segment, shows that all are true.
    let folder = TempDir::new().unwrap();
    fs::write(first_segment(&folder), damaged).unwrap();
    fs::write(path_of(folder.path(), &key(), 1), last).unwrap();
    assert_eq!(Store::open(&config(&folder)).unwrap().load().remove(0).1, (1..8).into());
}

#[test]
fn false_records_that_span_the_headers_of_true_units_are_not_believed() {
    let size = MAX_UNIT_BYTES as usize * 3 / 4;
    // Each false record starts in one true unit, and goes on in the next.
    let header = &unmarked(frame_with(1, vec![1; size]))[HEAD_BYTES..][..Header::BYTES];
    let spanning = |number| {
        unmarked(frame_with(number, [&vec![1; size / 2], header, &vec![1; size / 2]].concat()))
    };
    let front = Record::Manifest(manifest()).encode(0).to_vec();
    let bytes = [front, vec![0; 100], spanning(5), spanning(6), spanning(7), unmarked(frame(8))];
    assert_eq!(claimed(&bytes.concat()), FrameSet::default());
}

#[test]
fn a_mark_in_a_payload_is_not_taken_for_that_of_a_log_whose_first_sector_is_lost() {
    let mark = new_mark().ok();
    let records = [Record::Manifest(manifest()), Record::Frame(frame(7))];
    let payload = records.iter().flat_map(|it| it.encode_marked(mark, 0).to_vec());
    let hostile = unmarked(frame_with(1, vec![1; 4096].into_iter().chain(payload).collect()));
    let mut bytes = [Record::Manifest(manifest()).encode(0).to_vec(), hostile].concat();
    bytes[..4096].fill(0);
    assert_eq!(claimed(&bytes), FrameSet::default());
}

#[test]
fn false_records_that_span_a_second_lost_sector_are_not_believed() {
    // A camera can make a checksum blind to that, and the sector may have had a true unit's header.
    let half = vec![1; MAX_UNIT_BYTES as usize / 3];
    let spanning = |it| unmarked(frame_with(it, [&half[..], &[0; 512], &half].concat()));
    let front = Record::Manifest(manifest()).encode(0).to_vec();
    let bytes = [front, vec![0; 100], spanning(5), spanning(6), spanning(7), unmarked(frame(8))];
    assert_eq!(claimed(&bytes.concat()), FrameSet::default());
}

#[test]
fn a_unit_whose_size_is_damaged_too_does_not_lead_into_its_payload() {
    // Any bytes that end with their own CRC have the same CRC, so this payload has it at two lengths.
    let sealed = |mut bytes: Vec<u8>, length: usize| {
        bytes.resize(length - 4, 1);
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes
    };
    let payload = sealed([sealed(Vec::new(), 64), unmarked(frame(7))].concat(), 64 + 256);
    let mut hostile = unmarked(frame_with(1, payload));
    hostile[0] ^= 1;
    hostile[HEAD_BYTES + Header::BYTES - 6] ^= 1;
    let front = Record::Manifest(manifest()).encode(0).to_vec();
    assert!(!claimed(&[front, hostile, unmarked(frame(2))].concat()).contains(7));
}

/// Starts a relay's disk, has it do these, and returns what it had found at the start.
fn run_disk(folder: &TempDir, requests: Vec<DiskRequest>) -> Vec<(Manifest, FrameSet)> {
    let (tell, events) = std::sync::mpsc::channel();
    let store = Store::open(&config(folder)).unwrap();
    let mut disk = Disk::start(Some(store), move |event| drop(tell.send(event))).unwrap();
    requests.into_iter().chain([DiskRequest::Sync]).for_each(|request| disk.ask(request));
    drop(disk);
    let loaded = |event| if let DiskEvent::Loaded(takes) = event { Some(takes) } else { None };
    events.iter().find_map(loaded).unwrap()
}

#[test]
fn a_small_log_that_loses_its_first_sector_keeps_its_other_frames_and_its_end() {
    let folder = TempDir::new().unwrap();
    let mut ended = Manifest { saved: (0..4).into(), ..*manifest() };
    ended.close(4);
    let frames = [frame_with(0, vec![1; 4096]), hostile_frame(&[0, 7])];
    let frames = frames.into_iter().chain((1..4).map(frame));
    let mut requests = vec![DiskRequest::WriteManifest(manifest())];
    requests.extend(frames.map(|whole| DiskRequest::Write(key(), whole)));
    requests.extend([DiskRequest::Sync, DiskRequest::WriteManifest(ended.clone().into())]);
    run_disk(&folder, requests);
    let mut bytes = fs::read(first_segment(&folder)).unwrap();
    bytes[..4096].fill(0);
    let hostile = bytes.windows(4).position(|it| it == b"Pan1").unwrap();
    for (lost, held) in [(hostile, vec![1, 2, 3, 50]), (hostile + 100, vec![1, 2, 3])] {
        bytes[..lost].fill(0);
        fs::write(first_segment(&folder), &bytes).unwrap();
        assert_eq!(run_disk(&folder, Vec::new()), [(ended.clone(), held.into_iter().collect())]);
    }
}

#[test]
fn a_log_that_was_not_begun_under_the_directorys_secret_is_not_cut_by_it() {
    let folder = TempDir::new().unwrap();
    let (mut bytes, _) = written(&folder);
    bytes[0] ^= 1;
    fs::write(first_segment(&folder), &bytes).unwrap();
    assert_eq!(run_disk(&folder, Vec::new())[0].1, (0..FRAMES).into());
    assert_eq!(fs::read(first_segment(&folder)).unwrap(), bytes);
}

#[test]
fn intact_frames_whose_only_manifest_is_damaged_do_not_pass_for_lost() {
    let folder = TempDir::new().unwrap();
    let (mut store, _) = reopen(&config(&folder));
    store.write_manifest(manifest());
    store.write(&key(), frame(0)).unwrap();
    store.sync().unwrap();
    drop(store);
    let file = File::options().write(true).open(first_segment(&folder)).unwrap();
    file.write_all_at(b"?", HEAD_BYTES as u64).unwrap();
    let (store, _) = reopen(&config(&folder));
    assert_eq!(store.unread().unproven, [(key(), (0..1).into())].into());
}

#[test]
fn a_camera_that_foresees_two_damages_to_a_log_without_marks_cannot_forge_a_frame() {
    let (most, unit_at) = (MAX_UNIT_BYTES as usize, HEAD_BYTES + Header::BYTES);
    // A false record begins in the first true frame, and ends in the second, before a false frame.
    let mut second = unmarked(frame_with(2, [vec![1; most / 2], unmarked(frame(7))].concat()));
    // One bit of its unit's header is damaged, which the false record allows for.
    second[HEAD_BYTES] ^= 1;
    let spanned = &second[..unit_at + most / 2];
    let filling = vec![1; most - spanned.len()];
    let spanning = unmarked(frame_with(6, [&filling, spanned].concat()));
    let mut first = unmarked(frame_with(1, spanning[..unit_at + filling.len()].into()));
    first[..unit_at].fill(0);
    let front = Record::Manifest(manifest()).encode(0).to_vec();
    let [held, _] = recovered(&[front, first, second].concat());
    assert!(!held.contains(7), "a frame from a payload is claimed");
}
