//! Finished stretches move to the archive, and leave the relays' disks.

use panorelay_proto::recording::FrameSet;
use panorelay_reader::{AdminError, ArchiveAnswer, Finding, Task};
use panorelay_recorder::{ArchiveMode, Survey};

use crate::doubt::folder;
use crate::old_disks::{backup, restore};
use crate::site::{FPS, Site};

fn archived(site: &Site) -> FrameSet {
    site.archive.frames(&site.key)
}

#[test]
fn disks_stay_flat_and_one_holder_uploads() {
    let mut site = Site::with_archive(3);
    for _ in 0..6 {
        site.run(20.0);
        assert!((0..3).all(|relay| (1..12 * FPS).contains(&site.on_disk(relay).len())));
        assert!(site.verify().is_whole());
    }
    site.finish();
    site.run(3.0);
    assert!((0..3).all(|relay| site.on_disk(relay).is_empty()));
    assert_eq!(site.uploaded_frames, site.frames as usize);
    assert_eq!(site.verify().present, (0..site.frames).into());
}

/// Records for two minutes. No disk may hold `most_s` of the take, nor any `emptied_s` after its end.
fn recorded_to_a_bucket(most_s: usize, emptied_s: f64) -> Site {
    let mut site = Site::with_archive(3);
    for _ in 0..120 {
        for relay in 0..3 {
            site.survey(relay, Survey { is_bucket: true, ..folder(&[0, 1, 2], &[]) });
        }
        site.run(1.0);
        assert!(
            (0..3).all(|relay| site.on_disk(relay).len() < most_s * FPS),
            "frames stay on disk"
        );
    }
    assert!(site.checks.len() <= 3 * 5, "{:?}", site.checks);
    site.finish();
    site.run(emptied_s);
    assert!((0..3).all(|relay| site.on_disk(relay).is_empty()), "frames stay on disk");
    site
}

#[test]
#[should_panic(expected = "frames stay on disk")]
fn known_issue_a_disk_holds_over_45_seconds_of_a_take_that_goes_to_a_bucket() {
    recorded_to_a_bucket(45, 12.0);
}

#[test]
fn a_bucket_is_written_without_looking_and_read_back_in_batches() {
    let mut site = recorded_to_a_bucket(50, 20.0);
    assert_eq!(site.uploaded_frames, site.frames as usize);
    assert!(site.continued_uploads >= 28, "{}", site.continued_uploads);
    assert_eq!(site.verify().present, (0..site.frames).into());
}

#[test]
fn another_holder_takes_over_from_an_uploader_that_dies() {
    let mut site = Site::with_archive(3);
    site.run(10.0);
    site.archive_down = true;
    site.finish();
    site.wipe(1);
    site.archive_down = false;
    site.run(10.0);
    assert_eq!(archived(&site), (0..site.frames).into());
}

#[test]
fn while_it_is_down_relays_keep_all_say_so_and_catch_up_afterwards() {
    let mut site = Site::with_archive(3);
    site.archive_down = true;
    site.run(40.0);
    let status = site.relays[1].recorder.as_ref().unwrap().status();
    assert!(status.archive_trouble.is_some() && status.archive_backlog_bytes > 3_000_000);
    assert!((0..3).all(|relay| site.on_disk(relay).len() > 39 * FPS));
    assert!(site.verify().is_whole());

    site.archive_down = false;
    site.run(5.0);
    assert!((0..3).all(|relay| site.on_disk(relay).len() < 12 * FPS));
    site.archive_down = true;
    let account = site.verify();
    assert!(account.lost.is_empty() && account.unreachable.len() > 30 * FPS);
}

#[test]
fn a_damaged_frame_is_not_archived_and_what_needs_it_is_not_dropped() {
    let mut site = Site::with_archive(2);
    site.archive_down = true;
    site.run(20.0);
    site.finish();
    site.kill_camera();
    for relay in &mut site.relays {
        relay.disk.damage(&site.key, 200);
    }
    site.archive_down = false;
    site.run(30.0);
    assert_eq!(archived(&site), FrameSet::from(0..site.frames).without(&(200..201).into()));
    assert_eq!(site.on_disk(0), (201..329).into());
}

