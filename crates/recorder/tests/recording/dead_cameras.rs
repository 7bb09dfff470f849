//! The last frames of a take whose camera died, which only its homes and the catalog know of.

use panorelay_proto::access::Right;
use panorelay_proto::recording::{Manifest, RecorderHello, RecorderMessage};
use panorelay_recorder::{DiskRequest, MemoryDisk};

use crate::checks::{assert_missed_aloud, is_call_whole};
use crate::site::Site;

/// The camera saves a last second to its homes alone, and dies. Returns their disks from before
/// the other relays' latest news.
fn die_with_an_unshared_tail(site: &mut Site) -> [MemoryDisk; 2] {
    site.run(2.0);
    let backups = [0, 1].map(|home| site.relays[home].disk.clone());
    site.run(4.0);
    (2..site.relays.len()).for_each(|relay| site.kill(relay));
    site.run(1.0);
    site.kill_camera();
    backups
}

#[track_caller]
fn assert_missed_for_good(site: &mut Site) {
    for seconds in [0.0, 10.0, 130.0] {
        site.run(seconds);
        assert_missed_aloud(site);
        site.start_all();
    }
}

#[track_caller]
fn assert_whole_and_ended(site: &mut Site) {
    site.run(5.0);
    assert!(site.verify().is_whole());
    site.run(125.0);
    let account = site.verify();
    assert!(account.is_whole() && account.manifest.is_closed(), "{account:?}");
    assert!(site.saved().without(&account.present).is_empty());
}

#[test]
fn homes_that_were_both_refilled_from_a_third_copy_do_not_vouch_for_the_end() {
    for mut site in [Site::new(3), Site::new(5), Site::with_archive(3), Site::with_archive(5)] {
        die_with_an_unshared_tail(&mut site);
        (0..2).for_each(|home| site.wipe(home));
        site.start_all();
        assert_missed_for_good(&mut site);
    }
}

#[test]
fn homes_that_both_come_back_older_than_a_third_copy_do_not_vouch_for_the_end() {
    for relays in [3, 5] {
        let mut site = Site::new(relays);
        let backups = die_with_an_unshared_tail(&mut site);
        site.relays.iter_mut().zip(backups).for_each(|(home, backup)| home.disk = backup);
        site.start_all();
        assert_missed_for_good(&mut site);
    }
}

#[test]
fn homes_that_lose_their_disks_before_a_third_relay_knows_them_for_holders_do_not_pass_for_empty() {
    let mut site = Site::new(3);
    site.kill(2);
    site.run(1.0);
    site.kill_camera();
    let known = site.manifest_on(0).unwrap();
    let first = Manifest::new(known.call, known.take);
    let manifest = Manifest { camera: known.camera, pair: known.pair, ..first };
    site.relays[2].disk.serve(DiskRequest::WriteManifest(manifest.clone().into()));
    site.relays[2].disk.serve(DiskRequest::Sync);
    (0..2).for_each(|home| site.wipe(home));
    site.start_all();
    assert!(!site.verify().is_whole(), "neither home knows the take");

    let hello = RecorderHello::new(String::new(), Right::Peer, None);
    site.pester(
        0,
        1,
        &[RecorderMessage::Hello(hello), RecorderMessage::Follow { manifest, wants_repair: false }],
    );
    assert_missed_for_good(&mut site);
}

#[test]
fn homes_that_are_refilled_from_each_other_in_turn_still_know_the_end() {
    let sites = [2, 3, 5].into_iter().flat_map(|it| [Site::new(it), Site::with_archive(it)]);
    for mut site in sites {
        die_with_an_unshared_tail(&mut site);
        for home in 0..2 {
            site.wipe(home);
            site.start_all();
            site.run(20.0);
        }
        site.start_all();
        assert_whole_and_ended(&mut site);
    }
}

/// Each is away for so long that every frame has three replicas without it.
#[test]
fn homes_whose_disks_are_replaced_in_turn_still_know_the_end_among_spare_relays() {
    for (ended_s, away_s) in [(0.0, 5.0), (130.0, 5.0), (0.0, 130.0)] {
        for mut site in [Site::new(5), Site::with_archive(5), Site::with_two_copies(5)] {
            site.run(7.0);
            site.kill_camera();
            site.run(ended_s);
            for home in 0..2 {
                site.wipe(home);
                site.run(away_s);
                site.start(home);
                site.run(10.0);
            }
            assert_whole_and_ended(&mut site);
        }
    }
}

