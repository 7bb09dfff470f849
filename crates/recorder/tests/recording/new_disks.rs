//! Two disks that are lost together, to which a camera may have turned unknown to its old homes.

use crate::site::Site;

/// The camera saves to `homes` beyond a cut and dies. They lose their disks, and are left switched off.
fn lost_beyond_a_cut(relays: usize, homes: [usize; 2], cut_s: f64) -> Site {
    let mut site = Site::new(relays);
    site.run(3.0);
    site.apart = (0..relays).filter(|relay| !homes.contains(relay)).collect();
    site.set_homes(&homes);
    site.run(8.0);
    site.kill_camera();
    site.run(cut_s);
    homes.into_iter().for_each(|home| site.wipe(home));
    site.apart.clear();
    assert!(site.saved().len() > 200);
    site
}

fn replace(site: &mut Site, relays: &[usize]) {
    relays.iter().for_each(|&relay| site.wipe(relay));
    relays.iter().for_each(|&relay| site.start(relay));
}

#[test]
fn the_doubt_outlasts_restarts_and_the_end_that_relays_give_a_take() {
    for (relays, homes) in [(3, [0, 2]), (4, [2, 0]), (4, [2, 3]), (7, [5, 6])] {
        for (cut_s, between_s) in [(0.0, 0.0), (130.0, 0.0), (0.0, 20.0), (130.0, 140.0)] {
            let mut site = lost_beyond_a_cut(relays, homes, cut_s);
            site.start(homes[0]);
            if between_s > 0.0 {
                site.run(between_s);
                site.start(1);
            }
            site.start(homes[1]);
            for wait_s in [0.0, 5.0, 130.0] {
                site.run(wait_s);
                assert!(!site.verify().is_whole(), "{homes:?} {cut_s} {between_s} {wait_s}");
            }
            (0..relays).for_each(|relay| site.start(relay));
            site.run(5.0);
            assert!(!site.verify().is_whole());
        }
    }
}

#[test]
fn a_reader_sees_the_new_disks_though_the_old_homes_have_not() {
    let mut site = lost_beyond_a_cut(4, [2, 3], 0.0);
    site.cuts = vec![[0, 2], [0, 3], [1, 2], [1, 3]];
    replace(&mut site, &[2, 3]);
    site.run(5.0);
    assert!(!site.verify().is_whole());
}

#[test]
fn backups_that_are_put_back_count_as_lost_disks() {
    let mut site = Site::new(4);
    site.run(3.0);
    let backups = [2, 3].map(|relay| site.relays[relay].disk.clone());
    site.apart = vec![0, 1];
    site.set_homes(&[2, 3]);
    site.run(8.0);
    site.kill_camera();
    site.apart.clear();
    for (relay, backup) in [2, 3].into_iter().zip(backups) {
        site.relays[relay].disk = backup;
        site.start(relay);
    }
    site.run(5.0);
    assert!(!site.verify().is_whole());
}

#[test]
fn disks_that_are_replaced_one_after_another_fail_no_read() {
    for relays in [3, 4, 12] {
        let mut site = Site::new(relays);
        site.run(3.0);
        site.kill_camera();
        for relay in (1..relays).rev() {
            replace(&mut site, &[relay]);
            site.run(10.0);
            assert!(site.verify().is_whole(), "{relay} of {relays}");
        }
    }
}

#[test]
fn relays_that_are_added_or_only_boot_have_lost_no_disk() {
    let mut site = Site::new(8);
    let all = site.members.clone();
    site.members = all[..6].into();
    [6, 7].into_iter().for_each(|relay| site.wipe(relay));
    (0..6).for_each(|relay| site.start(relay));
    site.run(3.0);
    site.kill_camera();
    site.members = all;
    (0..6).for_each(|relay| site.power_off(relay));
    site.wipe(0);
    (0..8).for_each(|relay| site.start(relay));
    for wait_s in [10.0, 130.0] {
        site.run(wait_s);
        assert!(site.verify().is_whole());
    }
}

#[test]
fn two_lost_disks_fail_no_take_that_had_ended_or_goes_on() {
    let abandon = |site: &mut Site| {
        site.kill_camera();
        site.run(130.0);
    };
    for fate in [Site::finish, abandon, |_: &mut Site| {}] {
        let mut site = Site::new(4);
        site.run(3.0);
        fate(&mut site);
        replace(&mut site, &[2, 3]);
        site.run(5.0);
        site.kill_camera();
        for wait_s in [1.0, 130.0] {
            site.run(wait_s);
            assert!(site.verify().is_whole());
        }
    }
}

#[test]
#[should_panic(expected = "saved frames are missing in silence")]
fn known_issue_a_take_ends_early_if_a_home_beyond_a_cut_is_removed_and_the_other_loses_its_disk() {
    let mut site = lost_beyond_a_cut(4, [0, 3], 0.0);
    site.unlist_last();
    site.start(0);
    site.run(10.0);
    let account = site.verify();
    assert!(site.saved().without(&account.present).len() > 150);
    assert!(!account.is_whole(), "saved frames are missing in silence");
}

/// To its homes, the camera may have turned to those two beyond a cut.
#[test]
#[should_panic(expected = "a take with all its frames is not read")]
fn known_issue_an_abandoned_take_fails_reads_if_two_relays_that_were_not_its_homes_lose_their_disks()
 {
    let mut site = Site::new(4);
    site.run(3.0);
    site.kill_camera();
    site.run(1.0);
    assert!(site.verify().is_whole());
    replace(&mut site, &[2, 3]);
    site.run(600.0);
    let account = site.verify();
    assert!(account.manifest.is_closed() && site.saved().contains(0));
    assert!(site.saved().without(&account.present).is_empty());
    assert!(account.is_whole(), "a take with all its frames is not read");
}
