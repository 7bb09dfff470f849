//! A relay drops a frame only if its own archive has it, and would outlive any one relay.

use std::time::Duration;

use panorelay_proto::machine::Event;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{CameraId, FrameSet, Key, Listed, Manifest, RecorderMessage};
use panorelay_proto::wire::Message;
use panorelay_reader::{Account, AdminError, Finding, Request, Task};
use panorelay_recorder::{
    ArchiveMode, ArchiveRequest, DiskRequest, MemoryArchive, MemoryDisk, Survey, Upload,
};

use crate::checks::assert_missed_aloud;
use crate::site::{FPS, Site, take};

/// A folder at which these relays have signed in, and whose server is said to be apart from them.
pub fn folder(apart_from: &[u32], on_disk_of: &[u32]) -> Survey {
    let relays = |ids: &[u32]| ids.iter().copied().map(RelayId).collect();
    Survey {
        apart_from: relays(apart_from),
        on_disk_of: relays(on_disk_of),
        is_said_apart: true,
        ..Survey::default()
    }
}

/// Records a take, gives the archive time, and returns the frames.
pub fn record(site: &mut Site) -> FrameSet {
    site.run(10.0);
    site.finish();
    site.run(30.0);
    (0..site.frames).into()
}

fn listed(site: &mut Site) -> Account {
    let findings = site.operate(Task::List, "").unwrap();
    let [Finding::Listed(listing)] = &findings[..] else { panic!("{findings:?}") };
    listing.expected(&listing.takes[&site.key])
}

#[test]
fn relays_whose_folders_are_not_shared_keep_their_replicas_and_say_so() {
    let mut site = Site::with_archive(3);
    for relay in 0..3 {
        site.relays[relay].own_archive = Some(MemoryArchive::default());
        site.survey(relay, folder(&[relay as u32], &[]));
    }
    let frames = record(&mut site);
    for relay in 0..3 {
        assert_eq!(site.on_disk(relay), frames);
        assert!(site.status(relay).archive_trouble.unwrap().contains("has not signed in"));
    }
    site.wipe(1);
    assert_eq!(site.verify().present, frames);
}

#[test]
fn a_relay_does_not_drop_on_the_word_of_one_with_a_copy_of_its_archive() {
    let mut site = Site::with_archive(3);
    site.relays[1].own_archive = Some(MemoryArchive::default());
    let frames = record(&mut site);
    assert_eq!(site.relays[1].own_archive.as_ref().unwrap().frames(&site.key), frames);
    assert!((0..3).all(|relay| site.on_disk(relay).is_empty()));
    site.wipe(1);
    let account = site.verify();
    assert!(account.is_whole() && account.present == frames);
}

#[test]
fn a_relay_that_hears_late_of_a_deletion_erases_its_own_archive_too() {
    let mut site = Site::with_archive(3);
    site.relays[1].own_archive = Some(MemoryArchive::default());
    record(&mut site);
    site.kill(1);
    site.operate(Task::Delete, "").unwrap();
    site.start(1);
    site.run(30.0);
    assert!(site.relays[1].own_archive.as_ref().unwrap().frames(&site.key).is_empty());
}

#[test]
fn a_folder_on_one_relays_disk_is_no_replica_for_any() {
    let mut site = Site::with_archive(3);
    (0..3).for_each(|relay| site.survey(relay, folder(&[1, 2], &[0])));
    let frames = record(&mut site);
    assert_eq!(site.archive.frames(&site.key), frames);
    assert!((0..3).all(|relay| site.on_disk(relay) == frames));
    assert!(site.status(2).archive_doubt.unwrap().contains("own disk of relay 0"));

    site.kill(1);
    site.kill(2);
    assert_eq!(listed(&mut site).single, frames);
    assert_eq!(site.verify().single, frames);
}

/// Whether any relay drops frames for a share that each takes to be on another machine.
fn drops_for_share(server: [u8; 4], is_said_apart: bool) -> bool {
    let mut site = Site::with_archive(3);
    let survey = Survey { server: Some(server.into()), is_said_apart, ..folder(&[0, 1, 2], &[]) };
    (0..3).for_each(|relay| site.survey(relay, survey.clone()));
    let frames = record(&mut site);
    let drops = (0..3).any(|relay| site.on_disk(relay) != frames);
    assert_eq!(site.status(0).archive_doubt.is_none(), drops);
    drops
}

