//! Several relays come back with disks from the past.

use panorelay_recorder::{Finding, MemoryDisk, Task};

use crate::reading::is_deleted;
use crate::site::{CAMERA, Site};

pub fn backup(site: &Site) -> Vec<MemoryDisk> {
    site.relays.iter().map(|relay| relay.disk.clone()).collect()
}

fn restore(site: &mut Site, backup: &[MemoryDisk], relays: &[usize]) {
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

/// Whether a listing has the take, or warns that it may lack some.
fn is_listed_or_missed_aloud(site: &mut Site) -> bool {
    let findings = site.operate(Task::List, "").unwrap();
    let Finding::Listed(listing) = &findings[0] else { return false };
    listing.kept().count() == 1 || listing.may_hide_takes()
}

/// Like [`restore`], with files that do not show that they are copies, on hosts that may have booted.
fn roll_back(site: &mut Site, snapshots: &[MemoryDisk], relays: &[usize], has_booted: bool) {
    for &relay in relays {
        site.relays[relay].disk = snapshots[relay].clone();
        site.relays[relay].disk.is_restored = false;
        if has_booted {
            site.power_off(relay);
        }
        site.start(relay);
    }
}

type Return = fn(&mut Site, &[MemoryDisk], &[usize]);

/// As backups, and as snapshots with and without a boot. Last, with no sign at all on their hosts.
pub const RETURNS: [Return; 4] = [
    restore,
    |site, disks, relays| roll_back(site, disks, relays, false),
    |site, disks, relays| roll_back(site, disks, relays, true),
    |site, disks, relays| {
        relays.iter().for_each(|&relay| site.relays[relay].remembered = Some(disks[relay].stamp));
        roll_back(site, disks, relays, false)
    },
];

#[test]
fn no_three_relays_hide_a_take_in_silence_whichever_are_down_and_whichever_are_old() {
    for (relays, (how, restore)) in
        [3, 5].into_iter().flat_map(|it| RETURNS.iter().enumerate().map(move |how| (it, how)))
    {
        let triples = (0..1u32 << relays).filter(|set| set.count_ones() == 3);
        for (set, down) in triples.flat_map(|set| (1..3).map(move |down| (set, down))) {
            let failed: Vec<_> = (0..relays).filter(|relay| set >> relay & 1 == 1).collect();
            let mut site = Site::new(relays);
            let before = backup(&site);
            record(&mut site);
            failed[..down].iter().for_each(|&relay| site.kill(relay));
            restore(&mut site, &before, &failed[down..]);
            assert!(is_listed_or_missed_aloud(&mut site), "{down} of {failed:?} are down: {how}");
        }
    }
}

#[test]
fn both_holders_may_come_back_with_half_the_take() {
    for restore in RETURNS {
        let mut site = Site::new(3);
        site.run(3.0);
        let half = backup(&site);
        record(&mut site);
        restore(&mut site, &half, &[0, 1]);
        assert_eq!(site.verify().present, site.saved());
        site.run(5.0);
        assert_eq!((site.on_disk(0), site.on_disk(1)), (site.saved(), site.saved()));
    }
}

#[test]
fn a_deleted_take_stays_deleted_though_every_disk_is_replaced_before_two_old_ones_return() {
    for restore in RETURNS {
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
        assert!(is_deleted(&mut site));
        site.run(5.0);
        assert!((0..6).all(|relay| site.on_disk(relay).is_empty()));
    }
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
    site.spread();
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
        assert!(is_listed_or_missed_aloud(site), "a take is missed in silence");
        (0..last).for_each(|relay| site.start(relay));
    }
    site.start(last);
    site.run(20.0);
    site.kill(last);
    (0..last).for_each(|relay| site.start(relay));
    let findings = site.operate(Task::List, "").unwrap();
    assert!(matches!(&findings[0], Finding::Listed(it) if !it.may_hide_takes()));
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
    let missed = site.key.clone();
    site.begin_call("lane".parse().unwrap(), &[0, 1]);
    record(&mut site);
    site.key = missed;
    assert_missed_aloud_until_the_last_is_back(&mut site);
}

#[test]
fn a_snapshot_is_found_out_by_a_peer_that_names_it_as_holder_of_a_later_take() {
    for relays in [3, 5] {
        let (mut site, snapshot) = with_a_take_that_only_its_homes_know(relays);
        site.relays[0].disk = snapshot;
        site.relays[0].disk.is_restored = false;
        site.start(0);
        assert_missed_aloud_until_the_last_is_back(&mut site);
    }
}

#[test]
fn a_restored_relay_has_not_caught_up_by_a_member_list_that_is_as_old_as_its_disk() {
    let (mut site, backup) = with_a_take_that_only_its_homes_know(3);
    site.relays[0].disk = backup;
    site.start_with_old_list(0);
    assert_missed_aloud_until_the_last_is_back(&mut site);
}

#[test]
fn new_relays_that_share_no_take_part_again_once_they_have_caught_up() {
    let mut site = Site::new(40);
    site.kill_camera();
    site.run(1.0);
    (0..40).for_each(|relay| site.wipe(relay));
    (0..40).for_each(|relay| site.start(relay));
    site.run(10.0);
    assert!(site.relays.iter().all(|relay| !relay.disk.is_behind));
    let before = site.received_by_first;
    site.run(10.0);
    assert_eq!(site.received_by_first, before);
}

/// Relay 0 saves a take with relay 1 alone, which dies. Then 0 goes on from before, memory and all.
fn with_a_machine_from_a_snapshot() -> Site {
    let mut site = Site::new(3);
    record(&mut site);
    site.kill(2);
    let mut recorder = site.relays[0].recorder.take().unwrap();
    recorder.set_calendar(site.now, site.now.0 as u64 / 1000);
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
fn a_machine_that_goes_on_from_a_snapshot_of_its_memory_shows_once_its_clock_is_set() {
    let mut site = with_a_machine_from_a_snapshot();
    let recorder = site.relays[0].recorder.as_mut().unwrap();
    recorder.set_calendar(site.now, site.now.0 as u64 / 1000 + 10_000);
    assert!(is_listed_or_missed_aloud(&mut site), "a take is missed in silence");
}

/// Relays 0 and 2 are just as if 1 had died at the time of the snapshot.
#[test]
#[should_panic(expected = "a take is missed in silence")]
fn known_issue_a_machine_that_is_rolled_back_with_its_memory_and_clock_answers_for_a_relay_that_is_down()
 {
    let mut site = with_a_machine_from_a_snapshot();
    assert!(is_listed_or_missed_aloud(&mut site), "a take is missed in silence");
}
