//! Disks and machines that are rolled back, or replaced, where no other relay could see it.

use std::sync::Arc;

use panorelay_proto::member::Member;

use crate::checks::{assert_fails_aloud, assert_missed_aloud, assert_stays_whole, assert_whole};
use crate::site::Site;

/// Two homes go on saving after their snapshots, and are rolled back. They are left switched off.
fn both_homes_rolled_back() -> Site {
    let mut site = Site::new(2);
    site.run(2.0);
    let snapshots = [0, 1].map(|home| site.relays[home].disk.clone());
    site.run(6.0);
    site.kill_camera();
    for (home, snapshot) in snapshots.into_iter().enumerate() {
        site.kill(home);
        site.relays[home].disk = snapshot;
    }
    site.run(10.0);
    site
}

#[test]
fn a_take_fails_aloud_if_both_homes_have_booted_from_snapshots() {
    // When each reaches the catalog, and how long after the first the second boots.
    for (met, lag) in
        [([0.0, 0.0], 0.0), ([0.0, 3.0], 0.0), ([0.0, 2.0], 30.0), ([200.0, 0.0], 0.0)]
    {
        for does_second_reach_it in [true, false] {
            let mut site = both_homes_rolled_back();
            for home in [0, 1] {
                site.relays[home].catalog_down = true;
                site.start(home);
                site.run(1.0);
                site.kill(home);
            }
            site.start(0);
            if lag == 0.0 {
                site.start(1);
            }
            site.run(met[0]);
            site.relays[0].catalog_down = false;
            if lag > 0.0 {
                site.run(lag);
                site.start(1);
            }
            site.run(met[1]);
            site.relays[1].catalog_down = !does_second_reach_it;
            for seconds in [0.0, 10.0, 130.0, 10.0] {
                site.run(seconds);
                assert_missed_aloud(&mut site);
                site.start_all();
            }
        }
    }
}

/// Relay 2 goes down. Then 0 and 1 save a take alone, and go down.
fn go_on_beyond_a_snapshot(site: &mut Site) {
    site.run(70.0);
    site.kill(2);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(5.0);
    site.kill_camera();
    assert!(!site.saved().is_empty());
    (0..2).for_each(|relay| site.kill(relay));
}

#[test]
fn a_machine_that_was_rolled_back_with_its_memory_and_clock_hides_no_take_and_is_refilled() {
    for can_meet in [true, false] {
        let mut site = Site::new(3);
        site.run(2.0);
        site.kill_camera();
        let (recorder, disk) = (site.relays[0].recorder.take(), site.relays[0].disk.clone());
        site.start(0);
        go_on_beyond_a_snapshot(&mut site);
        (site.relays[0].recorder, site.relays[0].disk) = (recorder, disk);
        site.start(2);
        site.run(if can_meet { 10.0 } else { 0.0 });
        assert_missed_aloud(&mut site);
        site.start(1);
        site.run(10.0);
        site.kill(1);
        assert_whole(&mut site);
    }
}

#[test]
fn a_snapshot_hides_no_take_whether_or_not_it_has_met_another_relay() {
    for is_stuck in [false, true] {
        let mut site = Site::new(3);
        site.run(2.0);
        site.kill_camera();
        let disk = site.relays[0].disk.clone();
        go_on_beyond_a_snapshot(&mut site);
        site.relays[0].disk = disk;
        site.start(2);
        site.run(5.0);
        site.apart = if is_stuck { vec![0] } else { Vec::new() };
        site.start(0);
        site.run(5.0);
        site.apart.clear();
        assert_missed_aloud(&mut site);
    }
}

#[test]
fn no_power_cut_and_no_step_of_a_wall_clock_looks_like_a_rollback() {
    for (relays, step) in (0..24).map(|step| (2 + step % 3, step)) {
        let mut site = Site::new(relays);
        for round in 0..3 {
            for relay in 0..relays {
                site.set_wall_clock(relay, 1_000_000 * ((step + relay + round) % 4) as u64);
            }
            site.run(3.0 + 0.13 * step as f64);
            // Their last writes are never synced.
            site.relays.iter_mut().for_each(|relay| relay.disk_stuck = true);
            site.run(1.0);
            site.kill_camera();
            (0..relays).for_each(|relay| site.start(relay));
            site.relays.iter_mut().for_each(|relay| relay.disk_stuck = false);
        }
        site.run(10.0);
        assert!(site.verify().is_whole(), "step {step}");
    }
}

