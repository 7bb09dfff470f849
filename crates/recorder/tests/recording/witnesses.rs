//! Disks and machines that are rolled back, and the peers and the etcd that know how far they had come.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::member::{Member, RelayId};
use panorelay_recorder::MemoryDisk;

use crate::new_disks::{assert_fails_aloud, assert_stays_whole, list_as_lost, relist, replace};
use crate::partitions::listing;
use crate::site::Site;

/// The stamps in etcd.
#[derive(Default)]
struct Etcd(BTreeMap<RelayId, u64>);

impl Etcd {
    /// These relays read it, and then write to it.
    fn meet(&mut self, site: &mut Site, relays: &[usize]) {
        for &relay in relays {
            site.relays[relay].recorder.as_mut().unwrap().set_etcd_stamps(self.0.clone());
        }
        site.run(0.5);
        for &relay in relays {
            let stamp = site.relays[relay].recorder.as_ref().unwrap().stamp_for_etcd();
            self.0.extend(stamp.map(|it| (RelayId(relay as u32), it)));
        }
    }
}

fn snapshot(site: &Site, relay: usize) -> MemoryDisk {
    let mut disk = site.relays[relay].disk.clone();
    disk.is_restored = false;
    disk
}

fn boot(site: &mut Site, relay: usize) {
    site.power_off(relay);
    site.start(relay);
}

/// Two homes go on saving after their snapshots, and are rolled back. They are left switched off.
fn both_homes_rolled_back() -> (Site, Etcd) {
    let (mut site, mut etcd) = (Site::new(2), Etcd::default());
    site.run(2.0);
    let snapshots = [0, 1].map(|home| snapshot(&site, home));
    site.run(6.0);
    etcd.meet(&mut site, &[0, 1]);
    site.kill_camera();
    for (home, snapshot) in snapshots.into_iter().enumerate() {
        site.power_off(home);
        site.relays[home].disk = snapshot;
    }
    site.run(10.0);
    (site, etcd)
}

#[test]
fn etcd_shows_that_both_homes_have_booted_from_snapshots() {
    // When each meets etcd, if it does, and how long after the first the second boots.
    for (met, lag) in
        [([0.0, 0.0], 0.0), ([0.0, 3.0], 0.0), ([0.0, 2.0], 30.0), ([200.0, 0.0], 0.0)]
    {
        for has_second_etcd in [true, false] {
            let (mut site, mut etcd) = both_homes_rolled_back();
            // The new stamps that they give their disks hide nothing.
            for home in [0, 1] {
                site.start(home);
                site.run(1.0);
                site.power_off(home);
            }
            site.start(0);
            if lag == 0.0 {
                site.start(1);
            }
            site.run(met[0]);
            etcd.meet(&mut site, &[0]);
            if lag > 0.0 {
                site.run(lag);
                site.start(1);
            }
            site.run(met[1]);
            etcd.meet(&mut site, if has_second_etcd { &[1] } else { &[] });
            for seconds in [0.0, 10.0, 130.0, 10.0] {
                site.run(seconds);
                assert!(!site.verify().is_whole(), "{met:?}, {lag}, {has_second_etcd}, {seconds}");
                (0..2).for_each(|home| boot(&mut site, home));
            }
        }
    }
}

#[test]
fn etcd_shows_that_both_homes_have_gone_on_from_snapshots_of_their_memory() {
    for is_clock_set in [false, true] {
        let (_, mut etcd) = both_homes_rolled_back();
        let mut past = Site::new(2);
        past.run(2.0);
        past.kill_camera();
        if is_clock_set {
            for recorder in past.relays.iter_mut().flat_map(|relay| &mut relay.recorder) {
                [0, 60_000].into_iter().for_each(|ms| recorder.set_calendar(past.now, ms));
            }
            past.run(20.0);
        }
        etcd.meet(&mut past, &[0, 1]);
        for seconds in [0.0, 130.0] {
            past.run(seconds);
            assert!(!past.verify().is_whole(), "nothing shows that the machines are old");
        }
    }
}

/// Relay 2 hears a later stamp of relay 0 and goes down. Then 0 and 1 save a take alone, and go down.
fn go_on_beyond_a_snapshot(site: &mut Site) {
    site.run(70.0);
    site.kill(2);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(5.0);
    site.kill_camera();
    assert!(!site.saved().is_empty());
    (0..2).for_each(|relay| site.power_off(relay));
}

