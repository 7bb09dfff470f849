//! Disks whose reads fail, whose syncs hang, or that have lost much.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, RecordedFrame};
use panorelay_proto::unit::{Frame, Header, Unit};
use panorelay_reader::{Finding, Task};
use panorelay_recorder::{DiskEvent, DiskRequest, Unread};

use crate::checks::assert_missed_aloud;
use crate::repair::recorded;
use crate::site::{Site, unit};

#[test]
fn frames_that_cannot_be_read_for_a_while_are_out_of_reach_and_then_come_back() {
    let (mut site, all) = recorded(2);
    site.relays.iter_mut().for_each(|relay| relay.disk.failing = true);
    site.verify();
    let account = site.verify();
    assert_eq!((account.lost, account.unreachable), (FrameSet::default(), all.clone()));
    assert!(!site.relays[0].recorder.as_ref().unwrap().is_drained());

    site.relays.iter_mut().for_each(|relay| relay.disk.failing = false);
    site.run(8.0);
    let account = site.verify();
    assert_eq!((account.present, account.single), (all, FrameSet::default()));
    assert_eq!(site.status(0).damaged_frames, 0);
}

#[test]
fn the_read_that_first_meets_a_failing_disk_calls_no_frame_lost() {
    let (mut site, all) = recorded(2);
    site.relays.iter_mut().for_each(|relay| relay.disk.failing = true);
    let account = site.verify();
    assert_eq!((account.lost, account.unreachable), (FrameSet::default(), all));
}

#[test]
fn a_read_goes_past_a_disk_that_hangs_although_there_is_an_archive_to_wait_for() {
    let mut site = Site::with_archive(3);
    site.run(5.0);
    site.relays[1].disk_stuck = true;
    let (saved, account) = (site.saved(), site.verify());
    assert!(account.is_whole() && saved.without(&account.present).is_empty());
}

#[test]
fn relays_that_could_not_read_their_disks_at_the_start_say_so_until_they_have() {
    let (mut site, all) = recorded(2);
    (0..2).for_each(|relay| {
        site.start_unread(relay, Unread { hides_takes: true, ..Unread::default() })
    });
    for wait_s in [0.0, 5.0] {
        site.run(wait_s);
        let account = site.verify();
        assert_eq!((account.lost, &account.unreachable), (FrameSet::default(), &all));
    }

    for relay in 0..2 {
        site.tell(relay, DiskEvent::Reloaded(site.takes_on(relay), Unread::default()));
    }
    assert_eq!(site.verify().present, all);
}

/// Puts a false frame on the first relay's disk.
fn forge(site: &mut Site, frame: Frame) {
    let units = site.relays[0].disk.frame(&site.key, frame).unwrap().units.iter();
    let forge = |unit: &Arc<Unit>| Unit::hollow(Header { checksum: 1234, ..unit.header });
    let forged = RecordedFrame { frame, units: units.map(forge).map(Arc::new).collect() };
    site.relays[0].disk.serve(DiskRequest::Write(site.key.clone(), forged));
    site.relays[0].disk.serve(DiskRequest::Sync);
}

#[test]
fn a_fetch_compares_every_copy_of_a_take_whose_log_may_have_a_frame_from_a_payload() {
    let (mut site, _) = recorded(2);
    [40, 41].into_iter().for_each(|frame| forge(&mut site, frame));
    let unread = Unread { doubtful: [site.key.clone()].into(), ..Unread::default() };
    site.tell(0, DiskEvent::Reloaded(Vec::new(), unread));
    let findings = site.operate(Task::Fetch, "").unwrap();
    let Some(Finding::Read(account)) = findings.last() else { panic!("nothing was read") };
    assert_eq!(account.differing, (40..42).into());
}

#[test]
fn a_frame_that_may_be_from_a_payload_is_out_of_reach_and_not_lost() {
    let (mut site, all) = recorded(2);
    let last = FrameSet::from(all.end() - 1..all.end());
    for relay in 0..2 {
        site.relays[relay].disk.damage(&site.key, all.end() - 1);
        site.start(relay);
    }
    let unread = Unread { unproven: [(site.key.clone(), last.clone())].into(), ..<_>::default() };
    site.tell(0, DiskEvent::Reloaded(Vec::new(), unread));
    site.run(3.0);
    let account = site.verify();
    assert_eq!((account.unreachable, account.lost), (last, FrameSet::default()));
}

#[test]
fn the_third_replica_goes_past_a_disk_that_hangs() {
    for hung in [2, 3] {
        let mut site = Site::new(4);
        site.relays[hung].disk_stuck = true;
        site.run(2.0);
        site.finish();
        site.run(5.0);
        assert_eq!(site.on_disk(5 - hung), site.saved(), "with relay {hung} hung");
        // Only a disk that has been given something to write can be seen to hang.
        site.wipe(5 - hung);
        site.run(10.0);
        assert!(site.status(hung).refusal.is_some());
    }
}

