//! Relays end a take whose camera is away. It may come back, so that end is no surer than an open take's.

use crate::checks::{assert_missed_aloud, assert_whole};
use crate::site::{CAMERA, Site};

/// Relays have ended a take for its camera, which has come back and saved more, unknown to relay 2.
fn reopened_unknown_to_third() -> Site {
    let mut site = Site::new(3);
    site.run(9.0);
    site.without_camera(|site| site.run(140.0));
    let ended = site.verify().manifest.ended.unwrap();
    site.kill(2);
    site.run(10.0);
    assert!(site.saved().end() > ended);
    site.kill_camera();
    site
}

#[test]
fn a_presumed_end_is_not_believed_while_the_homes_that_could_know_better_are_down() {
    for is_first_wiped in [false, true] {
        let mut site = reopened_unknown_to_third();
        site.kill(0);
        site.kill(1);
        if is_first_wiped {
            site.wipe(0);
            site.start(0);
        }
        site.start(2);
        site.run(10.0);
        assert_missed_aloud(&mut site);
        (0..2).for_each(|relay| site.start(relay));
        site.run(10.0);
        let account = site.verify();
        assert!(account.is_whole() && site.saved().without(&account.present).is_empty());
    }
}

#[test]
fn a_presumed_end_is_not_believed_while_the_camera_may_be_saving_beyond_a_cut() {
    let mut site = Site::new(4);
    site.run(9.0);
    site.without_camera(|site| site.run(140.0));
    let ended = site.verify().manifest.ended.unwrap();
    site.apart = vec![2, 3, CAMERA];
    site.set_homes(&[2, 3]);
    site.run(15.0);
    assert!(site.saved().end() > ended);
    assert_missed_aloud(&mut site);
}

#[test]
fn homes_that_come_from_backups_do_not_vouch_for_a_presumed_end() {
    let mut site = Site::new(2);
    let mut backups = Vec::new();
    site.run(9.0);
    site.without_camera(|site| {
        site.run(140.0);
        backups.extend(site.relays.iter().map(|relay| relay.disk.clone()));
    });
    site.run(10.0);
    site.kill_camera();
    (0..2).for_each(|relay| site.kill(relay));
    for (relay, disk) in backups.into_iter().enumerate() {
        site.relays[relay].disk = disk;
        site.start(relay);
    }
    site.run(10.0);
    assert_missed_aloud(&mut site);
}

#[test]
fn a_dead_cameras_take_is_whole_after_a_restart_and_with_any_one_relay_down() {
    for (relays, has_archive) in [(2, false), (2, true), (3, false), (3, true)] {
        let mut site = if has_archive { Site::with_archive(relays) } else { Site::new(relays) };
        site.run(9.0);
        site.kill_camera();
        site.run(140.0);
        for down in 0..relays {
            (0..relays).for_each(|relay| site.start(relay));
            site.run(10.0);
            assert!(site.verify().is_whole());
            site.kill(down);
            let account = site.verify();
            assert!(account.is_whole() && account.manifest.is_end_presumed(), "{account:?}");
        }
    }
}

#[test]
fn a_dead_cameras_archived_take_is_whole_after_its_homes_disks_are_replaced() {
    for is_in_turn in [true, false] {
        let mut site = Site::with_archive(3);
        site.run(9.0);
        site.kill_camera();
        site.run(150.0);
        assert!((0..3).all(|relay| site.on_disk(relay).is_empty()));
        for relay in 0..2 {
            site.wipe(relay);
            site.start(relay);
            site.run(if is_in_turn { 15.0 } else { 0.0 });
        }
        site.run(15.0);
        assert_whole(&mut site);
    }
}
