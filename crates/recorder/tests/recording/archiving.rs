//! Finished stretches move to the archive, and leave the relays' disks.

use panorelay_proto::recording::FrameSet;
use panorelay_recorder::{AdminError, MemoryDisk, Task};

use crate::studio::{FPS, Studio};

fn archived(studio: &Studio) -> FrameSet {
    studio.archive.frames(&studio.key)
}

#[test]
fn disks_stay_flat_and_one_holder_uploads() {
    let mut studio = Studio::with_archive(3);
    for _ in 0..6 {
        studio.run(20.0);
        assert!((0..3).all(|relay| (1..12 * FPS).contains(&studio.on_disk(relay).len())));
        assert!(studio.verify().is_whole());
    }
    studio.finish();
    studio.run(3.0);
    assert!((0..3).all(|relay| studio.on_disk(relay).is_empty()));
    assert_eq!(studio.uploaded_frames, studio.frames as usize);
    assert_eq!(studio.verify().present, (0..studio.frames).into());
}

#[test]
fn another_holder_takes_over_from_an_uploader_that_dies() {
    let mut studio = Studio::with_archive(3);
    studio.run(10.0);
    studio.archive_down = true;
    studio.finish();
    studio.wipe(1);
    studio.archive_down = false;
    studio.run(10.0);
    assert_eq!(archived(&studio), (0..studio.frames).into());
}

#[test]
fn while_it_is_down_relays_keep_all_say_so_and_catch_up_afterwards() {
    let mut studio = Studio::with_archive(3);
    studio.archive_down = true;
    studio.run(40.0);
    let status = studio.relays[1].recorder.as_ref().unwrap().status();
    assert!(status.archive_trouble.is_some() && status.archive_backlog_bytes > 3_000_000);
    assert!((0..3).all(|relay| studio.on_disk(relay).len() > 39 * FPS));
    assert!(studio.verify().is_whole());

    studio.archive_down = false;
    studio.run(5.0);
    assert!((0..3).all(|relay| studio.on_disk(relay).len() < 12 * FPS));
    studio.archive_down = true;
    let account = studio.verify();
    assert!(account.lost.is_empty() && account.unreachable.len() > 30 * FPS);
}

#[test]
fn a_damaged_frame_is_not_archived_and_what_needs_it_is_not_dropped() {
    let mut studio = Studio::with_archive(2);
    studio.archive_down = true;
    studio.run(20.0);
    studio.finish();
    studio.kill_camera();
    for relay in &mut studio.relays {
        relay.disk.damage(&studio.key, 200);
    }
    studio.archive_down = false;
    studio.run(30.0);
    assert_eq!(archived(&studio), FrameSet::from(0..studio.frames).without(&(200..201).into()));
    assert_eq!(studio.on_disk(0), (201..329).into());
}

#[test]
fn a_deletion_reaches_it_late_if_need_be_and_an_old_disk_brings_nothing_back() {
    let mut studio = Studio::with_archive(3);
    studio.run(10.0);
    studio.archive_down = true;
    studio.finish();
    let old: MemoryDisk = studio.relays[2].disk.clone();
    let refused = studio.operate(Task::Delete, "").unwrap_err();
    assert_eq!(refused, AdminError::ArchiveNotErased(studio.key.clone()));
    assert!(!archived(&studio).is_empty());
    studio.archive_down = false;
    studio.run(2.0);
    assert!(archived(&studio).is_empty());

    (0..3).for_each(|relay| studio.wipe(relay));
    studio.relays[2].disk = old;
    (0..3).for_each(|relay| studio.start(relay));
    assert!(!studio.on_disk(2).is_empty());
    studio.run(20.0);
    assert!(archived(&studio).is_empty() && (0..3).all(|relay| studio.on_disk(relay).is_empty()));
}
