//! While the catalog is out of reach or lost, all goes on but confirming and reading.

use panorelay_reader::{Finding, Task};

use crate::checks::{assert_stays_whole, assert_whole};
use crate::repair::recorded;
use crate::site::{FPS, Site};

#[test]
fn frames_reach_three_disks_through_a_change_of_homes_and_are_confirmed_within_two_seconds_of_its_return()
 {
    let mut site = Site::new(5);
    site.run(2.0);
    site.catalog_down = true;
    site.run(0.1);
    let before = site.saved();
    site.run(5.0);
    site.wipe(1);
    site.set_homes(&[0, 4]);
    site.run(90.0);
    let held = site.held_twice();
    assert!(held.covers(&(0..site.frames - FPS as u32 / 2).into()), "{held}");
    assert_eq!(site.saved(), before);
    let copies = |frame| (0..5).filter(|&relay| site.on_disk(relay).contains(frame)).count();
    assert!((0..site.frames - FPS as u32).step_by(10).all(|frame| copies(frame) >= 3));

    site.catalog_down = false;
    site.run(2.0);
    assert!(site.saved().covers(&held));
    assert_whole(&mut site);
}

#[test]
fn frames_are_confirmed_through_new_homes_that_never_held_them() {
    let mut site = Site::new(4);
    site.catalog_down = true;
    site.run(5.0);
    (0..2).for_each(|home| site.kill(home));
    site.set_homes(&[2, 3]);
    site.catalog_down = false;
    assert_eq!(site.record(2.0), (0..site.frames).into());
    (0..2).for_each(|home| site.start(home));
    assert_whole(&mut site);
}

#[test]
fn saving_keeps_within_a_second_while_either_home_reaches_the_catalog() {
    for cut_off in 0..2 {
        let mut site = Site::new(3);
        site.run(2.0);
        site.relays[cut_off].catalog_down = true;
        for _ in 0..200 {
            site.run(0.05);
            assert!(site.saved().len() + FPS > site.frames as usize, "{cut_off} is cut off");
        }
        site.end_take();
        site.run(2.0);
        assert!(site.uploader().is_done());
    }
}

#[test]
fn a_stored_take_is_repaired_within_ten_seconds_of_each_loss() {
    for does_it_return in [false, true] {
        let (mut site, all) = recorded(6);
        site.run(30.0);
        site.catalog_down = true;
        for _ in 0..4 {
            let holder = (0..6).find(|&relay| !site.on_disk(relay).is_empty()).unwrap();
            site.wipe(holder);
            if does_it_return {
                site.start(holder);
            }
            site.run(10.0);
            assert_eq!((0..6).filter(|&relay| site.on_disk(relay) == all).count(), 2);
        }
        site.catalog_down = false;
        site.run(2.0);
        assert_whole(&mut site);
    }
}

#[test]
fn archiving_goes_on_and_disks_stay_flat() {
    let mut site = Site::with_archive(3);
    site.catalog_down = true;
    site.run(120.0);
    assert!((0..3).all(|relay| site.on_disk(relay).len() < 12 * FPS));
    assert!(site.archive.frames(&site.key).len() > 110 * FPS && site.saved().is_empty());
    let held = site.held_twice();
    site.catalog_down = false;
    site.run(2.0);
    assert!(site.saved().covers(&held));
    assert_whole(&mut site);
}

#[test]
fn what_two_disks_held_when_the_camera_left_unconfirmed_is_read_with_or_without_the_catalog() {
    let mut site = Site::new(3);
    site.catalog_down = true;
    site.run(5.0);
    site.kill_camera();
    let Some(Finding::Read(account)) = site.operate(Task::FetchPartial, "").unwrap().pop() else {
        panic!("nothing was read")
    };
    assert!(account.present.covers(&site.held_twice()) && !account.is_whole());
    site.catalog_down = false;
    assert_stays_whole(&mut site);
    assert!(site.verify().present.covers(&site.held_twice()));
}

#[test]
fn a_catalog_that_is_lost_or_put_back_is_rebuilt_with_every_take_and_every_deletion() {
    for (is_backup, is_announced) in [(false, false), (true, false), (true, true)] {
        let mut site = Site::new(4);
        site.record(3.0);
        let (deleted, backup) = (site.key.call.clone(), site.store.clone());
        site.operate(Task::Delete, "").unwrap();
        site.begin_call("yard".parse().unwrap(), &[2, 3]);
        site.record(3.0);
        if is_backup {
            site.store = backup;
        } else {
            site.lose_catalog();
        }
        if is_announced {
            site.rebuild_catalog();
        }
        assert_whole(&mut site);
        site.key.call = deleted;
        assert_eq!(site.listing().kept().count(), 0);
    }
}

#[test]
fn a_camera_leaves_a_home_for_the_catalog_only_if_neither_reaches_it_and_another_relay_does() {
    for (cut_off, moves) in [(1, false), (2, true), (4, false)] {
        let mut site = Site::new(4);
        site.run(2.0);
        (0..cut_off).for_each(|relay| site.relays[relay].catalog_down = true);
        let left = (0..50).find_map(|_| {
            site.run(0.1);
            site.stuck_home()
        });
        assert_eq!(left.map(|relay| relay.0), moves.then_some(1), "with {cut_off} cut off");
    }
}
