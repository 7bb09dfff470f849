//! How old a take is, and when it is over.

use std::time::Duration;

use panorelay_proto::access::Right;
use panorelay_proto::recording::{
    CameraId, Manifest, RecordedFrame, RecorderHello, RecorderMessage,
};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_reader::{Age, Finding, Task};
use panorelay_recorder::DiskRequest;

use crate::checks::is_call_whole;
use crate::site::{Site, take};
use crate::upgrades::upgrade;

/// The true date at the site's start. The camera's, by its take's number, is 1970.
const START_MS: u64 = 1_800_000_000_000;
const YEAR_MS: i64 = 365 * 86_400_000;

fn true_ms(site: &Site) -> u64 {
    START_MS + site.now.0 as u64 / 1000
}

/// Sets every relay's wall clock, that of one wrongly.
fn set_clocks(site: &mut Site, (wrong, error_ms): (usize, i64)) {
    for relay in 0..site.relays.len() {
        let error_ms = if relay == wrong { error_ms } else { 0 };
        site.set_wall_clock(relay, true_ms(site).saturating_add_signed(error_ms));
    }
}

/// Makes every take one from before takes had cameras and dates.
fn make_old(site: &mut Site) {
    site.key.camera = None;
    upgrade(site, |it| (it.camera, it.began_ms, it.heard_ms) = (None, None, None));
}

/// Puts an ended take of one frame on a relay's disk, to be found at its next start.
pub fn store(site: &mut Site, relay: usize, mut manifest: Manifest) {
    manifest.saved.insert(0);
    manifest.close(1);
    let (disk, whole) =
        (&mut site.relays[relay].disk, RecordedFrame { frame: 0, units: [].into() });
    disk.serve(DiskRequest::Write(manifest.key(), whole));
    disk.serve(DiskRequest::WriteManifest(manifest.into()));
    disk.serve(DiskRequest::Sync);
}

/// The take's age, for an operator whose own clock is wrong by so much.
fn age(site: &mut Site, error_ms: i64) -> Age {
    let findings = site.operate(Task::List, "").unwrap();
    let Finding::Listed(listing) = &findings[0] else { panic!("no listing") };
    listing.age(&listing.takes[&site.key], true_ms(site).saturating_add_signed(error_ms))
}

#[test]
fn a_takes_age_is_not_the_cameras_and_no_one_wrong_clock_adds_to_it() {
    for relays in [2, 3, 5] {
        for (wrong, error_ms) in (0..relays).flat_map(|it| [(it, 0), (it, -YEAR_MS), (it, YEAR_MS)])
        {
            let mut site = Site::new(relays);
            set_clocks(&mut site, (wrong, error_ms));
            site.record(3.0);
            site.run(20.0);
            // The operator may be on the machine whose clock is wrong.
            let Age { quiet, is_over, .. } = age(&mut site, error_ms);
            assert!(is_over && quiet < Duration::from_secs(25), "{wrong} by {error_ms}: {quiet:?}");
            assert!(error_ms != 0 || quiet > Duration::from_secs(22));
        }
    }
}

#[test]
fn a_clock_that_jumps_ahead_ages_nothing() {
    let mut site = Site::new(2);
    set_clocks(&mut site, (0, 0));
    site.record(3.0);
    set_clocks(&mut site, (0, YEAR_MS));
    assert!(age(&mut site, YEAR_MS).quiet < Duration::from_secs(5));
}

#[test]
fn a_take_ends_when_its_camera_does_however_long_that_stalled() {
    let mut site = Site::new(3);
    set_clocks(&mut site, (0, 0));
    site.run(2.0);
    site.filming = false;
    site.run(200.0);
    let Age { quiet, is_over, .. } = age(&mut site, 0);
    assert!(!is_over && quiet < Duration::from_secs(2), "{quiet:?}");

    site.filming = true;
    site.run(2.0);
    let ended_ms = true_ms(&site);
    site.finish();
    assert!(age(&mut site, 0).end_ms.abs_diff(ended_ms) < 1000);
}

#[test]
fn a_take_from_before_there_were_stamps_counts_its_age_from_the_upgrade() {
    let mut site = Site::new(3);
    site.record(3.0);
    site.run(100.0);
    make_old(&mut site);
    site.run(10.0);
    assert_eq!(age(&mut site, 0).quiet.as_secs(), 10);
    (0..3).for_each(|relay| site.start(relay));
    site.run(10.0);
    assert_eq!(age(&mut site, 0).quiet.as_secs(), 20, "a restart does not make it young again");
}

