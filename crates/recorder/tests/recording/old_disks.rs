//! Several relays come back with disks from the past.

use panorelay_reader::Task;
use panorelay_recorder::MemoryDisk;

use crate::checks::{assert_missed_aloud, lists_all_that_is_saved};
use crate::site::{CAMERA, Site};

pub fn backup(site: &Site) -> Vec<MemoryDisk> {
    site.relays.iter().map(|relay| relay.disk.clone()).collect()
}

pub fn restore(site: &mut Site, backup: &[MemoryDisk], relays: &[usize]) {
    for &relay in relays {
        site.relays[relay].disk = backup[relay].clone();
        site.start(relay);
    }
}

fn record(site: &mut Site) {
    site.run(3.0);
    site.finish();
    site.kill_camera();
}

#[test]
fn no_three_relays_hide_a_take_in_silence_whichever_are_down_and_whichever_are_old() {
    for relays in [3, 5] {
        let triples = (0..1u32 << relays).filter(|set| set.count_ones() == 3);
        for (set, down) in triples.flat_map(|set| (1..3).map(move |down| (set, down))) {
            let failed: Vec<_> = (0..relays).filter(|relay| set >> relay & 1 == 1).collect();
            let mut site = Site::new(relays);
            let before = backup(&site);
            record(&mut site);
            failed[..down].iter().for_each(|&relay| site.kill(relay));
            restore(&mut site, &before, &failed[down..]);
            assert!(lists_all_that_is_saved(&mut site), "{down} of {failed:?} are down");
        }
    }
}

#[test]
fn both_holders_may_come_back_with_half_the_take() {
    let mut site = Site::new(3);
    site.run(3.0);
    let half = backup(&site);
    record(&mut site);
    restore(&mut site, &half, &[0, 1]);
    assert_eq!(site.verify().present, site.saved());
    site.run(5.0);
    assert_eq!((site.on_disk(0), site.on_disk(1)), (site.saved(), site.saved()));
}

#[test]
fn a_deleted_take_stays_deleted_though_every_disk_is_replaced_before_two_old_ones_return() {
    let mut site = Site::new(6);
    record(&mut site);
    let before = backup(&site);
    site.operate(Task::Delete, "").unwrap();
    for relay in 0..6 {
        site.wipe(relay);
        site.start(relay);
        site.run(10.0);
    }
    restore(&mut site, &before, &[0, 1]);
    assert_eq!(site.listing().kept().count(), 0);
    site.run(5.0);
    assert!((0..6).all(|relay| site.on_disk(relay).is_empty()));
}

#[test]
fn an_empty_disk_that_has_heard_only_the_camera_does_not_call_the_other_homes_frames_lost() {
    let mut site = Site::new(2);
    site.run(3.0);
    site.kill(1);
    site.wipe(0);
    site.uplink = false;
    site.start(0);
    site.run(4.0);
    let account = site.verify();
    assert_eq!((account.lost, account.unreachable), (Default::default(), site.saved()));
}

/// After a first call, the first and the last relay record two more. Only the third is unknown to
/// the others, and the last relay then dies. Returns the first relay's disk from before those two.
fn with_a_take_that_only_its_homes_know(relays: usize) -> (Site, MemoryDisk) {
    let (mut site, last) = (Site::new(relays), relays - 1);
    record(&mut site);
    let disk = site.relays[0].disk.clone();
    for (call, apart) in [("lane", vec![]), ("yard", vec![0, last, CAMERA])] {
        site.apart = apart;
        site.begin_call(call.parse().unwrap(), &[0, last]);
        record(&mut site);
    }
    site.kill(last);
    site.kill(0);
    site.apart.clear();
    (site, disk)
}

#[track_caller]
fn assert_missed_aloud_until_the_last_is_back(site: &mut Site) {
    let last = site.relays.len() - 1;
    for _ in 0..2 {
        site.run(10.0);
        assert_missed_aloud(site);
        (0..last).for_each(|relay| site.start(relay));
    }
    site.start(last);
    site.run(20.0);
    site.kill(last);
    (0..last).for_each(|relay| site.start(relay));
    assert!(!site.listing().may_hide_takes());
    assert_eq!(site.verify().present, (0..site.frames).into());
}

#[test]
fn an_empty_disk_does_not_answer_for_a_relay_that_is_down() {
    for relays in [3, 5] {
        let (mut site, _) = with_a_take_that_only_its_homes_know(relays);
        site.wipe(0);
        site.start(0);
        assert_missed_aloud_until_the_last_is_back(&mut site);
    }
}

#[test]
fn an_empty_disk_of_which_no_peer_knows_any_take_does_not_answer_either() {
    let mut site = Site::new(3);
    site.kill_camera();
    site.kill(1);
    site.begin_call("yard".parse().unwrap(), &[0, 2]);
    record(&mut site);
    site.kill(2);
    site.wipe(0);
    (0..2).for_each(|relay| site.start(relay));
    let missed = (site.key.clone(), site.outputs.clone(), site.frames);
    site.begin_call("lane".parse().unwrap(), &[0, 1]);
    record(&mut site);
    (site.key, site.outputs, site.frames) = missed;
    assert_missed_aloud_until_the_last_is_back(&mut site);
}

#[test]
fn an_old_disk_does_not_answer_for_a_relay_that_is_down_even_with_a_member_list_as_old() {
    for (relays, listed) in [(3, 2), (3, 3), (5, 5)] {
        let (mut site, backup) = with_a_take_that_only_its_homes_know(relays);
        site.relays[0].disk = backup;
        site.start_unlisted(0);
        site.give_list(0, listed);
        site.run(2.0);
        site.give_list(0, relays);
        assert_missed_aloud_until_the_last_is_back(&mut site);
    }
}

#[test]
fn new_relays_that_share_no_take_do_not_talk() {
    let mut site = Site::new(40);
    site.kill_camera();
    site.run(1.0);
    (0..40).for_each(|relay| site.wipe(relay));
    (0..40).for_each(|relay| site.start(relay));
    site.run(10.0);
    let before = site.received_by_first;
    site.run(10.0);
    assert_eq!(site.received_by_first, before);
}

/// Relay 0 saves a take with relay 1 alone, which dies. Then 0 goes on from before, memory and all.
fn with_a_machine_from_a_snapshot() -> Site {
    let mut site = Site::new(3);
    record(&mut site);
    site.kill(2);
    let recorder = site.relays[0].recorder.take().unwrap();
    let disk = site.relays[0].disk.clone();
    site.start(0);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    record(&mut site);
    (0..2).for_each(|relay| site.kill(relay));
    (site.relays[0].recorder, site.relays[0].disk) = (Some(recorder), disk);
    site.start(2);
    site
}

#[test]
fn a_machine_that_goes_on_from_a_snapshot_of_its_memory_hides_no_take_whatever_its_clock_says() {
    for is_clock_set in [false, true] {
        let mut site = with_a_machine_from_a_snapshot();
        if is_clock_set {
            site.set_wall_clock(0, site.now.0 as u64 / 1000 + 10_000);
        }
        assert_missed_aloud(&mut site);
    }
}
