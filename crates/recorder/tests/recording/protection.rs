//! Only what protects a frame at present counts as a copy of it, and doubt fails a read.

use panorelay_proto::member::Member;
use panorelay_proto::recording::FrameSet;
use panorelay_reader::{AdminError, Task};
use panorelay_recorder::{ArchiveMode, DiskEvent, MemoryArchive, Redundancy, Unread};

use crate::checks::assert_whole;
use crate::repair::recorded;
use crate::site::{FPS, Site};
use crate::zones::placed;

/// Relays 0 and 1, the camera's homes, are in one zone, and relay 2 is in another.
fn in_two_zones() -> Site {
    placed(3, Redundancy::Three, |member| member.zone = (member.id.0 / 2).to_string())
}

fn is_catalog_clean(site: &mut Site) -> bool {
    site.overview().status().is_clean()
}

#[test]
fn homes_in_one_zone_confirm_only_what_a_second_zone_has() {
    let mut site = in_two_zones();
    for _ in 0..800 {
        site.run(0.01);
        assert!(site.on_disk(2).covers(&site.saved()));
    }
    assert!(site.saved().len() + FPS > site.frames as usize, "saving lags by over a second");
}

#[test]
fn a_home_that_is_cut_off_from_the_second_zone_does_not_do_without_it() {
    for home in 0..2 {
        let mut site = in_two_zones();
        site.run(2.0);
        site.cuts.push([home, 2]);
        let mut saved_after = |steps| {
            for _ in 0..steps {
                site.run(0.01);
                assert!(site.on_disk(2).covers(&site.saved()), "home {home}");
            }
            site.saved().len()
        };
        let saved = saved_after(2500);
        assert!(saved_after(1000) > saved + 9 * FPS, "saving has stopped");
    }
}

#[test]
fn frames_that_are_archived_ahead_of_a_backlog_leave_the_disks() {
    let mut site = Site::with_archive(3);
    site.run(5.0);
    site.uplink = false;
    site.run(5.0);
    (site.uplink, site.backlog_bytes) = (true, 0);
    site.run(90.0);
    assert!(site.saved().runs().count() > 1, "there is no backlog");
    assert!((0..3).all(|relay| site.on_disk(relay).len() < 20 * FPS), "{}", site.on_disk(0));
    (0..3).for_each(|relay| site.relays[relay].disk.full = true);
    site.run(15.0);
    let ahead = site.saved().since(15 * FPS as u32);
    assert!(site.on_disk(0).common(&ahead).is_empty(), "a full disk keeps {}", site.on_disk(0));
    (0..3).for_each(|relay| site.relays[relay].disk.full = false);
    site.backlog_bytes = 20_000;
    assert_eq!(site.record(10.0).len(), site.frames as usize);
    assert_whole(&mut site);
}

#[test]
fn one_zone_confirms_nothing_while_the_other_is_full_or_down_and_frames_still_reach_two_disks() {
    let fill = |site: &mut Site, is_full| site.relays[2].disk.full = is_full;
    let stop = |site: &mut Site, is_down| if is_down { site.kill(2) } else { site.start(2) };
    for set_fault in [fill, stop] {
        let mut site = in_two_zones();
        set_fault(&mut site, true);
        site.run(30.0);
        assert!(site.saved().is_empty() && site.held_twice().len() > 29 * FPS);
        set_fault(&mut site, false);
        site.run(10.0);
        assert!(site.saved().len() > 39 * FPS && site.on_disk(2).covers(&site.saved()));
    }
}

#[test]
fn one_zone_confirms_again_once_the_other_has_been_given_up() {
    let mut site = in_two_zones();
    site.kill(2);
    site.run(10.0);
    assert!(site.saved().is_empty() && site.overview().status().lacking_second_zone.len() == 1);
    site.remove_from_catalog(2);
    site.run(2.0);
    assert!(
        site.saved().len() > 11 * FPS && site.overview().status().lacking_second_zone.is_empty()
    );
}

#[test]
fn one_zone_confirms_nothing_after_the_member_list_has_forgotten_the_other() {
    let mut site = in_two_zones();
    site.kill(2);
    site.unlist_last();
    site.start(1);
    site.run(20.0);
    assert!(site.saved().is_empty() && !site.held_twice().is_empty());
}

#[test]
fn a_deletion_is_confirmed_only_once_two_zones_have_its_tombstone() {
    let mut site = in_two_zones();
    site.record(3.0);
    site.kill(2);
    let refused = site.operate(Task::Delete, "").unwrap_err();
    assert_eq!(refused, AdminError::DeletionUnsafe(site.key.clone()));
    site.start(2);
    site.operate(Task::Delete, "").unwrap();
    assert!(site.manifest_on(2).unwrap().deleted);
}