#[test]
fn a_new_disk_is_not_taken_for_an_old_one() {
    let mut site = both_homes_rolled_back();
    (0..2).for_each(|home| site.wipe(home));
    (0..2).for_each(|home| site.start(home));
    site.outputs.clear();
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(3.0);
    site.kill_camera();
    (0..2).for_each(|home| site.start(home));
    assert!(site.verify().is_whole());
}

#[test]
fn snapshots_of_disks_that_had_no_takes_yet_count_as_lost_disks_too() {
    let mut site = Site::new(4);
    site.apart = vec![2, 3];
    site.run(1.0);
    let snapshots = [2, 3].map(|relay| site.relays[relay].disk.clone());
    site.apart.clear();
    site.run(5.0);
    site.apart = vec![0, 1];
    site.set_homes(&[2, 3]);
    site.run(8.0);
    site.kill_camera();
    for (relay, snapshot) in [2, 3].into_iter().zip(snapshots) {
        site.kill(relay);
        site.relays[relay].disk = snapshot;
    }
    site.run(10.0);
    (2..4).for_each(|relay| site.start(relay));
    site.apart.clear();
    site.run(10.0);
    let account = site.verify();
    assert!(site.saved().without(&account.present).len() > 150);
    assert!(!account.is_whole(), "saved frames are missing in silence");
}

/// The camera saves to relays 2 and 3 beyond a cut, which are then switched off.
fn save_beyond_a_cut(site: &mut Site) {
    site.apart = vec![0, 1];
    site.set_homes(&[2, 3]);
    site.run(8.0);
    site.kill_camera();
    (2..4).for_each(|relay| site.kill(relay));
}

