//! A spool in a real folder.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use panorelay_client::camera::{FrameInfo, SpoolEvent, SpoolRequest, TakeState};
use panorelay_proto::recording::{FrameSet, Key, LevelRun, Manifest, RecordedFrame};
use panorelay_proto::sample;
use panorelay_proto::unit::{Frame, Level, Track, Unit, UnitId};
use panorelay_proto::units::Time;
use tempfile::TempDir;

use super::folder::list;
use super::{CallSpool, Destination, Spool};

const FRAME_BYTES: usize = 1000;

fn state() -> TakeState {
    TakeState {
        manifest: Manifest::new("hall".parse().unwrap(), sample::take()),
        secret: Default::default(),
        ticket: None,
        cluster: vec![7],
        end: 0,
        unsaved: FrameSet::default(),
        unconfirmed: Vec::new(),
        unconfirmed_by_level: Default::default(),
        filming: Default::default(),
    }
}

fn key() -> Key {
    state().manifest.key()
}

fn frame(frame: Frame) -> (FrameInfo, RecordedFrame) {
    let (id, bytes) = (UnitId { track: Track::BASE, frame }, vec![frame as u8; FRAME_BYTES]);
    let unit = Unit::seal(key().take, id, None, Time(5), bytes.into());
    let run = LevelRun { start: 0, level: Some(Level::Middle) };
    let info = FrameInfo { frame, needs_from: frame / 4 * 4, run, bytes: FRAME_BYTES as u32 + 128 };
    (info, RecordedFrame { frame, units: [Arc::new(unit)].into() })
}

fn publisher(spool: &Spool, port: u16, token: &str) -> CallSpool {
    CallSpool::new(
        spool.clone(),
        &key().call,
        Destination::new(&vec![([127, 0, 0, 1], port).into()].into(), token),
    )
}

fn checkpoint(publisher: &mut CallSpool, needed: FrameSet) {
    publisher.serve(&key(), SpoolRequest::Checkpoint { state: state().into(), needed, sync: true });
}

fn writes(publisher: &mut CallSpool, number: Frame) -> bool {
    let (info, whole) = frame(number);
    publisher.serve(&key(), SpoolRequest::Write(info, whole)) == Some(SpoolEvent::Written(number))
}

/// A spool with four frames in each segment, and a publisher that has written twelve.
fn filled() -> (TempDir, Spool, CallSpool) {
    let folder = TempDir::new().unwrap();
    let spool = Spool::open(folder.path().into(), 64_000).unwrap();
    let mut first = publisher(&spool, 1, "token");
    checkpoint(&mut first, FrameSet::default());
    assert!((0..12).all(|number| writes(&mut first, number)), "{:?}", first.problems);
    (folder, spool, first)
}

fn take_folder(spool: &Spool) -> PathBuf {
    list(&spool.folder().join("hall")).unwrap().pop_first().unwrap()
}

#[test]
fn a_take_is_resumed_by_one_publisher_and_only_once_its_own_has_gone() {
    let (_folder, spool, first) = filled();
    let [mut second, mut third] = [2, 3].map(|port| publisher(&spool, port, ""));
    assert_eq!(second.adopt(), []);
    drop(first);
    let mut found = second.adopt().pop().unwrap();
    found.frames.sort_by_key(|info| info.frame);
    assert_eq!(found.frames, Vec::from_iter((0..12).map(|number| frame(number).0)));
    assert_eq!((third.adopt(), second.adopt()), (vec![], vec![]));
    assert_eq!(second.serve(&key(), SpoolRequest::Read(9)), Some(SpoolEvent::Read(frame(9).1)));

    second.serve(&key(), SpoolRequest::Remove);
    assert_eq!([&second.problems[..], &third.problems].concat(), [""; 0]);
    drop(second);
    assert_eq!(spool.calls(), []);
}

#[test]
fn a_full_spool_keeps_what_it_has_and_takes_more_once_that_is_saved() {
    let (_folder, _, mut publisher) = filled();
    let refused = (12..).find(|&number| !writes(&mut publisher, number)).unwrap();
    assert_eq!(refused, 60);
    assert!(publisher.problems[0].contains("is full"), "{:?}", publisher.problems);
    checkpoint(&mut publisher, (5..100).into());
    assert!(writes(&mut publisher, refused));
    assert_eq!(publisher.serve(&key(), SpoolRequest::Read(5)), Some(SpoolEvent::Read(frame(5).1)));
}

#[test]
fn a_torn_or_damaged_frame_is_never_read_and_costs_no_other() {
    let (_folder, spool, first) = filled();
    drop(first);
    let change = |name, change: fn(&mut Vec<u8>)| {
        let mut bytes = fs::read(take_folder(&spool).join(name)).unwrap();
        change(&mut bytes);
        fs::write(take_folder(&spool).join(name), bytes).unwrap();
    };
    change("0.frames", |bytes| bytes[40] ^= 1);
    change("2.frames", |bytes| bytes.truncate(bytes.len() - 1));
    let mut next = publisher(&spool, 1, "");
    let frames: FrameSet = next.adopt()[0].frames.iter().map(|info| info.frame).collect();
    assert_eq!(frames, (0..11).into());
    assert_eq!(next.serve(&key(), SpoolRequest::Read(0)), Some(SpoolEvent::Damaged(0)));
    assert_eq!(next.serve(&key(), SpoolRequest::Read(1)), Some(SpoolEvent::Read(frame(1).1)));
}

#[test]
fn a_take_whose_state_cannot_be_read_is_named_once_and_kept() {
    let (_folder, spool, first) = filled();
    drop(first);
    fs::write(take_folder(&spool).join("take.json"), r#"{"format": "of a later release"}"#)
        .unwrap();
    let mut next = publisher(&spool, 1, "");
    assert_eq!((next.adopt(), next.adopt()), (vec![], vec![]));
    assert!(matches!(&next.problems[..], [one] if one.contains("of a later release")));
    drop(next);
    assert!(take_folder(&spool).join("0.frames").exists());
}

#[test]
fn a_shared_spool_gives_a_take_only_to_a_publisher_with_its_relay_or_its_token() {
    let (_folder, mut spool, first) = filled();
    drop(first);
    assert_eq!(publisher(&spool, 2, "another").adopt()[0].state.cluster.len(), 0);
    spool.is_shared = true;
    assert_eq!(publisher(&spool, 1, "another").adopt()[0].state.cluster, [7]);
    assert_eq!(publisher(&spool, 2, "token").adopt().len(), 1);
    let mut stranger = publisher(&spool, 2, "another");
    assert_eq!(stranger.adopt(), []);
    assert!(stranger.notices[0].contains("give --spool"));
}

#[test]
fn a_damaged_head_costs_no_later_frame() {
    let (_folder, spool, first) = filled();
    drop(first);
    let path = take_folder(&spool).join("0.frames");
    let mut bytes = fs::read(&path).unwrap();
    bytes[..512].fill(0);
    fs::write(path, bytes).unwrap();
    let found = publisher(&spool, 1, "").adopt().remove(0).frames;
    assert_eq!(found.iter().map(|info| info.frame).collect::<FrameSet>(), (1..12).into());
}