#[test]
fn a_peer_shows_that_a_machine_was_rolled_back_with_its_memory_and_clock() {
    for can_meet in [true, false] {
        let mut site = Site::new(3);
        site.run(2.0);
        site.kill_camera();
        let (recorder, disk) = (site.relays[0].recorder.take(), snapshot(&site, 0));
        site.start(0);
        go_on_beyond_a_snapshot(&mut site);
        (site.relays[0].recorder, site.relays[0].disk) = (recorder, disk);
        site.start(2);
        // Otherwise only the reader can see it.
        site.run(if can_meet { 10.0 } else { 0.0 });
        assert!(listing(&mut site).may_hide_takes(), "a take is missed in silence");
        site.start(1);
        site.run(10.0);
        site.kill(1);
        assert!(!listing(&mut site).may_hide_takes());
    }
}

#[test]
fn a_peer_shows_a_snapshot_from_before_disks_had_stamps_and_a_reader_need_not_wait_for_that() {
    for is_stuck in [false, true] {
        let mut site = Site::new(3);
        site.run(2.0);
        site.kill_camera();
        let mut disk = snapshot(&site, 0);
        disk.stamps = Default::default();
        go_on_beyond_a_snapshot(&mut site);
        // As at the first start after an upgrade, nothing on its host casts doubt on it.
        (site.relays[0].remembered, site.relays[0].disk) = (Some(disk.stamp), disk);
        site.relays[0].disk.is_behind = false;
        site.start(2);
        site.run(5.0);
        site.apart = if is_stuck { vec![0] } else { Vec::new() };
        site.start(0);
        site.run(5.0);
        assert_eq!(site.relays[0].disk.is_restored, !is_stuck);
        site.apart.clear();
        assert!(listing(&mut site).may_hide_takes(), "a take is missed in silence");
    }
}

#[test]
fn no_power_cut_and_no_step_of_a_calendar_looks_like_a_rollback() {
    for (relays, step) in (0..24).map(|step| (2 + step % 3, step)) {
        let (mut site, mut etcd) = (Site::new(relays), Etcd::default());
        let all = Vec::from_iter(0..relays);
        for round in 0..3 {
            for (relay, it) in site.relays.iter_mut().enumerate() {
                let calendar_ms = 1_000_000 * ((step + relay + round) % 4) as u64;
                it.recorder.as_mut().unwrap().set_calendar(site.now, calendar_ms);
            }
            site.run(3.0 + 0.13 * step as f64);
            // Their last stamps are never synced.
            site.relays.iter_mut().for_each(|relay| relay.disk_stuck = true);
            site.run(1.0);
            etcd.meet(&mut site, &all);
            assert!(site.relays.iter().all(|relay| !relay.disk.is_restored));
            site.kill_camera();
            (0..relays).for_each(|relay| boot(&mut site, relay));
            site.relays.iter_mut().for_each(|relay| relay.disk_stuck = false);
            etcd.meet(&mut site, &all);
        }
        site.run(10.0);
        assert!(site.verify().is_whole(), "step {step}");
    }
}

#[test]
fn a_new_disk_is_not_taken_for_an_old_one_by_the_stamps_of_the_last() {
    let (mut site, mut etcd) = both_homes_rolled_back();
    (0..2).for_each(|home| site.wipe(home));
    (0..2).for_each(|home| site.start(home));
    site.outputs.clear();
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(3.0);
    site.kill_camera();
    (0..2).for_each(|home| boot(&mut site, home));
    etcd.meet(&mut site, &[0, 1]);
    assert!(site.verify().is_whole());
}

#[test]
fn an_idle_disk_has_no_new_stamp_for_etcd() {
    let (mut site, mut etcd) = (Site::new(2), Etcd::default());
    site.run(2.0);
    site.kill_camera();
    site.run(150.0);
    etcd.meet(&mut site, &[0, 1]);
    let before = etcd.0.clone();
    site.run(200.0);
    etcd.meet(&mut site, &[0, 1]);
    assert!(before.len() == 2 && etcd.0 == before);
}

#[test]
fn snapshots_of_disks_that_had_no_takes_yet_count_as_lost_disks_too() {
    let (mut site, mut etcd) = (Site::new(4), Etcd::default());
    site.apart = vec![2, 3];
    site.run(1.0);
    let snapshots = [2, 3].map(|relay| snapshot(&site, relay));
    site.apart.clear();
    site.run(5.0);
    site.apart = vec![0, 1];
    site.set_homes(&[2, 3]);
    site.run(8.0);
    site.kill_camera();
    etcd.meet(&mut site, &[2, 3]);
    for (relay, snapshot) in [2, 3].into_iter().zip(snapshots) {
        site.power_off(relay);
        site.relays[relay].disk = snapshot;
    }
    site.run(10.0);
    (2..4).for_each(|relay| site.start(relay));
    etcd.meet(&mut site, &[2, 3]);
    site.apart.clear();
    site.run(10.0);
    let account = site.verify();
    assert!(site.saved().without(&account.present).len() > 150);
    assert!(!account.is_whole(), "saved frames are missing in silence");
}

