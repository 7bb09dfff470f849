//! Two disks that are lost together, to which a camera may have turned unknown to its old homes.

use panorelay_proto::placement;
use panorelay_recorder::Unread;

use crate::checks::{assert_fails_aloud, assert_stays_whole};
use crate::site::Site;

pub fn lost_beyond_a_cut(relays: usize, homes: [usize; 2], cut_s: f64) -> Site {
    lose_beyond_a_cut(Site::new(relays), homes, cut_s)
}

/// The camera saves to `homes` beyond a cut and dies. They lose their disks, and are left switched off.
pub fn lose_beyond_a_cut(mut site: Site, homes: [usize; 2], cut_s: f64) -> Site {
    let relays = site.relays.len();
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

#[test]
fn the_loss_outlasts_restarts_and_the_end_that_relays_give_a_take() {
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
    site.replace_disks(&[2, 3]);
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
fn disks_that_were_replaced_in_turn_fail_no_read_once_the_homes_restart() {
    let mut site = Site::new(4);
    site.run(7.0);
    site.kill_camera();
    for relay in 2..4 {
        site.replace_disks(&[relay]);
        site.run(12.0);
    }
    assert!(site.verify().is_whole());
    for home in 0..2 {
        site.kill(home);
        site.start(home);
        site.run(2.0);
    }
    assert_stays_whole(&mut site);
}

#[test]
fn disks_that_are_replaced_one_after_another_fail_no_read() {
    for relays in [3, 4, 12] {
        let mut site = Site::new(relays);
        site.run(3.0);
        site.kill_camera();
        for relay in (1..relays).rev() {
            site.replace_disks(&[relay]);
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
    (0..6).for_each(|relay| site.kill(relay));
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
        site.replace_disks(&[2, 3]);
        site.run(5.0);
        site.kill_camera();
        for wait_s in [1.0, 130.0] {
            site.run(wait_s);
            assert!(site.verify().is_whole());
        }
    }
}

#[test]
fn a_take_fails_aloud_if_a_home_beyond_a_cut_is_removed_and_the_other_loses_its_disk() {
    let mut site = lost_beyond_a_cut(4, [0, 3], 0.0);
    site.unlist_last();
    site.start(0);
    site.run(10.0);
    let account = site.verify();
    assert!(site.saved().without(&account.present).len() > 150);
    assert!(!account.is_whole(), "saved frames are missing in silence");
}

#[test]
fn new_disks_count_though_their_relays_had_long_been_listed_as_lost() {
    for (down_s, restarts) in [(5.0, false), (5.0, true), (200.0, false), (200.0, true)] {
        let mut site = lost_beyond_a_cut(5, [3, 4], 0.0);
        let working = site.members.clone();
        [3, 4].into_iter().for_each(|relay| site.list_as_gone(relay));
        (0..3).filter(|_| restarts).for_each(|relay| site.start(relay));
        site.run(down_s);
        for relay in [3, 4] {
            site.relist(relay, |it| *it = working[relay].clone());
            site.start(relay);
            site.run(10.0);
        }
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn relays_that_were_lost_before_a_take_began_cast_no_doubt_on_it() {
    let mut site = Site::new(5);
    site.run(3.0);
    site.finish();
    let working = site.members.clone();
    for relay in [3, 4] {
        site.wipe(relay);
        site.list_as_gone(relay);
    }
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(3.0);
    site.kill_camera();
    site.run(130.0);
    for relay in [3, 4] {
        site.relist(relay, |it| *it = working[relay].clone());
        site.start(relay);
    }
    assert_stays_whole(&mut site);
}

#[test]
fn new_disks_count_in_the_cameras_region_whatever_their_rank_in_the_whole_cluster() {
    let mut site = Site::new(16);
    let ranked = placement::rank(&site.key.call, &site.members, 16);
    let last = ranked.iter().rev().map(|member| member.id.0 as usize).filter(|&relay| relay > 1);
    let homes: [usize; 2] = Vec::from_iter(last.take(2)).try_into().unwrap();
    for relay in [0, 1, homes[0], homes[1]] {
        site.relist(relay, |it| it.region = "north".into());
    }
    (0..16).for_each(|relay| site.kill(relay));
    (0..16).for_each(|relay| site.start(relay));
    site.run(3.0);
    let mut site = lose_beyond_a_cut(site, homes, 0.0);
    site.replace_disks(&homes);
    assert_fails_aloud(&mut site);
}

#[test]
fn new_disks_count_of_candidates_that_had_shared_no_take_with_the_homes() {
    let mut site = Site::new(8);
    site.run(20.0);
    for home in 0..2 {
        site.kill(home);
        site.start(home);
        site.run(10.0);
    }
    let ranked = placement::rank(&site.key.call, &site.members, 8);
    let last = ranked.iter().rev().map(|member| member.id.0 as usize).filter(|&relay| relay > 1);
    let homes: [usize; 2] = Vec::from_iter(last.take(2)).try_into().unwrap();
    let mut site = lose_beyond_a_cut(site, homes, 0.0);
    site.replace_disks(&homes);
    assert_fails_aloud(&mut site);
}

#[test]
fn a_power_cut_at_any_moment_hides_no_loss() {
    for steps in 0..60 {
        let mut site = lost_beyond_a_cut(3, [0, 2], 0.0);
        site.replace_disks(&[0]);
        site.run(10.0);
        site.start(2);
        site.run(f64::from(steps) * 0.01);
        site.relays.iter_mut().for_each(|relay| relay.syncs_stuck = true);
        site.run(6.0);
        (0..3).for_each(|relay| site.kill(relay));
        site.relays.iter_mut().for_each(|relay| relay.syncs_stuck = false);
        (0..3).for_each(|relay| site.start(relay));
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn a_refilled_home_does_not_vouch_for_an_end_that_the_other_has_yet_to_doubt() {
    let mut site = lost_beyond_a_cut(4, [0, 3], 0.0);
    site.start(0);
    site.run(20.0);
    site.kill(1);
    site.start(3);
    site.run(10.0);
    // Relays 0 and 3 have never heard it with their new disks, unless it returns. It is given up.
    site.set_members([0, 2, 3].map(|relay| site.members[relay].clone()).into());
    assert_fails_aloud(&mut site);
}

#[test]
fn a_take_that_could_not_be_read_when_the_disks_were_lost_fails_aloud_once_it_can() {
    let mut site = lost_beyond_a_cut(3, [0, 2], 0.0);
    site.kill(1);
    site.start_unread(1, Unread { takes: [site.key.clone()].into(), ..Unread::default() });
    site.replace_disks(&[0, 2]);
    site.run(10.0);
    site.start(1);
    assert_fails_aloud(&mut site);
}

#[test]
fn a_take_that_goes_on_after_the_first_loss_is_not_doubted_at_the_second() {
    let mut site = Site::new(4);
    site.run(3.0);
    site.wipe(3);
    site.replace_disks(&[2]);
    site.run(10.0);
    site.kill_camera();
    site.start(3);
    assert_stays_whole(&mut site);
}

#[test]
fn a_loss_that_shows_after_a_take_was_archived_outlasts_its_homes() {
    let mut site = Site::with_archive(5);
    (3..5).for_each(|relay| site.relays[relay].archive_down = true);
    let mut site = lose_beyond_a_cut(site, [3, 4], 0.0);
    (3..5).for_each(|relay| site.relays[relay].archive_down = false);
    site.start(3);
    site.run(300.0);
    assert!(site.on_disk(0).is_empty() && site.on_disk(1).is_empty());
    site.start(4);
    site.run(10.0);
    assert!(!crate::doubt::is_whole_in_archive_alone(&site));
    // Both homes leave the cluster.
    (0..2).for_each(|relay| site.kill(relay));
    site.set_members(site.members[2..].into());
    assert_fails_aloud(&mut site);
}

#[test]
fn a_take_fails_aloud_if_its_camera_came_back_to_other_homes_and_both_lose_their_disks() {
    let mut site = Site::new(4);
    site.run(3.0);
    site.without_camera(|site| site.run(130.0));
    site.apart = vec![0, 1];
    site.set_homes(&[2, 3]);
    site.run(8.0);
    site.kill_camera();
    site.replace_disks(&[2, 3]);
    site.apart.clear();
    assert_fails_aloud(&mut site);
}

#[test]
fn an_abandoned_take_is_whole_if_two_relays_that_were_not_its_homes_lose_their_disks() {
    let mut site = Site::new(4);
    site.run(3.0);
    site.kill_camera();
    site.run(1.0);
    assert!(site.verify().is_whole());
    site.replace_disks(&[2, 3]);
    site.run(600.0);
    let account = site.verify();
    assert!(account.manifest.is_closed() && site.saved().contains(0));
    assert!(site.saved().without(&account.present).is_empty());
    assert!(account.is_whole(), "a take with all its frames is not read");
}