#[test]
fn a_running_take_is_not_over_because_one_with_a_later_number_is() {
    let mut site = Site::new(2);
    site.run(1.0);
    let mut short = Manifest::new(site.key.call.clone(), Take { id: TakeId(8), ..take() });
    (short.camera, short.began_ms) = (site.key.camera, site.manifest_on(0).unwrap().began_ms);
    store(&mut site, 0, short);
    site.start(0);
    site.run(5.0);
    assert!(!age(&mut site, 0).is_over);
}

#[test]
fn a_running_take_is_not_over_because_a_second_camera_has_begun_another() {
    let mut site = Site::new(2);
    set_clocks(&mut site, (0, 0));
    site.run(3.0);
    let mut later = Manifest::new(site.key.call.clone(), Take { id: TakeId(8), ..take() });
    later.camera = Some(CameraId::of(None, "second"));
    // One of the relays that saw it has a clock that is a minute ahead.
    later.began_ms = Some(true_ms(&site) + 60_000);
    store(&mut site, 0, later);
    site.start(0);
    set_clocks(&mut site, (0, 0));
    site.run(5.0);
    assert!(!age(&mut site, 0).is_over);
    site.kill_camera();
    site.run(1.0);
    assert!(age(&mut site, 0).is_over);
}

#[test]
fn a_take_that_crashed_before_its_first_frame_fails_no_read_and_is_not_left_open() {
    for relays in [2, 3, 5] {
        let mut site = Site::new(relays);
        site.relays.iter_mut().for_each(|relay| relay.disk.full = true);
        site.run(3.0);
        site.kill_camera();
        (0..relays).for_each(|relay| site.start(relay));
        site.run(5.0);
        assert!(is_call_whole(&mut site));
        site.run(125.0);
        assert!(
            is_call_whole(&mut site) && site.listing().kept().all(|it| it.manifest.is_closed())
        );
    }
}

#[test]
fn a_take_whose_homes_have_both_lost_their_disks_is_not_ended_as_empty() {
    let mut site = Site::new(3);
    site.relays[2].disk.full = true;
    site.run(1.0);
    site.kill_camera();
    for relay in 0..2 {
        site.wipe(relay);
    }
    let manifest = site.manifest_on(2).unwrap();
    let hello = RecorderHello::new(String::new(), Right::Peer, None);
    let notes = [RecorderMessage::Hello(hello), RecorderMessage::Manifest { manifest }];
    for relay in 0..2 {
        site.start(relay);
        site.pester(relay, 1, &notes);
    }
    site.run(130.0);
    assert!(!site.saved().is_empty() && !site.verify().is_whole());
}

#[test]
fn an_open_take_that_only_the_archive_knows_is_not_as_old_as_its_first_manifest() {
    let mut site = Site::with_archive(2);
    site.run(150.0);
    site.kill_camera();
    (0..2).for_each(|relay| site.wipe(relay));
    (0..2).for_each(|relay| site.start(relay));
    assert!(!age(&mut site, 0).is_over);
}

#[test]
fn an_empty_take_from_before_the_upgrade_fails_no_read() {
    let mut site = Site::new(2);
    site.relays.iter_mut().for_each(|relay| relay.disk.full = true);
    site.run(3.0);
    site.kill_camera();
    // Older relays named themselves holders before they had synced a frame.
    let mut manifest = site.manifest_on(0).unwrap();
    manifest.holders.extend(manifest.pair.relays.clone());
    for relay in &mut site.relays {
        relay.disk.serve(DiskRequest::WriteManifest(manifest.clone().into()));
        relay.disk.serve(DiskRequest::Sync);
    }
    make_old(&mut site);
    site.run(130.0);
    assert!(age(&mut site, 0).is_over, "it does expire");
    assert!(site.verify().is_whole(), "an empty take passes for two lost disks");
}

#[test]
fn takes_are_read_in_order_although_the_cameras_clock_is_set_back_between_them() {
    let mut site = Site::new(2);
    set_clocks(&mut site, (0, 0));
    site.record(3.0);
    site.begin_take(TakeId(6), &[0, 1]);
    assert!(!site.record(1.0).is_empty());
    assert_eq!(order_of_read(&mut site), [7, 6], "out of order");
}