/// Waits as the guide says, which must not be for long.
fn await_clean_status(site: &mut Site) {
    for _ in 0..40 {
        site.run(0.5);
        if site.is_status_clean() {
            return;
        }
    }
    panic!("the take lacks a copy for good");
}

#[test]
fn homes_whose_disks_are_replaced_as_soon_as_no_copy_is_lacking_still_know_the_end() {
    for ended_s in [30.0, 130.0] {
        for mut site in [Site::new(3), Site::new(5), Site::with_archive(5)] {
            site.run(7.0);
            site.kill_camera();
            site.run(ended_s);
            for home in 0..2 {
                site.wipe(home);
                site.start(home);
                site.run(1.5);
                await_clean_status(&mut site);
            }
            assert_whole_and_ended(&mut site);
        }
    }
}

#[test]
fn the_status_is_not_clean_until_a_replaced_home_has_been_refilled() {
    let mut site = Site::new(3);
    site.run(7.0);
    site.kill_camera();
    site.run(30.0);
    for home in 0..2 {
        site.wipe(home);
        site.start(home);
        if !site.is_status_clean() {
            site.run(20.0);
        }
    }
    site.run(20.0);
    assert!(site.verify().is_whole(), "the end was lost with a clean status");
}

#[test]
fn homes_that_restart_once_the_archive_has_every_frame_still_know_the_end() {
    for relays in [2, 3, 5] {
        let mut site = Site::with_archive(relays);
        site.run(7.0);
        site.kill_camera();
        site.run(40.0);
        site.start_all();
        assert_whole_and_ended(&mut site);
    }
}

#[test]
fn homes_that_both_come_back_from_backups_do_not_end_a_take_there() {
    let mut site = Site::new(2);
    let backups = die_with_an_unshared_tail(&mut site);
    site.relays.iter_mut().zip(backups).for_each(|(home, backup)| home.disk = backup);
    site.start_all();
    assert!(!site.verify().is_whole(), "nothing shows that the disks are old");
    assert_missed_for_good(&mut site);
}

#[test]
fn homes_that_come_back_from_backups_in_turn_still_know_the_end() {
    let mut site = Site::new(2);
    let backups = die_with_an_unshared_tail(&mut site);
    for (home, backup) in backups.into_iter().enumerate() {
        site.relays[home].disk = backup;
        site.start_all();
        site.run(20.0);
    }
    site.start_all();
    assert_whole_and_ended(&mut site);
}

#[test]
fn a_take_fails_aloud_if_its_homes_are_rolled_back_with_their_memory() {
    let (mut site, mut past) = (Site::new(2), Site::new(2));
    die_with_an_unshared_tail(&mut site);
    past.run(2.0);
    past.kill_camera();
    (past.store, past.outputs) = (site.store, site.outputs);
    assert_missed_for_good(&mut past);
}

#[test]
fn a_take_that_a_power_cut_has_ended_is_whole() {
    for relays in [2, 3, 5] {
        let mut site = Site::new(relays);
        die_with_an_unshared_tail(&mut site);
        (0..relays).for_each(|relay| site.kill(relay));
        site.start_all();
        assert_whole_and_ended(&mut site);
    }
}

#[test]
fn a_power_cut_before_the_homes_have_synced_a_new_take_fails_no_read() {
    for (relays, stuck) in [3, 5].into_iter().flat_map(|it| [(it, 0..2), (it, 0..1), (it, 1..2)]) {
        let mut site = Site::new(relays);
        stuck.clone().for_each(|home| site.relays[home].disk_stuck = true);
        site.run(1.0);
        site.kill_camera();
        site.start_all();
        stuck.for_each(|home| site.relays[home].disk_stuck = false);
        site.run(130.0);
        assert!(site.saved().is_empty());
        assert!(is_call_whole(&mut site), "an empty take fails the read");
    }
}
