//! Every read compares all the copies of a frame that are within reach.

use std::sync::Arc;

use panorelay_proto::recording::{FrameSet, RecordedFrame};
use panorelay_proto::unit::{Frame, Unit};
use panorelay_reader::{Account, Finding, Task};
use panorelay_recorder::DiskRequest;

use crate::site::Site;

/// Gives a relay other bytes for a frame, under the same headers and so the same checksums.
fn alter(site: &mut Site, relay: usize, frame: Frame) {
    let disk = &mut site.relays[relay].disk;
    let other = |unit: &Arc<Unit>| Arc::new(Unit { header: unit.header, bytes: "other".into() });
    let units = disk.frame(&site.key, frame).unwrap().units.iter().map(other).collect();
    disk.serve(DiskRequest::Write(site.key.clone(), RecordedFrame { frame, units }));
    disk.serve(DiskRequest::Sync);
}

fn fetch(site: &mut Site) -> Account {
    let Some(Finding::Read(account)) = site.operate(Task::Fetch, "").unwrap().pop() else {
        panic!("no account")
    };
    account
}

fn recorded(mut site: Site) -> Site {
    site.run(3.0);
    site.finish();
    site.run(3.0);
    site
}

#[test]
fn a_fetch_compares_every_holders_copy_and_is_sent_only_one() {
    let mut site = recorded(Site::new(3));
    let sent = |site: &Site| -> u64 {
        site.relays.iter().map(|it| it.recorder.as_ref().unwrap().status().sent_bytes).sum()
    };
    let before = sent(&site);
    assert!(fetch(&mut site).is_whole());
    let bytes: usize = site.relays[0].disk.synced(&site.key).map(RecordedFrame::bytes).sum();
    assert_eq!(sent(&site) - before, bytes as u64);

    // Holders take turns, and none is asked for the whole of the frame that is altered on it.
    for (relay, frame) in [(0, 30), (1, 33), (2, 34)] {
        alter(&mut site, relay, frame);
    }
    assert_eq!(fetch(&mut site).differing, FrameSet::from_iter([30, 33, 34]));
}

#[test]
fn a_holder_that_has_sent_a_digest_is_asked_for_the_frame_if_the_others_fail() {
    let mut site = recorded(Site::new(3));
    for frame in 0..site.frames {
        site.relays[0].disk.damage(&site.key, frame);
        site.relays[2].disk.damage(&site.key, frame);
    }
    assert_eq!(fetch(&mut site).present, (0..site.frames).into());
}

#[test]
fn a_fetch_compares_the_archives_copy_with_those_of_holders() {
    let mut site = Site::with_archive(3);
    site.run(8.0);
    site.filming = false;
    site.run(15.0);
    let frame = site.frames - 1;
    assert!(site.archive.frames(&site.key).contains(frame));
    (0..3).for_each(|relay| alter(&mut site, relay, frame));
    assert_eq!(fetch(&mut site).differing, (frame..frame + 1).into());
}

#[test]
fn a_home_keeps_a_frame_that_the_archive_has_otherwise_and_reads_fail_even_once_it_is_gone() {
    let mut site = Site::with_archive(3);
    site.run(3.0);
    alter(&mut site, 0, 20);
    site.finish();
    site.run(30.0);
    assert!(site.on_disk(0).contains(20) && site.on_disk(1).is_empty());
    assert!(site.relays[0].recorder.as_ref().unwrap().status().archive_trouble.is_some());
    site.wipe(0);
    assert_eq!(fetch(&mut site).differing, (20..21).into());

    let last = site.read_archive_alone().pop();
    assert!(matches!(last, Some(Finding::Read(account)) if account.differing.contains(20)));
}

#[test]
fn a_frame_that_the_archive_has_otherwise_is_seldom_offered_and_holds_up_no_repair() {
    let mut site = Site::with_archive(3);
    site.run(3.0);
    alter(&mut site, 0, 20);
    site.run(2.0);
    (1..3).for_each(|relay| site.wipe(relay));
    site.archive.damage(&site.key, 60);
    (1..3).for_each(|relay| site.start(relay));
    site.run(30.0);
    assert!(site.archive.frames(&site.key).contains(60));

    site.finish();
    site.run(20.0);
    let uploaded = site.uploaded_frames;
    site.run(100.0);
    assert_eq!(site.uploaded_frames, uploaded);
    site.archive.damage(&site.key, 20);
    site.run(600.0);
    assert!(site.on_disk(0).is_empty());
    assert_eq!(site.relays[0].recorder.as_ref().unwrap().status().archive_trouble, None);
}