/// The numbers of the call's takes, as a fetch gives them.
pub fn order_of_read(site: &mut Site) -> Vec<u64> {
    let begun = |finding| match finding {
        Finding::Take(manifest) => Some(manifest.take.id.0),
        _ => None,
    };
    site.operate(Task::Fetch, "").unwrap().into_iter().filter_map(begun).collect()
}

/// The order in which takes 1 and 2 are read, each with the seconds at which relays saw it.
fn order_of(sightings: [[(u64, u32); 2]; 2]) -> Vec<u64> {
    let mut site = Site::new(2);
    site.kill_camera();
    site.run(0.1);
    for relay in 0..2 {
        site.wipe(relay);
        for (id, seen) in (1..).zip(sightings) {
            let mut made = Manifest::new(site.key.call.clone(), Take { id: TakeId(id), ..take() });
            made.camera = Some(CameraId::of(None, "camera"));
            made.began_ms = seen.iter().map(|&(at_s, _)| at_s * 1000).max();
            store(&mut site, relay, made);
        }
        site.start(relay);
    }
    set_clocks(&mut site, (0, 0));
    site.run(5.0);
    let findings = site.operate(Task::List, "").unwrap();
    let [Finding::Listed(listing)] = &findings[..] else { panic!("{findings:?}") };
    listing.kept().map(|it| it.manifest.take.id.0).collect()
}

#[test]
fn relays_clocks_that_differ_or_are_set_back_put_no_takes_out_of_order() {
    // Relay 2 is ahead, relays 2 and 3 are behind, and relay 0 is set back.
    assert_eq!(order_of([[(100, 0), (900, 2)], [(110, 0), (110, 1)]]), [1, 2]);
    assert_eq!(order_of([[(100, 0), (100, 1)], [(10, 2), (10, 3)]]), [1, 2]);
    assert_eq!(order_of([[(100, 0), (100, 1)], [(10, 0), (110, 1)]]), [1, 2]);
    // Both relays are set back, or both takes began in an outage and the later got through first.
    assert_eq!(order_of([[(100, 0), (100, 1)], [(10, 0), (10, 1)]]), [1, 2]);
}

#[test]
fn nor_do_they_for_takes_that_are_ranked_as_they_are_saved() {
    for (homes, error_ms) in
        [[0, 1], [0, 2], [2, 3]].into_iter().flat_map(|it| [(it, -YEAR_MS), (it, YEAR_MS)])
    {
        let mut site = Site::new(4);
        set_clocks(&mut site, (0, 0));
        site.record(3.0);
        for home in homes {
            site.set_wall_clock(home, true_ms(&site).saturating_add_signed(error_ms));
        }
        site.begin_take(TakeId(9000), &homes);
        site.record(3.0);
        assert_eq!(order_of_read(&mut site), [7, 9000], "{homes:?} by {error_ms}");
    }
}

#[test]
fn a_take_is_over_two_minutes_after_its_camera_died_and_not_before_although_one_home_is_down() {
    let mut site = Site::new(4);
    site.set_homes(&[0, 3]);
    site.run(5.0);
    site.kill_camera();
    site.kill(3);
    site.run(12.0);
    site.start(0);
    site.run(30.0);
    assert!(matches!(age(&mut site, 0), Age { is_over: false, is_stuck: false, .. }));
    site.run(120.0);
    assert!(matches!(age(&mut site, 0), Age { is_over: true, is_stuck: false, .. }));
}

#[test]
fn a_dead_cameras_take_is_ended_although_both_its_homes_are_removed_within_two_minutes() {
    let mut site = Site::new(5);
    site.set_homes(&[3, 4]);
    site.run(5.0);
    site.kill_camera();
    for _ in 0..2 {
        site.run(15.0);
        site.drain_last();
        site.run(5.0);
        site.unlist_last();
    }
    site.run(150.0);
    let (account, Age { is_over, is_stuck, .. }) = (site.verify(), age(&mut site, 0));
    assert!(site.saved().without(&account.present).is_empty() && (is_over || is_stuck));
    assert!(is_over && account.is_whole(), "nobody ends it");
}