#[test]
fn a_share_that_is_served_from_a_members_address_is_no_replica() {
    assert!(!drops_for_share([10, 0, 0, 1], true));
    assert!(drops_for_share([10, 0, 0, 2], true));
}

#[test]
fn relays_in_containers_do_not_rely_on_their_host_under_another_address() {
    assert!(!drops_for_share([172, 17, 0, 1], false), "relays rely on their own host");
    assert!(!drops_for_share([192, 0, 2, 9], false), "a host may have any address");
}

#[test]
fn relays_that_were_started_without_their_archive_do_not_say_that_a_take_is_erased() {
    let mut site = Site::with_archive(3);
    record(&mut site);
    let restart = |site: &mut Site, mode| {
        site.archive_mode = mode;
        (0..3).for_each(|relay| site.start(relay));
        site.run(10.0);
    };
    restart(&mut site, ArchiveMode::Off);
    let refused = site.operate(Task::Delete, "").unwrap_err();
    assert_eq!(refused, AdminError::ArchiveNotErased(site.key.clone()));
    restart(&mut site, ArchiveMode::Durable);
    assert!(site.archive.frames(&site.key).is_empty());
    site.operate(Task::Delete, "").unwrap();
}

#[test]
fn a_folder_is_relied_on_once_every_member_has_signed_in() {
    let mut site = Site::with_archive(3);
    (0..3).for_each(|relay| site.survey(relay, folder(&[0, 1], &[])));
    let frames = record(&mut site);
    assert!((0..2).all(|relay| site.on_disk(relay) == frames));
    (0..3).for_each(|relay| site.survey(relay, folder(&[0, 1, 2], &[])));
    site.run(20.0);
    assert!((0..3).all(|relay| site.on_disk(relay).is_empty()));
    assert_eq!(site.status(0).archive_trouble, None);
    assert!(site.verify().is_whole());
}

#[test]
fn a_take_that_went_to_another_archive_is_neither_whole_nor_said_to_be_erased() {
    let mut site = Site::with_archive(3);
    let frames = record(&mut site);
    assert!(listed(&mut site).is_whole());
    site.archive = MemoryArchive::default();
    assert_eq!(listed(&mut site).unreachable, frames);
    let refused = site.operate(Task::Delete, "").unwrap_err();
    assert_eq!(refused, AdminError::ArchivedElsewhere(site.key.clone()));
}

#[test]
fn an_upload_that_overtakes_a_listing_is_not_taken_for_a_loss() {
    let mut site = Site::with_archive(3);
    site.run(3.0);
    while site.archive.frames(&site.key).len() < 40 * FPS {
        assert!(listed(&mut site).unreachable.is_empty());
    }
}

pub fn is_whole_in_archive_alone(site: &Site) -> bool {
    matches!(site.read_archive_alone().last(), Some(Finding::Read(account)) if account.is_whole())
}

/// Relays have archived a take's end for its camera, which has just come back and saved more.
fn reopened(is_archive_down: bool) -> Site {
    let mut site = Site::with_archive(3);
    site.run(9.0);
    site.without_camera(|site| site.run(140.0));
    let ended = site.archive.frames(&site.key).end();
    assert!(site.archive.manifest(&site.key).unwrap().is_closed() && site.verify().is_whole());
    site.archive_down = is_archive_down;
    while site.saved().end() <= ended {
        site.run(0.1);
    }
    site.run(0.7);
    assert!(site.archive.frames(&site.key).end() < site.saved().end());
    site
}

#[test]
fn the_archive_alone_does_not_pass_a_reopened_take_for_whole() {
    let mut site = reopened(false);
    assert!(!is_whole_in_archive_alone(&site));
    assert!(!site.archive.manifest(&site.key).unwrap().is_closed());
    site.finish();
    site.run(15.0);
    assert!(is_whole_in_archive_alone(&site));
}

#[test]
fn an_archive_that_was_down_when_a_take_was_reopened_does_not_vouch_for_its_old_end() {
    assert!(!is_whole_in_archive_alone(&reopened(true)), "the archive passes the take for whole");
}

