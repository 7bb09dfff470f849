//! Copies are spread over zones, and stay in their region.

use std::collections::BTreeSet;

use panorelay_proto::member::Member;
use panorelay_recorder::{ArchiveMode, Redundancy};

use crate::checks::assert_whole;
use crate::site::Site;

pub fn placed(relays: usize, redundancy: Redundancy, place: impl Fn(&mut Member)) -> Site {
    Site::prepared(relays, |site| {
        let mut members = site.members.to_vec();
        members.iter_mut().for_each(place);
        (site.members, site.redundancy) = (members.into(), redundancy);
    })
}

/// A relay's zone is its number modulo three.
fn in_three_zones(relays: usize, redundancy: Redundancy) -> Site {
    placed(relays, redundancy, |member| member.zone = (member.id.0 % 3).to_string())
}

fn holders(site: &Site) -> Vec<usize> {
    (0..site.relays.len()).filter(|&relay| site.on_disk(relay).covers(&site.saved())).collect()
}

fn zone(site: &Site, zone: usize) -> impl Iterator<Item = usize> + use<> {
    (zone..site.relays.len()).step_by(3)
}

/// The other zones die and are given up, so that the first confirms frames by itself.
fn leave_first_zone_alone(site: &mut Site) {
    for relay in zone(site, 1).chain(zone(site, 2)) {
        site.kill(relay);
        site.remove_from_catalog(relay);
    }
    site.set_homes(&[0, 3]);
}

#[test]
fn the_three_copies_are_in_three_zones() {
    let mut site = in_three_zones(12, Redundancy::Three);
    for call in 0..11 {
        site.begin_call(format!("call-{call}").parse().unwrap(), &[call, call + 1]);
        site.record(1.0);
        let holders = holders(&site);
        let zones = BTreeSet::from_iter(holders.iter().map(|relay| relay % 3));
        assert_eq!((holders.len(), zones.len()), (3, 3));
    }
}

#[test]
fn a_third_copy_stays_in_a_homes_zone_only_while_the_archive_works() {
    let mut site = Site::prepared(6, |site| {
        let mut members = site.members.to_vec();
        members.iter_mut().for_each(|member| member.zone = (member.id.0 % 3).to_string());
        (site.members, site.archive_mode) = (members.into(), ArchiveMode::Durable);
    });
    site.set_homes(&[0, 1]);
    let holders_of_next_second = |site: &mut Site| {
        let before = site.saved();
        site.run(1.0);
        let frames = site.saved().without(&before);
        site.run(1.0);
        Vec::from_iter((0..6).filter(|&relay| site.on_disk(relay).covers(&frames)))
    };
    assert_eq!(holders_of_next_second(&mut site), [0, 1, 4]);
    site.archive_down = true;
    site.run(15.0);
    let zones = holders_of_next_second(&mut site).into_iter().map(|relay| relay % 3);
    assert_eq!(BTreeSet::from_iter(zones).len(), 3);
}

#[test]
fn frames_that_were_saved_in_one_zone_get_a_second_and_the_status_is_not_clean_before() {
    for redundancy in [Redundancy::Two, Redundancy::Three] {
        let mut site = in_three_zones(12, redundancy);
        leave_first_zone_alone(&mut site);
        site.record(10.0);
        site.run(30.0);
        assert!(holders(&site).iter().all(|relay| relay % 3 == 0));
        zone(&site, 1).for_each(|relay| site.start(relay));
        site.run(0.1);
        let began = site.now;
        while !site.is_status_clean() {
            assert!((site.now - began).as_secs() < 10.0, "the spread is not restored");
            site.run(0.01);
        }
        zone(&site, 0).for_each(|relay| site.wipe(relay));
        assert_whole(&mut site);
    }
}

#[test]
fn the_spread_is_restored_without_the_catalog() {
    let mut site = in_three_zones(9, Redundancy::Three);
    leave_first_zone_alone(&mut site);
    site.record(20.0);
    site.catalog_down = true;
    site.run(30.0);
    site.start(7);
    site.run(10.0);
    assert_eq!(holders(&site), [0, 3, 6, 7]);
}

#[test]
fn the_loss_of_a_large_zone_is_repaired_within_ten_seconds() {
    for is_catalog_down in [false, true] {
        let mut site = in_three_zones(60, Redundancy::Three);
        site.record(3.0);
        site.run(30.0);
        site.catalog_down = is_catalog_down;
        zone(&site, 1).for_each(|relay| site.wipe(relay));
        site.run(10.0);
        assert_eq!(holders(&site).len(), 3, "{is_catalog_down}");
    }
}