#[test]
fn copies_that_cannot_be_read_do_not_count_until_they_can() {
    let (mut site, _) = recorded(2);
    site.relays[0].disk.failing = true;
    site.verify();
    site.run(5.0);
    assert_eq!(site.overview().status().counts.short_takes, 1);
    site.relays[0].disk.failing = false;
    site.run(10.0);
    assert!(site.is_status_clean());
}

#[test]
fn repair_passes_over_a_disk_that_takes_writes_and_fails_reads() {
    let mut site = Site::with_two_copies(3);
    let saved = site.record(20.0);
    site.relays[0].disk.failing = true;
    site.tell(0, DiskEvent::Unreadable(site.key.clone(), 0, "input/output error".into()));
    site.run(10.0);
    assert_eq!(site.on_disk(2), saved);
    let written = site.status(0).synced_bytes;
    site.run(30.0);
    assert_eq!(site.status(0).synced_bytes, written);
    site.relays[0].disk.failing = false;
    site.run(10.0);
    assert_eq!(site.status(0).refusal, None);
}

#[test]
fn one_damaged_frame_shows_that_a_disk_has_lost_them_all() {
    let mut site = Site::with_two_copies(3);
    let saved = site.record(20.0);
    let key = site.key.clone();
    saved.iter().for_each(|frame| site.relays[0].disk.damage(&key, frame));
    site.tell(0, DiskEvent::Damaged(key, 0));
    site.run(10.0);
    assert_eq!(site.on_disk(0).union(&site.on_disk(2)), saved);
}

#[test]
fn copies_that_could_not_be_read_at_the_start_do_not_count() {
    let (mut site, _) = recorded(2);
    site.relays[0].disk.full = true;
    site.start_unread(0, Unread { hides_takes: true, ..Unread::default() });
    site.run(10.0);
    assert_eq!(site.overview().status().counts.short_takes, 1);
}

#[test]
fn a_failed_sync_has_the_stored_takes_copied_anew_only_if_the_disk_is_dead() {
    for is_dead in [true, false] {
        let mut site = Site::with_two_copies(3);
        let saved = site.record(5.0);
        site.run(30.0);
        (site.relays[0].disk.failing, site.relays[0].disk.full) = (is_dead, true);
        site.tell(0, DiskEvent::Synced(Err("input/output error".into())));
        site.run(10.0);
        assert_eq!(site.on_disk(2), if is_dead { saved } else { FrameSet::default() });
    }
}

#[test]
fn frames_that_were_uploaded_to_a_former_archive_survive_the_replacement_of_every_disk() {
    let mut site = Site::with_archive(3);
    while site.archive.frames(&site.key).is_empty() {
        site.run(0.01);
    }
    site.archive_down = true;
    site.record(2.0);
    assert!(!site.manifest_on(0).unwrap().archived.frames.is_empty());
    (site.archive, site.archive_mode) = (MemoryArchive::default(), ArchiveMode::Off);
    site.start_all();
    for relay in 0..3 {
        site.run(10.0);
        site.replace_disks(&[relay]);
    }
    site.run(10.0);
    assert_whole(&mut site);
}

#[test]
fn a_relay_that_has_drained_is_missed_until_it_is_given_up() {
    let mut site = Site::new(3);
    site.record(3.0);
    while !site.hand_over(2).is_over {
        site.run(0.1);
    }
    site.run(1.0);
    site.exit(2);
    site.run(10.0);
    assert!(!is_catalog_clean(&mut site));
    site.remove_from_catalog(2);
    site.run(5.0);
    assert!(is_catalog_clean(&mut site));
}

#[test]
fn takes_of_a_renamed_region_still_need_all_their_copies() {
    let mut site = in_two_zones();
    site.set_homes(&[0, 2]);
    site.record(3.0);
    let renamed = |it: &Member| Member { region: "europe".into(), ..it.clone() };
    site.members = site.members.iter().map(renamed).collect();
    site.start_all();
    site.run(10.0);
    assert!(is_catalog_clean(&mut site));
    site.kill(2);
    site.run(10.0);
    assert!(!is_catalog_clean(&mut site));
}