#[test]
fn a_deletion_reaches_it_late_if_need_be_and_an_old_disk_brings_nothing_back() {
    let mut site = Site::with_archive(3);
    site.run(10.0);
    site.archive_down = true;
    site.finish();
    let old = backup(&site);
    let refused = site.operate(Task::Delete, "").unwrap_err();
    assert_eq!(refused, AdminError::ArchiveNotErased(site.key.clone()));
    assert!(!archived(&site).is_empty());
    site.archive_down = false;
    site.run(2.0);
    assert!(archived(&site).is_empty());

    (0..3).for_each(|relay| site.wipe(relay));
    (0..2).for_each(|relay| site.start(relay));
    restore(&mut site, &old, &[2]);
    assert!(!site.on_disk(2).is_empty());
    site.run(20.0);
    assert!(archived(&site).is_empty() && (0..3).all(|relay| site.on_disk(relay).is_empty()));
}

#[test]
fn each_holder_reads_each_stretch_back_once() {
    let mut site = Site::with_archive(3);
    site.run(40.0);
    site.finish();
    site.run(5.0);
    assert!((0..3).all(|relay| site.on_disk(relay).is_empty()));
    assert!(site.checks.iter().all(|&(first, _)| (first as usize).is_multiple_of(4 * FPS)));
    assert_eq!(site.checks.iter().map(|it| it.1).sum::<usize>(), 3 * site.frames as usize);
}

#[test]
fn a_frame_that_the_archive_loses_before_it_is_dropped_is_uploaded_again() {
    let mut site = Site::with_archive(3);
    site.run(5.0);
    assert!(archived(&site).contains(10));
    site.archive.damage(&site.key, 10);
    site.finish();
    site.run(20.0);
    assert!((0..3).all(|relay| site.on_disk(relay).is_empty()));
    assert_eq!(site.verify().present, (0..site.frames).into());
}

/// Only the archive knows of the take any more, and relay 0, which readers enter by, has none.
fn forgotten_beside_an_entry_without_an_archive() -> Site {
    let mut site = Site::with_archive(4);
    site.run(10.0);
    site.finish();
    site.kill_camera();
    site.run(10.0);
    (0..4).for_each(|relay| site.wipe(relay));
    (1..4).for_each(|relay| site.start(relay));
    site.archive_mode = ArchiveMode::Off;
    site.start(0);
    site.run(5.0);
    site
}

#[test]
fn a_take_that_only_the_archive_has_is_read_and_deleted_through_a_relay_without_one() {
    let mut site = forgotten_beside_an_entry_without_an_archive();
    let account = site.verify();
    assert!(account.is_whole() && account.present == (0..site.frames).into(), "{account:?}");
    site.operate(Task::Delete, "").unwrap();
    assert!(archived(&site).is_empty());
}

#[test]
fn a_reader_that_enters_by_a_relay_without_an_archive_is_told_that_the_others_is_down() {
    let mut site = forgotten_beside_an_entry_without_an_archive();
    site.archive_down = true;
    let findings = site.operate(Task::List, "").unwrap();
    assert!(matches!(&findings[0], Finding::Listed(listing) if listing.may_hide_takes()));
}

#[test]
fn a_reader_is_told_if_the_only_relays_with_an_archive_are_down() {
    let is_archive_down = |site: &mut Site| {
        let findings = site.operate(Task::List, "").unwrap();
        matches!(&findings[0], Finding::Listed(listing) if listing.archive == ArchiveAnswer::Silent)
    };
    let mut site = forgotten_beside_an_entry_without_an_archive();
    (1..3).for_each(|relay| site.start(relay));
    site.run(10.0);
    assert!(site.verify().is_whole() && !is_archive_down(&mut site));
    site.kill(3);
    site.run(5.0);
    assert!(is_archive_down(&mut site));
    (0..3).for_each(|relay| site.start(relay));
    site.run(10.0);
    assert!(is_archive_down(&mut site), "a restart does not make them forget it");

    site.wipe(3);
    site.start(3);
    site.run(10.0);
    site.kill(3);
    assert!(!is_archive_down(&mut site), "it has none any more");
}