#[test]
fn frames_that_wait_for_a_sync_still_lack_their_copy_and_hold_up_a_drain() {
    let (mut site, all) = recorded(3);
    site.relays[2].disk_stuck = true;
    site.wipe(1);
    site.run(3.5);
    assert_eq!(site.status(0).lacking_copy, [(site.key.clone(), all.len())]);
    assert!(!site.relays[0].recorder.as_ref().unwrap().is_drained());

    site.relays[2].disk_stuck = false;
    site.run(5.0);
    assert_eq!((site.on_disk(2), site.status(0).lacking_copy), (all, Vec::new()));
}

#[test]
fn a_relay_with_more_holes_than_a_message_can_name_still_lists_what_it_can() {
    let (mut site, _) = recorded(2);
    let mut takes = site.takes_on(0);
    takes[0].1 = (0..FrameSet::MAX_RUNS as u32 + 50).map(|run| 1000 + 2 * run).collect();
    site.tell(0, DiskEvent::Reloaded(takes, Unread::default()));
    site.check_lengths();
    site.run(3.0);
    let listing = site.listing();
    let held = &listing.takes[&site.key].held[&RelayId(0)];
    let sent: FrameSet = serde_json::from_value(serde_json::to_value(held).unwrap()).unwrap();
    assert_eq!(site.saved().without(&sent), FrameSet::default());
}

#[test]
fn a_relay_that_cannot_believe_its_latest_manifest_does_not_vouch_for_the_end() {
    let mut site = Site::new(2);
    site.run(3.0);
    site.kill_camera();
    site.wipe(1);
    let last = site.saved().end() - 1;
    site.relays[0].disk.damage(&site.key, last);
    site.start(0);
    let unread = Unread { doubtful: [site.key.clone()].into(), ..Unread::default() };
    site.tell(0, DiskEvent::Reloaded(Vec::new(), unread));
    site.run(125.0);
    assert_missed_aloud(&mut site);
}

#[test]
fn a_long_take_soon_comes_back_from_a_disk_that_has_healed() {
    let mut site = Site::with_two_copies(2);
    site.run(100.0);
    site.finish();
    site.kill_camera();
    site.kill(1);
    site.relays[0].disk.failing = true;
    assert_eq!(site.verify().unreachable, site.saved());
    site.run(5.0);
    site.relays[0].disk.failing = false;
    site.run(10.0);
    assert_eq!(site.verify().present, site.saved());
}

/// Both relays can read some frames of a take and do not claim them, as after damage to their logs.
fn with_unconfirmed(unsure: &FrameSet) -> (Site, FrameSet) {
    let (mut site, all) = recorded(2);
    let key = site.key.clone();
    let frames: BTreeMap<_, _> = [(key.clone(), unsure.clone())].into();
    let unread = Unread {
        doubtful: [key.clone()].into(),
        unproven: frames.clone(),
        unconfirmed: frames,
        ..Unread::default()
    };
    for relay in 0..2 {
        let disk = &mut site.relays[relay].disk;
        let whole = Vec::from_iter(unsure.iter().map(|it| disk.frame(&key, it).unwrap().clone()));
        unsure.iter().for_each(|frame| disk.damage(&key, frame));
        site.start(relay);
        let disk = &mut site.relays[relay].disk;
        whole.into_iter().for_each(|it| _ = disk.serve(DiskRequest::Write(key.clone(), it)));
        disk.serve(DiskRequest::Sync);
        site.tell(relay, DiskEvent::Reloaded(Vec::new(), unread.clone()));
    }
    site.run(3.0);
    (site, all)
}

#[test]
fn frames_that_their_relay_is_not_sure_of_count_only_if_another_copy_is_the_same() {
    let unsure = FrameSet::from(40..60);
    let (mut site, all) = with_unconfirmed(&unsure);
    let account = site.verify();
    assert!(account.is_whole() && account.present == all, "{account:?}");
    site.kill(1);
    let account = site.verify();
    assert!(!account.is_whole());
    assert_eq!((account.present, account.unconfirmed), (all, unsure));
}

/// The frames that a task hands on, and those of them that the camera never made.
fn read(site: &mut Site, task: Task) -> [FrameSet; 2] {
    let [mut read, mut forged] = <[FrameSet; 2]>::default();
    for finding in site.operate(task, "").unwrap() {
        if let Finding::Frame { frame: RecordedFrame { frame, units }, .. } = finding {
            read.insert(frame);
            if units.iter().any(|it| *it != unit(it.header.track, frame)) {
                forged.insert(frame);
            }
        }
    }
    [read, forged]
}

#[test]
fn a_frame_that_may_be_from_a_payload_is_fetched_only_by_whoever_asks_for_such_frames() {
    let (unsure, forged) = (FrameSet::from(40..60), FrameSet::from(50..52));
    let (mut site, all) = with_unconfirmed(&unsure);
    forged.iter().for_each(|frame| forge(&mut site, frame));
    assert_eq!(read(&mut site, Task::Fetch), [all.without(&forged), FrameSet::default()]);
    site.kill(1);
    assert_eq!(read(&mut site, Task::Fetch), [all.without(&unsure), FrameSet::default()]);
    assert_eq!(read(&mut site, Task::FetchUnconfirmed), [all, forged]);
}