#[test]
fn a_take_that_moved_between_regions_is_judged_by_the_region_of_each_frame() {
    // Relays 0 and 1 are a region of one zone. The other region has 2 and 3 in one zone, and 4 in another.
    for homes in [[[0, 1], [2, 4]], [[2, 4], [0, 1]]] {
        let mut site = placed(5, Redundancy::Three, |it| {
            (it.region, it.zone) = ((it.id.0 > 1).to_string(), (it.id.0 / 2).to_string());
        });
        site.begin_call("tour".parse().unwrap(), &homes[0]);
        site.run(4.0);
        site.set_homes(&homes[1]);
        site.record(4.0);
        site.run(10.0);
        assert!(is_catalog_clean(&mut site), "{homes:?}");
        site.kill(4);
        site.run(10.0);
        assert!(site.overview().status().counts.frames_in_one_zone > 0, "{homes:?}");
    }
}

#[test]
fn a_camera_on_a_thin_uplink_reopens_a_take_that_was_ended_and_archived_for_it() {
    let mut site = Site::with_archive(3);
    site.run(9.0);
    site.without_camera(|site| site.run(150.0));
    assert!(site.on_disk(0).is_empty());
    site.uplink = false;
    site.run(1.0);
    site.filming = false;
    for _ in 0..40 {
        site.uplink = true;
        site.run(0.01);
        site.uplink = false;
        site.run(3.0);
        assert!(site.on_disk(0).covers(&site.archive.frames(&site.key).since(9 * FPS as u32)));
    }
    assert!(site.on_disk(0).end() > 9 * FPS as u32, "no new frame has come");
}

#[test]
fn all_that_was_held_in_a_long_outage_of_the_catalog_counts_as_saved_after_it() {
    let mut site = Site::with_archive(3);
    site.catalog_down = true;
    site.run(200.0);
    let held = site.held_twice();
    site.run(1.0);
    site.kill_camera();
    site.catalog_down = false;
    site.run(20.0);
    assert!(site.verify().manifest.saved.covers(&held));
}

#[test]
fn a_read_goes_on_to_a_relay_that_reaches_the_archive() {
    let mut site = Site::with_archive(3);
    site.record(5.0);
    site.run(30.0);
    site.relays[0].archive_down = true;
    assert_whole(&mut site);
}

/// Relay 2 comes back alone, to a copy of the catalog that was made so long after it had stopped.
fn with_old_catalog(seconds: f64) -> Site {
    let mut site = Site::new(3);
    site.run(3.0);
    site.kill(2);
    site.run(seconds);
    let backup = site.store.clone();
    site.record(10.0);
    (0..2).for_each(|home| site.kill(home));
    site.store = backup;
    site.start(2);
    site
}

#[test]
fn a_copy_of_the_catalog_from_when_the_survivor_stopped_fails_reads_of_unended_takes() {
    assert!(with_old_catalog(0.0).listing().may_hide_takes(), "the read is short, and succeeds");
}

#[test]
fn a_catalog_that_may_be_an_old_copy_fails_reads_until_the_loss_is_accepted() {
    let mut site = with_old_catalog(5.0);
    let doubt = site.listing().doubt(None).expect("the read is short, and succeeds");
    assert!(doubt.contains("catalog accept-loss"), "{doubt}");
    (0..2).for_each(|home| site.remove_from_catalog(home));
    assert_eq!(site.listing().doubt(None), Some(doubt));
    site.accept_losses();
    assert_eq!(site.listing().doubt(None), None);
}

#[test]
fn dead_bystanders_fail_no_read_if_any_relay_saw_them_go() {
    for restarted in 0..3 {
        let (mut site, _) = recorded(5);
        site.kill(restarted);
        site.run(10.0);
        (3..5).for_each(|relay| site.kill(relay));
        site.start(restarted);
        site.run(10.0);
        (0..3).for_each(|relay| site.start(relay));
        site.run(10.0);
        assert_whole(&mut site);
    }
}

#[test]
fn relays_that_start_on_an_emptied_archive_soon_miss_its_frames() {
    let mut site = Site::with_archive(3);
    let saved = site.record(5.0);
    site.run(60.0);
    site.archive = MemoryArchive::default();
    site.start_all();
    site.run(45.0);
    assert_eq!(site.overview().status().counts.lost_frames as usize, saved.len());
}

#[test]
fn no_frame_is_confirmed_in_one_zone_after_the_other_is_cut_off() {
    let mut site = in_two_zones();
    site.run(2.0);
    site.cuts.extend([[0, 2], [1, 2]]);
    site.run(10.0);
    assert!(site.on_disk(2).covers(&site.saved()), "confirmed in one zone");
}
