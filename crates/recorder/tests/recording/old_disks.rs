//! Several relays come back with disks from the past.

use panorelay_recorder::{Finding, MemoryDisk, Task};

use crate::reading::is_deleted;
use crate::site::Site;

fn backup(site: &Site) -> Vec<MemoryDisk> {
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
            assert!(is_listed_or_missed_aloud(&mut site), "{down} of {failed:?} are down");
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
    assert!(is_deleted(&mut site));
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
