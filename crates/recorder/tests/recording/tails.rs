//! The end of a take whose camera died is known only to a home that has kept its disk.

use panorelay_proto::access::Right;
use panorelay_proto::recording::{Manifest, RecorderHello, RecorderMessage};
use panorelay_recorder::{DiskRequest, MemoryDisk};

use crate::claims::is_call_whole;
use crate::owners::manifest_on;
use crate::site::Site;

fn restart_all(site: &mut Site) {
    (0..site.relays.len()).for_each(|relay| site.start(relay));
}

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
fn assert_missed_aloud(site: &mut Site) {
    for seconds in [0.0, 10.0, 130.0] {
        site.run(seconds);
        let account = site.verify();
        assert!(!site.saved().without(&account.present).is_empty(), "the tail is gone");
        assert!(!account.is_whole(), "after {seconds} s: {account:?}");
        restart_all(site);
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
        restart_all(&mut site);
        assert_missed_aloud(&mut site);
    }
}

#[test]
fn homes_that_both_come_back_older_than_a_third_copy_do_not_vouch_for_the_end() {
    for relays in [3, 5] {
        let mut site = Site::new(relays);
        let backups = die_with_an_unshared_tail(&mut site);
        site.relays.iter_mut().zip(backups).for_each(|(home, backup)| home.disk = backup);
        restart_all(&mut site);
        assert_missed_aloud(&mut site);
    }
}

#[test]
fn homes_that_lose_their_disks_before_a_witness_knows_them_for_holders_do_not_pass_for_empty() {
    let mut site = Site::new(3);
    site.kill(2);
    site.run(1.0);
    site.kill_camera();
    let known = manifest_on(&site, 0).unwrap();
    let first = Manifest::new(known.call, known.take);
    let manifest = Manifest { owner: known.owner, pair: known.pair, ..first };
    site.relays[2].disk.serve(DiskRequest::WriteManifest(manifest.clone().into()));
    site.relays[2].disk.serve(DiskRequest::Sync);
    (0..2).for_each(|home| site.wipe(home));
    restart_all(&mut site);
    assert!(!site.verify().is_whole(), "neither home knows the take");

    let hello = RecorderHello::new(String::new(), Right::Peer, None);
    site.pester(0, 1, &[RecorderMessage::Hello(hello), RecorderMessage::Manifest { manifest }]);
    assert_missed_aloud(&mut site);
}

#[test]
fn homes_that_are_refilled_from_each_other_in_turn_still_know_the_end() {
    let sites = [2, 3, 5].into_iter().flat_map(|it| [Site::new(it), Site::with_archive(it)]);
    for mut site in sites {
        die_with_an_unshared_tail(&mut site);
        for home in 0..2 {
            site.wipe(home);
            restart_all(&mut site);
            site.run(20.0);
        }
        restart_all(&mut site);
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
        let mut recorders = site.relays.iter().flat_map(|it| &it.recorder);
        if recorders.all(|it| it.status().lacking_copy.is_empty()) {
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

/// Until the two have met, neither knows that only one can vouch for the end.
#[test]
#[should_panic(expected = "the end was lost with a clean status")]
fn known_issue_no_copy_is_lacking_until_a_replaced_home_has_met_the_other() {
    let mut site = Site::new(3);
    site.run(7.0);
    site.kill_camera();
    site.run(30.0);
    for home in 0..2 {
        site.wipe(home);
        site.start(home);
        let mut recorders = site.relays.iter().flat_map(|it| &it.recorder).map(|it| it.status());
        if !recorders.all(|it| it.lacking_copy.is_empty() && !it.is_loading) {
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
        restart_all(&mut site);
        assert_whole_and_ended(&mut site);
    }
}

#[test]
fn homes_that_both_come_back_from_backups_do_not_end_a_take_there() {
    let mut site = Site::new(2);
    let backups = die_with_an_unshared_tail(&mut site);
    site.relays.iter_mut().zip(backups).for_each(|(home, backup)| home.disk = backup);
    restart_all(&mut site);
    assert!(!site.verify().is_whole(), "nothing shows that the disks are old");
    assert_missed_aloud(&mut site);
}

#[test]
fn homes_that_come_back_from_backups_in_turn_still_know_the_end() {
    let mut site = Site::new(2);
    let backups = die_with_an_unshared_tail(&mut site);
    for (home, backup) in backups.into_iter().enumerate() {
        site.relays[home].disk = backup;
        restart_all(&mut site);
        site.run(20.0);
    }
    restart_all(&mut site);
    assert_whole_and_ended(&mut site);
}

fn rolled_back_to_snapshots(relays: usize, were_booted: [bool; 2]) -> Site {
    let mut site = Site::new(relays);
    let backups = die_with_an_unshared_tail(&mut site);
    site.relays.iter_mut().zip(backups).for_each(|(home, backup)| home.disk = backup);
    site.relays.iter_mut().for_each(|home| home.disk.is_restored = false);
    (0..2).filter(|&home| were_booted[home]).for_each(|home| site.power_off(home));
    restart_all(&mut site);
    site
}

#[test]
fn homes_that_are_both_rolled_back_to_snapshots_do_not_end_a_take_there() {
    for (relays, were_booted) in [(2, [false; 2]), (3, [true; 2]), (5, [true; 2])] {
        let mut site = rolled_back_to_snapshots(relays, were_booted);
        assert!(!site.verify().is_whole(), "nothing shows that the disks are old");
        assert_missed_aloud(&mut site);
    }
}

/// Every disk and every memory is just what a power cut at the time of the snapshots would have left.
#[test]
#[should_panic(expected = "nothing shows that the disks are old")]
fn known_issue_a_take_ends_early_if_all_that_knew_of_its_end_is_rolled_back() {
    let mut site = rolled_back_to_snapshots(2, [true; 2]);
    assert!(!site.verify().is_whole(), "nothing shows that the disks are old");
}

/// Both are just as if the camera had died at the time of the snapshots, and they had then been suspended.
#[test]
#[should_panic(expected = "nothing shows that the machines are old")]
fn known_issue_a_take_ends_early_if_its_homes_are_rolled_back_with_their_memory() {
    let (mut site, mut past) = (Site::new(2), Site::new(2));
    die_with_an_unshared_tail(&mut site);
    past.run(2.0);
    past.kill_camera();
    for recorder in past.relays.iter_mut().flat_map(|relay| &mut relay.recorder) {
        [0, 60_000].into_iter().for_each(|ms| recorder.set_calendar(past.now, ms));
    }
    past.run(5.0);
    let account = past.verify();
    let is_short = !site.saved().without(&account.present).is_empty();
    assert!(!(is_short && account.is_whole()), "nothing shows that the machines are old");
}

#[test]
fn a_take_that_a_power_cut_has_ended_is_whole() {
    for relays in [2, 3, 5] {
        let mut site = Site::new(relays);
        die_with_an_unshared_tail(&mut site);
        (0..relays).for_each(|relay| site.power_off(relay));
        restart_all(&mut site);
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
        restart_all(&mut site);
        stuck.for_each(|home| site.relays[home].disk_stuck = false);
        site.run(130.0);
        assert!(site.saved().is_empty());
        assert!(is_call_whole(&mut site), "an empty take fails the read");
    }
}
