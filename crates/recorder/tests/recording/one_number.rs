//! Two cameras that have saved under one number, each out of the other's reach.

use panorelay_proto::recording::*;
use panorelay_proto::unit::Track;
use panorelay_reader::{Account, Finding, Task};
use panorelay_recorder::{DiskEvent, Unread};

use crate::cameras::{assert_intact, forge, knowing};
use crate::checks::is_call_whole;
use crate::site::{OPERATOR, Site, unit};

/// The secrets of the first camera and of the forger.
fn cameras() -> [CameraId; 2] {
    [TakeSecret::default(), TakeSecret::new(b"forger")].map(|it| CameraId::of(Some(it), ""))
}

/// The account of a read, and which of [`cameras`] made every frame that it gave.
fn judge(findings: Vec<Finding>) -> (Account, usize) {
    let (mut account, mut makers) = (None, Vec::new());
    for finding in findings {
        match finding {
            Finding::Frame { frame, .. } => {
                makers.push(usize::from(frame.units[0] != unit(Track::BASE, frame.frame)))
            }
            Finding::Read(read) => account = Some(read),
            _ => {}
        }
    }
    makers.dedup();
    assert_eq!(makers.len(), 1, "no frames, or two cameras'");
    (account.unwrap(), makers[0])
}

fn from_relays(site: &mut Site, camera: Option<CameraId>) -> (Account, usize) {
    site.camera = camera;
    judge(site.operate(Task::Fetch, "").unwrap())
}

fn from_archive(site: &mut Site, camera: Option<CameraId>) -> (Account, usize) {
    site.camera = camera;
    judge(site.read_archive_alone())
}

/// Each camera saves and ends a take on its own side of a cut. Returns what each saved.
fn on_both_sides(site: &mut Site, first_side: usize, forger_clocks_s: u64) -> [FrameSet; 2] {
    let relays = site.relays.len();
    for relay in 0..relays {
        let seconds = if relay < first_side { 1000 } else { forger_clocks_s };
        site.set_wall_clock(relay, seconds * 1000);
    }
    site.apart = (first_side..relays).collect();
    let first = site.record(10.0);
    site.apart = (0..first_side).collect();
    (site.secret, site.scene) = (TakeSecret::new(b"forger"), 0xbad);
    site.outputs.clear();
    site.begin_call(site.key.call.clone(), &[relays - 2, relays - 1]);
    [first, site.record(12.0)]
}

#[test]
fn a_reader_is_told_of_both_takes_of_one_number_and_can_have_either() {
    for (relays, first_side, clocks_s) in [(4, 2, 900), (5, 3, 1000), (8, 2, 900), (40, 2, 900)] {
        for mut site in [Site::new(relays), Site::with_archive(relays)] {
            let saved = on_both_sides(&mut site, first_side, clocks_s);
            site.apart.clear();
            for _ in 0..2 {
                site.run(20.0);
                site.camera = None;
                let listing = site.listing();
                let claimants = listing.kept().map(|take| listing.expected(take).claimants.len());
                assert_eq!(Vec::from_iter(claimants), [2, 2]);
                for (maker, camera) in cameras().into_iter().enumerate() {
                    let (account, made_by) = from_relays(&mut site, Some(camera));
                    assert!(account.is_whole(), "{relays} relays: {account:?}");
                    assert_eq!((&account.present, made_by), (&saved[maker], maker));
                }
                (0..relays).for_each(|relay| site.start(relay));
            }
        }
    }
}

#[test]
fn the_archive_keeps_both_takes_of_one_number_until_it_is_deleted() {
    let mut site = Site::with_archive(5);
    let saved = on_both_sides(&mut site, 2, 900);
    site.apart.clear();
    site.run(20.0);
    assert!((0..5).all(|relay| site.on_disk(relay).is_empty()), "the relays have dropped both");
    for (maker, camera) in cameras().into_iter().enumerate() {
        let (account, made_by) = from_archive(&mut site, Some(camera));
        assert!(account.is_whole() && (&account.present, made_by) == (&saved[maker], maker));
    }
    site.camera = None;
    site.operate(Task::Delete, "").unwrap();
    for camera in cameras().map(Some) {
        assert!(site.archive.frames(&Key { camera, ..site.key.clone() }).is_empty());
    }
}

