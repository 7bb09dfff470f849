//! Open bugs of saving and reading. Each test asserts the right behaviour, and is expected to fail.

use panorelay_reader::Task;
use panorelay_recorder::ArchiveMode;

use crate::checks::{assert_whole, honest_read, is_call_whole, lists_all_that_is_saved};
use crate::site::Site;

/// Whether frames that were saved a second before outlive the camera, one of three zones and one more relay.
fn outlive_a_zone_and_a_relay(archive_mode: ArchiveMode) -> bool {
    let mut site = Site::prepared(6, |site| {
        let mut members = site.members.to_vec();
        members.iter_mut().for_each(|member| member.zone = (member.id.0 % 3).to_string());
        (site.members, site.archive_mode) = (members.into(), archive_mode);
    });
    site.run(3.0);
    let saved = site.saved();
    site.run(1.0);
    let copies = (0..6).filter(|&relay| site.on_disk(relay).covers(&saved)).count();
    assert!(!saved.is_empty() && copies == 3, "there are {copies} copies");
    site.kill_camera();
    site.replace_disks(&[0, 1, 4]);
    site.run(30.0);
    honest_read(&mut site).present.covers(&saved)
}

#[test]
#[should_panic(expected = "saved frames are lost")]
fn known_issue_with_an_archive_a_zone_and_one_more_relay_take_the_last_seconds_with_them() {
    assert!(outlive_a_zone_and_a_relay(ArchiveMode::Off), "three zones are too few");
    assert!(outlive_a_zone_and_a_relay(ArchiveMode::Durable), "saved frames are lost");
}

#[test]
#[should_panic(expected = "a lost frame is called safe")]
fn known_issue_what_the_archive_loses_is_called_safe_until_its_next_inspection() {
    let mut site = Site::with_archive(2);
    let saved = site.record(5.0);
    site.run(120.0);
    assert!(site.archive.frames(&site.key).covers(&saved));
    assert!((0..2).all(|relay| site.on_disk(relay).is_empty()));
    site.archive.damage(&site.key.clone(), 30);
    site.run(600.0);
    assert!(!site.is_status_clean(), "a lost frame is called safe");
}

#[test]
#[should_panic(expected = "a read succeeds without the take")]
fn known_issue_an_uncounted_take_is_lost_unnoticed_with_the_archive_the_catalog_and_its_holders() {
    let mut site = Site::with_archive(6);
    site.record(3.0);
    site.run(60.0);
    assert_whole(&mut site);
    let holders = Vec::from_iter((0..6).filter(|&relay| site.manifest_on(relay).is_some()));
    assert!((2..=3).contains(&holders.len()), "its holders are {holders:?}");
    site.archive = Default::default();
    for holder in holders {
        site.replace_disks(&[holder]);
        site.run(3.0);
    }
    site.lose_catalog();
    site.run(60.0);
    let succeeds = site.operate(Task::List, "").is_ok() && is_call_whole(&mut site);
    assert!(!succeeds, "a read succeeds without the take");
}

#[test]
#[should_panic(expected = "the deleted recording is back")]
fn known_issue_a_deleted_recording_returns_if_the_catalog_and_every_disk_are_put_back() {
    let mut site = Site::new(2);
    site.record(1.0);
    let (store, disks) = (site.store.clone(), [0, 1].map(|it| site.relays[it].disk.clone()));
    site.operate(Task::Delete, "").unwrap();
    assert_eq!(site.listing().kept().count(), 0);
    site.store = store;
    site.relays.iter_mut().zip(disks).for_each(|(relay, disk)| relay.disk = disk);
    site.start_all();
    site.run(10.0);
    assert_eq!(site.listing().kept().count(), 0, "the deleted recording is back");
}

/// Six relays with a recording, and so many of those that have none of it.
fn with_bystanders(count: usize) -> (Site, Vec<usize>) {
    let mut site = Site::new(6);
    site.record(3.0);
    site.run(10.0);
    let bystanders = (0..6).filter(|&relay| site.on_disk(relay).is_empty());
    let bystanders = Vec::from_iter(bystanders.take(count));
    assert_eq!(bystanders.len(), count);
    (site, bystanders)
}

fn is_readable(site: &mut Site) -> bool {
    site.operate(Task::List, "").is_ok() && lists_all_that_is_saved(site)
}

#[test]
#[should_panic(expected = "the read fails for relays that have none of it")]
fn known_issue_dead_bystanders_fail_reads_while_the_catalog_is_rebuilt() {
    let (mut site, bystanders) = with_bystanders(2);
    bystanders.iter().for_each(|&relay| site.kill(relay));
    site.run(10.0);
    assert!(is_readable(&mut site));
    site.lose_catalog();
    site.run(60.0);
    assert!(is_readable(&mut site), "the read fails for relays that have none of it");
}

#[test]
#[should_panic(expected = "reads wait for the operator")]
fn known_issue_reads_fail_after_a_long_outage_of_the_store_in_which_two_relays_die() {
    let (mut site, bystanders) = with_bystanders(2);
    site.catalog_down = true;
    site.run(30.0);
    bystanders.iter().for_each(|&relay| site.kill(relay));
    site.run(30.0);
    site.store.restart();
    site.catalog_down = false;
    site.run(60.0);
    let was_readable = is_readable(&mut site);
    site.accept_losses();
    site.run(10.0);
    assert_whole(&mut site);
    assert!(was_readable, "reads wait for the operator");
}