#[test]
fn a_snapshot_does_not_pass_for_the_disk_that_outlived_another() {
    for wait_s in [0.01, 1.0, 30.0] {
        let mut site = Site::new(4);
        site.run(3.0);
        let old = site.relays[3].disk.clone();
        save_beyond_a_cut(&mut site);
        site.apart.clear();
        site.replace_disks(&[2]);
        site.run(8.0);
        site.relays[3].disk = old;
        site.start(3);
        site.run(wait_s);
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn nor_does_a_snapshot_that_is_cut_off_from_the_old_homes() {
    for cut_off_s in [0.0, 20.0] {
        let mut site = Site::new(4);
        site.run(3.0);
        let old = site.relays[3].disk.clone();
        site.run(12.0);
        save_beyond_a_cut(&mut site);
        site.apart.clear();
        site.replace_disks(&[2]);
        site.run(8.0);
        site.relays[3].disk = old;
        site.start(3);
        site.cuts = vec![[0, 3], [1, 3]];
        site.run(cut_off_s);
        site.cuts.clear();
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn a_boot_and_two_new_disks_of_relays_that_were_not_its_homes_fail_no_take() {
    let mut site = Site::new(4);
    site.run(3.0);
    site.kill_camera();
    site.kill(3);
    site.replace_disks(&[2]);
    site.run(8.0);
    site.start(3);
    site.run(9.0);
    site.replace_disks(&[3]);
    assert_stays_whole(&mut site);
}

/// A cluster of so many relays, and the member list that it will have with four.
fn with_the_first(relays: usize) -> (Site, Arc<[Member]>) {
    let mut all = Arc::default();
    let site = Site::prepared(4, |site| {
        all = site.members.clone();
        site.members = site.members[..relays].into();
    });
    (site, all)
}

/// Relays 2 and 3 join while the homes are cut off for so long, and are switched off before those
/// list them, as lost. The camera saves to them, or else dies first. Returns their entries.
fn join_beyond_a_cut(cut_s: f64, is_saved_to: bool) -> (Site, Arc<[Member]>) {
    let (mut site, all) = with_the_first(2);
    site.run(3.0);
    (site.members, site.apart) = (all.clone(), vec![0, 1]);
    (2..4).for_each(|relay| site.start(relay));
    if is_saved_to {
        save_beyond_a_cut(&mut site);
    } else {
        site.kill_camera();
        site.run(1.0);
        (2..4).for_each(|relay| site.kill(relay));
    }
    site.run(cut_s);
    site.apart.clear();
    (2..4).for_each(|relay| site.list_as_gone(relay));
    site.run(5.0);
    (site, all)
}

/// The others still list it as lost.
fn come_back(site: &mut Site, relay: usize, all: &Arc<[Member]>) {
    let listed = std::mem::replace(&mut site.members, all.clone());
    site.start(relay);
    site.members = listed;
}

#[test]
fn new_disks_count_of_relays_that_joined_beyond_the_cut() {
    for (cut_s, wait_s, between_s) in
        [(0.0, 0.0, 0.0), (0.0, 0.0, 8.0), (0.0, 30.0, 0.0), (130.0, 0.0, 8.0)]
    {
        let (mut site, all) = join_beyond_a_cut(cut_s, true);
        (2..4).for_each(|relay| site.wipe(relay));
        for relay in 2..4 {
            come_back(&mut site, relay, &all);
            site.run(wait_s);
            site.relist(relay, |it| *it = all[relay].clone());
            site.run(between_s);
        }
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn a_reader_sees_those_new_disks_though_the_old_homes_have_not() {
    let (mut site, _) = join_beyond_a_cut(0.0, true);
    site.cuts = vec![[0, 2], [0, 3], [1, 2], [1, 3]];
    site.replace_disks(&[2, 3]);
    assert!(!site.verify().is_whole());
}

#[test]
fn relays_that_joined_beyond_a_cut_cast_no_doubt_if_one_has_kept_its_disk() {
    for wiped in [None, Some(2), Some(3)] {
        let (mut site, all) = join_beyond_a_cut(0.0, false);
        wiped.into_iter().for_each(|relay| site.wipe(relay));
        for relay in 2..4 {
            come_back(&mut site, relay, &all);
            site.relist(relay, |it| *it = all[relay].clone());
        }
        assert_stays_whole(&mut site);
    }
}

fn lose_a_known_home_and_one_that_joined(order: [usize; 2], do_homes_restart: bool) {
    let (mut site, all) = with_the_first(3);
    site.run(3.0);
    (site.members, site.apart) = (all.clone(), vec![0, 1]);
    site.relays[2].recorder.as_mut().unwrap().set_members(all.clone());
    site.start(3);
    save_beyond_a_cut(&mut site);
    site.run(130.0);
    site.apart.clear();
    site.list_as_gone(3);
    (0..2).filter(|_| do_homes_restart).for_each(|home| site.start(home));
    for relay in order {
        site.wipe(relay);
        come_back(&mut site, relay, &all);
        site.relist(relay, |it| *it = all[relay].clone());
        site.run(8.0);
    }
    assert_fails_aloud(&mut site);
}

#[test]
fn a_take_that_was_ended_before_one_of_its_last_homes_was_listed_fails_aloud_too() {
    lose_a_known_home_and_one_that_joined([2, 3], false);
    lose_a_known_home_and_one_that_joined([3, 2], false);
}

#[test]
fn a_take_fails_aloud_if_homes_that_never_listed_its_last_ones_restart() {
    lose_a_known_home_and_one_that_joined([2, 3], true);
}

#[test]
fn a_take_fails_aloud_though_no_other_relay_knew_of_the_first_disks_of_its_homes() {
    let (mut site, all) = join_beyond_a_cut(0.0, true);
    (2..4).for_each(|relay| site.relist(relay, |it| *it = all[relay].clone()));
    site.replace_disks(&[2, 3]);
    assert_fails_aloud(&mut site);
}

#[test]
fn an_ended_take_stays_whole_when_two_relays_are_added_under_used_numbers() {
    let mut site = Site::new(4);
    site.record(3.0);
    let all = site.members.clone();
    (0..4).for_each(|relay| site.wipe(relay));
    site.members = all[..2].into();
    site.start_all();
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(7.0);
    site.kill_camera();
    site.run(130.0);
    assert!(site.verify().is_whole());
    site.members = all;
    (2..4).for_each(|relay| site.start(relay));
    site.relist(2, |_| ());
    assert_stays_whole(&mut site);
}

#[test]
fn a_listing_never_counts_a_copy_that_went_with_a_rollback() {
    for has_memory in [true, false] {
        let [mut site, mut past] = [Site::with_two_copies(2), Site::with_two_copies(2)];
        past.run(3.0);
        site.record(6.0);
        site.run(30.0);
        site.kill(0);
        site.relays[0] = past.relays.remove(0);
        if !has_memory {
            site.start(0);
        }
        site.cuts.push([0, 1]);
        for _ in 0..20 {
            let listing = site.listing();
            let single = listing.expected(&listing.takes[&site.key]).single;
            let gone = site.saved().without(&site.on_disk(0));
            assert!(!gone.is_empty() && single.covers(&gone), "{single} lack a copy, not {gone}");
            site.run(0.1);
        }
    }
}