#[test]
fn a_later_take_does_not_pass_for_one_that_is_out_of_reach() {
    for relays in [5, 40] {
        let mut site = Site::with_archive(relays);
        (0..2).for_each(|relay| site.relays[relay].own_archive = Some(Default::default()));
        on_both_sides(&mut site, 2, 900);
        site.apart = (2..relays).chain([OPERATOR]).collect();
        assert!(!is_call_whole(&mut site));
        // The archive alone knows only of the later take, and says whose that is.
        let (account, made_by) = from_archive(&mut site, None);
        assert_eq!((account.manifest.camera, made_by), (Some(cameras()[1]), 1));
    }
}

#[test]
fn a_take_that_was_first_for_sure_is_archived_and_read_whatever_came_to_the_archive_before_it() {
    let mut site = Site::with_archive(8);
    site.archive_down = true;
    let saved = site.record(3.0);
    let (knowing, others) = knowing(&site);
    knowing.iter().for_each(|&relay| site.kill(relay));
    site.archive_down = false;
    let forged = forge(&mut site, &others[..2]);
    assert!(site.archive.frame(&forged, 0).is_some(), "the forger's frames are not kept");
    knowing.iter().for_each(|&relay| site.start(relay));
    site.run(20.0);
    assert_eq!(site.archive.frames(&site.key), saved);
    assert_intact(&mut site, &saved);
    let (account, made_by) = from_archive(&mut site, Some(cameras()[0]));
    assert!(account.is_whole() && made_by == 0, "{account:?}");
}

#[test]
fn a_take_that_begins_while_two_relays_are_down_is_archived() {
    let mut site = Site::with_archive(8);
    (6..8).for_each(|relay| site.kill(relay));
    site.run(15.0);
    assert!(site.archive.frame(&site.key, 100).is_some());
    site.start(7);
    let saved = site.record(5.0);
    site.run(10.0);
    assert_intact(&mut site, &saved);
    assert!(from_archive(&mut site, None).0.is_whole());
}

#[test]
fn a_large_cluster_archives_a_take_without_dialling_everyone() {
    for (relays, seconds) in [(40, 1.0), (40, 20.0), (150, 1.0)] {
        let mut site = Site::with_archive(relays);
        site.kill(relays - 1);
        site.begin_call("yard".parse().unwrap(), &[0, 1]);
        let saved = site.record(seconds);
        for _ in 0..60 {
            site.run(1.0);
            assert!(site.connections(0) < 12, "{} connections", site.connections(0));
        }
        let (account, _) = from_archive(&mut site, None);
        assert!(account.is_whole() && account.present == saved, "{account:?}");
        // Nor does it then matter that two relays are away.
        site.kill(relays - 2);
        assert!(from_relays(&mut site, None).0.is_whole());
    }
}

#[test]
fn a_take_that_was_archived_and_dropped_while_two_relays_were_down_is_whole() {
    for (relays, restarts) in [(4, false), (5, false), (5, true), (8, true)] {
        let mut site = Site::with_archive(relays);
        (relays - 2..relays).for_each(|relay| site.kill(relay));
        let saved = site.record(10.0);
        site.run(30.0);
        assert!((0..relays).all(|relay| site.on_disk(relay).is_empty()));
        assert!(from_archive(&mut site, None).0.is_whole());
        (if restarts { 0 } else { relays - 2 }..relays).for_each(|relay| site.start(relay));
        site.run(30.0);
        let (account, _) = from_archive(&mut site, None);
        assert!(account.is_whole() && account.present == saved, "{relays} relays: {account:?}");
    }
}

#[test]
fn a_relay_that_cannot_read_its_disk_keeps_no_take_of_others_from_the_archive() {
    for (sick, seconds) in (2..8).flat_map(|sick| [(sick, 0.5), (sick, 5.0)]) {
        let mut site = Site::with_archive(8);
        site.tell(
            sick,
            DiskEvent::Reloaded(Vec::new(), Unread { hides_takes: true, ..Unread::default() }),
        );
        site.begin_call("yard".parse().unwrap(), &[0, 1]);
        let saved = site.record(seconds);
        site.run(15.0);
        assert_eq!(site.archive.frames(&site.key), saved, "relay {sick}");
    }
}