/// Leaves in the archive what an earlier release would have.
fn unmark_end(site: &mut Site) {
    let mut manifest = site.archive.manifest(&site.key).unwrap();
    (manifest.presumed_end, manifest.camera) = (None, None);
    let frames = 0..manifest.settled;
    let mut disk = MemoryDisk::new(Default::default());
    for frame in frames.clone() {
        let whole = site.archive.frame(&site.key, frame).unwrap().clone();
        disk.serve(DiskRequest::Write(manifest.key(), whole));
    }
    disk.serve(DiskRequest::Sync);
    (site.archive, site.key) = (MemoryArchive::default(), manifest.key());
    let upload =
        Upload { key: site.key.clone(), manifest: Some(manifest.into()), frames, continues: false };
    site.archive.serve(ArchiveRequest::Upload(upload), &disk);
}

#[test]
fn an_end_that_an_earlier_release_presumed_does_not_pass_for_the_cameras() {
    let mut site = reopened(true);
    unmark_end(&mut site);
    assert!(!is_whole_in_archive_alone(&site), "an unmarked end is believed");
}

/// Its manifest and frames are those of a camera that ended its take there.
fn ended_for_an_idle_camera_by_an_earlier_release() -> Site {
    let mut site = Site::with_archive(3);
    site.run(9.0);
    site.filming = false;
    site.run(1.0);
    site.without_camera(|site| site.run(140.0));
    (site.archive_down, site.filming) = (true, true);
    site.run(10.0);
    assert!(site.archive.frames(&site.key).end() < site.saved().end());
    unmark_end(&mut site);
    site
}

#[test]
#[should_panic(expected = "an unmarked end is believed")]
fn known_issue_an_end_that_an_earlier_release_presumed_for_an_idle_camera_passes_for_its_own() {
    let site = ended_for_an_idle_camera_by_an_earlier_release();
    assert!(!is_whole_in_archive_alone(&site), "an unmarked end is believed");
}

#[test]
fn an_end_that_an_earlier_release_may_have_presumed_for_an_idle_camera_is_marked_as_unsure() {
    let site = ended_for_an_idle_camera_by_an_earlier_release();
    let Some(Finding::Read(account)) = site.read_archive_alone().pop() else { panic!() };
    assert!(account.manifest.is_end_unattributed(), "an unmarked end is believed");
}

#[test]
fn an_end_that_a_camera_gave_after_frames_that_it_gave_up_is_believed() {
    let mut site = Site::with_archive(3);
    site.run(3.0);
    site.uplink = false;
    site.run(1.0);
    site.end_take();
    site.uploader().limit_memory(0);
    site.run(90.0);
    assert!(site.archive.manifest(&site.key).unwrap().ends_unsaved());
    assert!(is_whole_in_archive_alone(&site));
}

#[test]
fn new_relays_do_not_vouch_for_the_old_end_of_a_reopened_take_either() {
    for is_third_kept in [false, true] {
        let mut site = Site::with_archive(3);
        site.run(9.0);
        site.without_camera(|site| site.run(140.0));
        site.kill(2);
        site.archive_down = true;
        site.run(10.0);
        assert!(site.archive.frames(&site.key).end() < site.saved().end());
        site.kill_camera();
        (0..3 - usize::from(is_third_kept)).for_each(|relay| site.wipe(relay));
        site.archive_down = false;
        (0..3).for_each(|relay| site.start(relay));
        site.run(20.0);
        assert_missed_aloud(&mut site);
    }
}

#[test]
fn a_listing_of_an_archive_that_no_other_relay_uses_may_hide_takes() {
    let mut site = Site::with_archive(3);
    let may_hide_takes = |site: &mut Site| {
        let findings = site.operate(Task::List, "").unwrap();
        matches!(&findings[0], Finding::Listed(listing) if listing.may_hide_takes())
    };
    site.run(5.0);
    assert!(!may_hide_takes(&mut site));
    site.survey(0, folder(&[0], &[]));
    assert!(may_hide_takes(&mut site));
}