#[test]
fn a_listing_waits_for_the_stamps_that_are_on_their_way_from_etcd() {
    let (mut site, mut etcd) = both_homes_rolled_back();
    let set_awaiting = |site: &mut Site, is_awaiting| {
        let recorders = site.relays.iter_mut().flat_map(|relay| &mut relay.recorder);
        recorders.for_each(|recorder| recorder.await_etcd_stamps(is_awaiting));
    };
    (0..2).for_each(|home| site.start(home));
    set_awaiting(&mut site, true);
    let read = site.verify_while(|site| {
        site.run(2.0);
        etcd.meet(site, &[0, 1]);
        set_awaiting(site, false);
    });
    assert!(read.silent.is_empty() && !read.is_whole(), "the read has not waited");
}

/// Starts a relay that has an etcd, and has waited for its stamps in vain.
fn start_before_etcd(site: &mut Site, relay: usize) {
    site.start(relay);
    let recorder = site.relays[relay].recorder.as_mut().unwrap();
    recorder.await_etcd_stamps(true);
    recorder.await_etcd_stamps(false);
}

/// The camera saves to relays 2 and 3 beyond a cut, which are then switched off.
fn save_beyond_a_cut(site: &mut Site, etcd: &mut Etcd) {
    site.apart = vec![0, 1];
    site.set_homes(&[2, 3]);
    site.run(8.0);
    site.kill_camera();
    etcd.meet(site, &[2, 3]);
    (2..4).for_each(|relay| site.power_off(relay));
}