#[test]
fn the_first_relay_of_a_zone_to_return_is_not_given_every_third_copy() {
    for is_listed_as_gone in [false, true] {
        let mut site = in_three_zones(24, Redundancy::Three);
        for relay in zone(&site, 2).skip(1) {
            site.kill(relay);
            if is_listed_as_gone {
                site.list_as_gone(relay);
            }
        }
        site.run(10.0);
        let mut copies = 0;
        for call in 0..12 {
            site.begin_call(format!("call-{call}").parse().unwrap(), &[0, 1]);
            site.record(1.0);
            assert_eq!(holders(&site).len(), 3);
            copies += usize::from(holders(&site).contains(&2));
        }
        assert!(copies <= 3, "it has {copies} of 12");
    }
}

#[test]
fn no_copy_leaves_its_region_in_a_repair_or_a_drain() {
    let mut site =
        placed(12, Redundancy::Three, |member| member.region = (member.id.0 / 4).to_string());
    for call in 0..8 {
        site.begin_call(format!("call-{call}").parse().unwrap(), &[0, 1]);
        site.record(1.0);
    }
    site.wipe(0);
    site.hand_over(1);
    site.run(20.0);
    assert_eq!(holders(&site), [1, 2, 3]);
    assert!((4..12).all(|relay| site.takes_on(relay).is_empty()));
}

#[test]
fn relays_that_are_each_alone_in_a_region_still_make_three_copies() {
    let mut site = placed(3, Redundancy::Three, |member| member.region = member.id.to_string());
    site.record(3.0);
    assert_eq!(holders(&site), [0, 1, 2]);
}

/// Both homes are in one zone, and the only relay of the other has had a full disk for ten seconds.
fn with_a_full_zone() -> Site {
    let mut site =
        placed(3, Redundancy::Three, |member| member.zone = (member.id.0 / 2).to_string());
    site.relays[2].disk.full = true;
    site.run(10.0);
    site
}

#[test]
fn a_take_that_ends_beside_a_full_zone_is_confirmed_only_once_that_has_room() {
    let mut site = with_a_full_zone();
    site.end_take();
    site.run(40.0);
    assert!(site.saved().is_empty() && !site.uploader().is_done());
    site.relays[2].disk.full = false;
    site.run(40.0);
    assert!(site.saved().len() == site.frames as usize && site.uploader().is_done());
    assert!(site.on_disk(2) == site.saved() && site.is_status_clean());
}

#[test]
fn frames_of_a_zones_outage_are_confirmed_when_it_returns_though_the_camera_has_gone() {
    // The take may have been sealed meanwhile, and may have no confirmed frame at all.
    for (before_s, away_s) in [(3.0, 5.0), (3.0, 200.0), (0.0, 5.0), (0.0, 200.0)] {
        let mut site =
            placed(4, Redundancy::Three, |member| member.zone = (member.id.0 / 2).to_string());
        site.run(before_s);
        (2..4).for_each(|relay| site.kill(relay));
        site.run(5.0);
        site.end_take();
        site.run(6.0);
        assert!(site.saved().len() < site.frames as usize);
        site.kill_camera();
        site.run(away_s);
        let confirmed = |site: &mut Site| {
            let key = site.key.clone();
            site.listing().takes.remove(&key).map(|it| it.manifest)
        };
        assert!(confirmed(&mut site).is_none_or(|it| it.saved.len() < site.frames as usize));
        (2..4).for_each(|relay| site.start(relay));
        site.run(40.0);
        let manifest = confirmed(&mut site).unwrap();
        assert_eq!(manifest.saved, (0..site.frames).into(), "{before_s} {away_s}");
        assert!(manifest.is_ended_by_camera() && site.verify().is_whole(), "{before_s} {away_s}");
        assert!(site.on_disk(2).union(&site.on_disk(3)).covers(&manifest.saved));
    }
}

#[test]
fn a_zone_that_has_room_again_is_needed_again() {
    let mut site = with_a_full_zone();
    site.relays[2].disk.full = false;
    site.run(20.0);
    let before = site.saved().len();
    for _ in 0..300 {
        site.run(0.01);
        assert!(site.on_disk(2).covers(&site.saved()));
    }
    assert!(site.saved().len() > before);
}

#[test]
#[should_panic(expected = "frames are not confirmed")]
fn known_issue_frames_of_a_zones_outage_wait_for_their_camera_if_both_homes_restart() {
    let mut site =
        placed(4, Redundancy::Three, |member| member.zone = (member.id.0 / 2).to_string());
    site.run(3.0);
    (2..4).for_each(|relay| site.kill(relay));
    site.run(5.0);
    site.end_take();
    site.run(6.0);
    site.kill_camera();
    (0..2).for_each(|relay| site.kill(relay));
    (0..4).for_each(|relay| site.start(relay));
    site.run(200.0);
    let key = site.key.clone();
    let saved = site.listing().takes[&key].manifest.saved.len();
    assert_eq!(saved, site.frames as usize, "frames are not confirmed");
}