#[test]
fn a_frame_saved_past_the_end_reopens_a_take_while_an_older_one_is_unsaved() {
    let mut manifest = Manifest::new("hall".parse().unwrap(), take());
    manifest.close(10);
    manifest.add_saved(20, None);
    assert!(!manifest.is_closed());
    manifest.close(10);
    assert!(manifest.is_closed() && manifest.ended == Some(21));
}

#[test]
fn a_relay_that_is_to_stop_uploads_what_it_has_without_waiting() {
    let mut site = Site::with_archive(3);
    site.run(6.0);
    site.filming = false;
    site.run(0.5);
    let is_flushed = |site: &mut Site| site.relays[2].recorder.as_mut().unwrap().flush_archive();
    assert!(!is_flushed(&mut site));
    site.run(0.5);
    assert!(is_flushed(&mut site));
    assert_eq!(site.archive.frames(&site.key), site.saved());
}

#[test]
fn a_deletion_waits_for_an_archive_that_relays_do_not_rely_on() {
    for is_down in [false, true] {
        let mut site = Site::with_archive(3);
        (0..3).for_each(|relay| site.survey(relay, folder(&[1, 2], &[0])));
        record(&mut site);
        site.archive_down = is_down;
        let error = site.operate(Task::Delete, "").err();
        assert_eq!(error, is_down.then(|| AdminError::ArchiveNotErased(site.key.clone())));
        assert_eq!(site.archive.frames(&site.key).is_empty(), !is_down);
        site.archive_down = false;
        site.operate(Task::Delete, "").unwrap();
        assert!(site.archive.frames(&site.key).is_empty());
    }
}

#[test]
fn a_deletion_fails_aloud_if_the_bucket_can_undo_it() {
    let mut site = Site::with_archive(3);
    record(&mut site);
    site.archive.deletes_softly = true;
    let error = site.operate(Task::Delete, "").unwrap_err();
    assert_eq!(error, AdminError::Restorable(site.key.clone()));
    assert!(site.archive.frames(&site.key).is_empty() && site.listing().kept().count() == 0);
}

/// Makes a listing say that the archive has the take, but no intact manifest of it.
fn damage_manifests(mut message: Message) -> Event<'static> {
    if let Message::Recording(note) = &mut message {
        match &mut **note {
            RecorderMessage::Found { .. } => return Event::Opened,
            RecorderMessage::Listed(Listed { archive: Some(report), .. }) => {
                let camera = Some(CameraId::of(Some(Default::default()), ""));
                report.damaged.push(Key { call: "hall".parse().unwrap(), take: take().id, camera });
            }
            _ => {}
        }
    }
    Event::Message(message)
}

#[test]
fn a_take_that_is_known_only_by_damaged_manifests_can_be_deleted() {
    let mut site = Site::with_archive(3);
    record(&mut site);
    site.kill_camera();
    (0..3).for_each(|relay| site.wipe(relay));
    (0..3).for_each(|relay| site.start(relay));
    site.relays[0].tamper = Some(damage_manifests);
    let findings = site.operate(Task::Delete, "").unwrap();
    assert!(matches!(findings.last(), Some(Finding::Deleted { .. })), "{findings:?}");
    assert!(site.archive.frames(&site.key).is_empty());
}

#[test]
fn a_take_does_not_expire_while_the_archive_cannot_read_its_manifests() {
    let report_damage = |message: Message| match &message {
        Message::Recording(note) if matches!(**note, RecorderMessage::Found(_)) => {
            Event::Message(message)
        }
        _ => damage_manifests(message),
    };
    for is_damaged in [false, true] {
        let mut site = Site::with_archive(3);
        record(&mut site);
        site.kill_camera();
        site.run(200.0);
        site.relays.iter_mut().for_each(|it| it.tamper = is_damaged.then_some(report_damage));
        let findings =
            site.operate_with(Task::List, |it| Request { needs_date: true, ..it }).unwrap();
        let Finding::Listed(listing) = &findings[0] else { panic!("{findings:?}") };
        let mut visits = listing.visits(site.now.0 as u64 / 1000, &|_| Default::default());
        listing.expect_input(&mut visits);
        assert_eq!(visits[0].expiry(Duration::from_secs(1)).is_empty(), is_damaged);
        assert_eq!(visits[0].doubt.iter().any(|it| it.contains("recording delete")), is_damaged);
    }
}
