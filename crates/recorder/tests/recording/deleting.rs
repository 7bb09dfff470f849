//! A take is said to be deleted only once every archive within reach has erased it.

use panorelay_proto::access::Right;
use panorelay_proto::machine::Event;
use panorelay_proto::recording::{Key, Listed, Manifest, RecorderHello, RecorderMessage};
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::Message;
use panorelay_reader::{AdminError, Finding, Task};
use panorelay_recorder::{ArchiveMode, ArchiveRequest, MemoryArchive, Survey};

use crate::doubt::{folder, record};
use crate::site::Site;

/// Has the relays only copy to their archive, since it is on the disk of the first.
fn doubt(site: &mut Site) {
    (0..3).for_each(|relay| site.survey(relay, folder(&[1, 2], &[0])));
}

fn mirrored() -> Site {
    let mut site = Site::with_archive(3);
    doubt(&mut site);
    record(&mut site);
    site
}

#[test]
fn a_deletion_waits_for_relays_that_rely_on_their_archive_if_its_entry_has_another() {
    let mut site = Site::with_archive(3);
    site.relays[0].own_archive = Some(MemoryArchive::default());
    site.survey(0, folder(&[0], &[]));
    record(&mut site);
    site.relays[1].archive_down = true;
    site.relays[2].archive_down = true;
    let error = site.operate(Task::Delete, "").err();
    assert!(!site.archive.frames(&site.key).is_empty());
    assert_eq!(error, Some(AdminError::ArchiveNotErased(site.key.clone())));
}

#[test]
fn relays_that_were_started_without_an_archive_in_doubt_do_not_say_that_a_take_is_erased() {
    let mut site = mirrored();
    site.archive_mode = ArchiveMode::Off;
    (0..3).for_each(|relay| site.start(relay));
    site.run(10.0);
    let error = site.operate(Task::Delete, "").err();
    assert_eq!(error, Some(AdminError::ArchiveNotErased(site.key.clone())));
    site.archive_mode = ArchiveMode::Mirror;
    (0..3).for_each(|relay| site.start(relay));
    site.operate(Task::Delete, "").unwrap();
    assert!(site.archive.frames(&site.key).is_empty());
}

#[test]
fn a_deletion_succeeds_if_an_archive_in_doubt_fails_only_its_entry() {
    let mut site = mirrored();
    site.relays[0].archive_down = true;
    site.relays[0].tamper = Some(|mut message| {
        // The entry's archive comes back just after the listing.
        if let Message::Recording(note) = &mut message
            && let RecorderMessage::Deleted(deleted) = &mut **note
        {
            deleted.is_in_archive = Some(true);
        }
        Event::Message(message)
    });
    site.operate(Task::Delete, "").unwrap();
    assert!(site.archive.frames(&site.key).is_empty());
}

#[test]
fn a_deletion_that_went_to_an_empty_mount_point_reaches_the_share_once_that_is_mounted() {
    let mut site = mirrored();
    let survey = |identity: &str| Survey { identity: identity.into(), ..folder(&[1, 2], &[0]) };
    let share = std::mem::take(&mut site.archive);
    (0..3).for_each(|relay| site.survey(relay, survey("mount point")));
    let error = site.operate(Task::Delete, "").err();
    assert_eq!(error, Some(AdminError::ArchivedElsewhere(site.key.clone())));
    site.archive = share;
    (0..3).for_each(|relay| site.survey(relay, survey("share")));
    site.run(5.0);
    assert!(site.archive.frames(&site.key).is_empty());
}

#[test]
fn relays_erase_a_take_that_they_find_deleted_from_the_archive() {
    let mut site = mirrored();
    let tombstone = Manifest { deleted: true, ..site.archive.manifest(&site.key).unwrap() };
    site.archive.serve(ArchiveRequest::Erase(tombstone.into()), &site.relays[0].disk);
    let findings = site.operate(Task::List, "").unwrap();
    assert!(matches!(&findings[0], Finding::Listed(listing) if listing.kept().count() == 0));
    site.run(5.0);
    assert!((0..3).all(|relay| site.on_disk(relay).is_empty()));
}

#[test]
fn a_deletion_that_was_not_told_of_every_damaged_take_says_that_some_may_be_left() {
    let mut site = mirrored();
    site.relays[0].tamper = Some(|mut message| {
        if let Message::Recording(note) = &mut message
            && let RecorderMessage::Listed(Listed { archive: Some(report), .. }) = &mut **note
        {
            let key =
                |take| Key { call: "hall".parse().unwrap(), take: TakeId(take), camera: None };
            report.damaged = (100..164).map(key).collect();
        }
        Event::Message(message)
    });
    let findings = site.operate(Task::Delete, "").unwrap();
    assert!(matches!(&findings[0], Finding::Listed(listing) if listing.may_hide_takes()));
}

#[test]
fn a_deletion_needs_two_disks_although_a_holder_is_no_longer_a_member() {
    let mut site = Site::new(2);
    site.record(1.0);
    site.kill(1);
    site.unlist_last();
    site.run(5.0);
    let error = site.operate(Task::Delete, "").err();
    assert_eq!(error, Some(AdminError::DeletionUnsafe(site.key.clone())));
}

#[test]
fn a_deletion_goes_on_past_takes_whose_archive_has_been_given_up() {
    let mut site = Site::with_archive(3);
    record(&mut site);
    site.begin_take(TakeId(9_000_000), &[0, 1]);
    record(&mut site);
    site.archive_mode = ArchiveMode::Off;
    site.start_all();
    site.run(10.0);
    assert!(matches!(site.operate(Task::Delete, ""), Err(AdminError::ArchiveNotErased(_))));
    assert_eq!(site.listing().kept().count(), 0);
}

#[test]
fn a_tombstone_outlasts_the_replacement_of_every_disk_and_a_restore_of_the_catalog() {
    let mut site = Site::new(3);
    site.record(1.0);
    let backup = site.store.clone();
    site.operate(Task::Delete, "").unwrap();
    for relay in 0..3 {
        site.replace_disks(&[relay]);
        site.run(8.0);
    }
    site.store = backup;
    site.run(10.0);
    assert_eq!(site.listing().kept().count(), 0);
}

#[test]
fn a_deletion_is_undone_only_by_putting_back_the_catalog_and_every_disk() {
    for restored_disks in [1, 2] {
        let mut site = Site::new(2);
        site.record(1.0);
        let (store, disks) = (site.store.clone(), [0, 1].map(|it| site.relays[it].disk.clone()));
        site.operate(Task::Delete, "").unwrap();
        site.store = store;
        let restored = site.relays.iter_mut().zip(disks).take(restored_disks);
        restored.for_each(|(relay, disk)| relay.disk = disk);
        site.start_all();
        site.run(10.0);
        assert_eq!(site.listing().kept().count(), usize::from(restored_disks == 2));
    }
}

#[test]
fn a_take_that_is_deleted_during_a_read_is_not_called_lost() {
    let mut site = Site::new(3);
    site.record(60.0);
    let hello = RecorderHello::new(String::new(), Right::Administer, Some(site.key.call.clone()));
    let delete =
        RecorderMessage::Delete { key: site.key.clone(), extent: Default::default(), shown: None };
    let account = site.verify_while(|site| {
        site.run(0.5);
        site.pester(0, 1, &[RecorderMessage::Hello(hello), delete]);
        site.run(2.0);
    });
    assert!(account.manifest.deleted && !account.is_whole() && account.lost.is_empty());
}