#[test]
fn a_snapshot_that_is_yet_to_be_caught_out_does_not_pass_for_the_disk_that_outlived_another() {
    for etcd_after_s in [0.01, 1.0, 30.0] {
        let (mut site, mut etcd) = (Site::new(4), Etcd::default());
        site.run(3.0);
        let old = snapshot(&site, 3);
        save_beyond_a_cut(&mut site, &mut etcd);
        site.apart.clear();
        replace(&mut site, &[2]);
        site.run(8.0);
        site.relays[3].disk = old;
        start_before_etcd(&mut site, 3);
        site.run(etcd_after_s);
        etcd.meet(&mut site, &[3]);
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn nor_does_a_snapshot_that_the_old_homes_themselves_catch_out() {
    for cut_off_s in [0.0, 20.0] {
        let mut site = Site::new(4);
        site.run(3.0);
        let old = snapshot(&site, 3);
        site.run(12.0);
        save_beyond_a_cut(&mut site, &mut Etcd::default());
        site.apart.clear();
        replace(&mut site, &[2]);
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
fn a_disk_that_etcd_has_found_no_fault_with_after_a_boot_has_outlived_another() {
    let (mut site, mut etcd) = (Site::new(4), Etcd::default());
    site.run(3.0);
    site.kill_camera();
    etcd.meet(&mut site, &[0, 1, 2, 3]);
    site.power_off(3);
    replace(&mut site, &[2]);
    site.run(8.0);
    start_before_etcd(&mut site, 3);
    etcd.meet(&mut site, &[2, 3]);
    site.run(9.0);
    replace(&mut site, &[3]);
    assert_stays_whole(&mut site);
}

/// Relays 2 and 3 join while the homes are cut off for so long, and are switched off before those
/// list them, as lost. The camera saves to them, or else dies first. Returns their entries.
fn join_beyond_a_cut(cut_s: f64, is_saved_to: bool) -> (Site, Etcd, Arc<[Member]>) {
    let (mut site, mut etcd) = (Site::new(4), Etcd::default());
    let all = site.members.clone();
    (0..4).for_each(|relay| site.wipe(relay));
    site.members = all[..2].into();
    (0..2).for_each(|home| site.start(home));
    site.run(3.0);
    (site.members, site.apart) = (all.clone(), vec![0, 1]);
    (2..4).for_each(|relay| site.start(relay));
    if is_saved_to {
        save_beyond_a_cut(&mut site, &mut etcd);
    } else {
        site.kill_camera();
        site.run(1.0);
        etcd.meet(&mut site, &[2, 3]);
        (2..4).for_each(|relay| site.power_off(relay));
    }
    site.run(cut_s);
    site.apart.clear();
    (2..4).for_each(|relay| list_as_lost(&mut site, relay));
    site.run(5.0);
    (site, etcd, all)
}

/// The others still list it as lost.
fn return_before_etcd(site: &mut Site, relay: usize, all: &Arc<[Member]>) {
    let listed = std::mem::replace(&mut site.members, all.clone());
    start_before_etcd(site, relay);
    site.members = listed;
}

#[test]
fn new_disks_count_of_relays_that_joined_beyond_the_cut() {
    for (cut_s, etcd_after_s, between_s) in
        [(0.0, 0.0, 0.0), (0.0, 0.0, 8.0), (0.0, 30.0, 0.0), (130.0, 0.0, 8.0)]
    {
        let (mut site, mut etcd, all) = join_beyond_a_cut(cut_s, true);
        (2..4).for_each(|relay| site.wipe(relay));
        for relay in 2..4 {
            return_before_etcd(&mut site, relay, &all);
            site.run(etcd_after_s);
            etcd.meet(&mut site, &[relay]);
            relist(&mut site, relay, |it| *it = all[relay].clone());
            site.run(between_s);
        }
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn a_reader_sees_those_new_disks_though_the_old_homes_have_not() {
    let (mut site, mut etcd, _) = join_beyond_a_cut(0.0, true);
    site.cuts = vec![[0, 2], [0, 3], [1, 2], [1, 3]];
    replace(&mut site, &[2, 3]);
    etcd.meet(&mut site, &[2, 3]);
    assert!(!site.verify().is_whole());
}

#[test]
fn relays_that_joined_beyond_a_cut_cast_no_doubt_if_one_has_kept_its_disk() {
    for wiped in [None, Some(2), Some(3)] {
        let (mut site, mut etcd, all) = join_beyond_a_cut(0.0, false);
        wiped.into_iter().for_each(|relay| site.wipe(relay));
        for relay in 2..4 {
            return_before_etcd(&mut site, relay, &all);
            etcd.meet(&mut site, &[relay]);
            relist(&mut site, relay, |it| *it = all[relay].clone());
        }
        assert_stays_whole(&mut site);
    }
}

/// The homes end the take, since only one of the members that they know is out of reach.
fn lose_a_known_home_and_one_that_joined(order: [usize; 2], do_homes_restart: bool) {
    let (mut site, mut etcd) = (Site::new(4), Etcd::default());
    let all = site.members.clone();
    (0..4).for_each(|relay| site.wipe(relay));
    site.members = all[..3].into();
    (0..3).for_each(|relay| site.start(relay));
    site.run(3.0);
    (site.members, site.apart) = (all.clone(), vec![0, 1]);
    site.relays[2].recorder.as_mut().unwrap().set_members(all.clone());
    site.start(3);
    save_beyond_a_cut(&mut site, &mut etcd);
    site.run(130.0);
    site.apart.clear();
    list_as_lost(&mut site, 3);
    (0..2).filter(|_| do_homes_restart).for_each(|home| site.start(home));
    for relay in order {
        site.wipe(relay);
        return_before_etcd(&mut site, relay, &all);
        etcd.meet(&mut site, &[relay]);
        relist(&mut site, relay, |it| *it = all[relay].clone());
        site.run(8.0);
    }
    assert_fails_aloud(&mut site);
}

#[test]
fn a_take_that_was_ended_before_one_of_its_last_homes_was_listed_is_doubted_too() {
    lose_a_known_home_and_one_that_joined([2, 3], false);
    lose_a_known_home_and_one_that_joined([3, 2], false);
}

#[test]
#[should_panic(expected = "saved frames are missing in silence")]
fn known_issue_a_take_ends_early_if_homes_that_ended_it_without_listing_its_last_ones_restart() {
    lose_a_known_home_and_one_that_joined([2, 3], true);
}

/// On a static list, say. Nothing tells them from two relays that are listed before their first start.
#[test]
#[should_panic(expected = "saved frames are missing in silence")]
fn known_issue_a_take_ends_early_if_nothing_else_knew_of_the_first_disks_of_its_homes() {
    let (mut site, _, all) = join_beyond_a_cut(0.0, true);
    (2..4).for_each(|relay| relist(&mut site, relay, |it| *it = all[relay].clone()));
    replace(&mut site, &[2, 3]);
    assert_fails_aloud(&mut site);
}

/// Etcd still has the stamps of the relays that once had those numbers.
#[test]
#[should_panic(expected = "a take with all its frames is not read")]
fn known_issue_an_ended_take_fails_reads_once_two_relays_are_added_under_used_numbers() {
    let (mut earlier, mut etcd) = (Site::new(4), Etcd::default());
    earlier.run(3.0);
    etcd.meet(&mut earlier, &[2, 3]);
    let mut site = Site::new(4);
    let all = site.members.clone();
    (0..4).for_each(|relay| site.wipe(relay));
    site.members = all[..2].into();
    (0..2).for_each(|home| site.start(home));
    site.run(7.0);
    site.kill_camera();
    site.run(130.0);
    assert!(site.verify().is_whole());
    site.members = all;
    (2..4).for_each(|relay| start_before_etcd(&mut site, relay));
    relist(&mut site, 2, |_| ());
    etcd.meet(&mut site, &[2, 3]);
    assert_stays_whole(&mut site);
}
