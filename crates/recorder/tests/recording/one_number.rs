//! Two cameras that have saved under one number, each out of the other's reach.

use panorelay_proto::recording::*;
use panorelay_proto::unit::Track;
use panorelay_recorder::{Account, Finding, Task, read_archive_alone};

use crate::owners::{assert_intact, forge, knowing, manifest_on, record};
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
    let mut findings = Vec::new();
    let read = |key: &_, apart, frame| site.archive.at(apart)?.frame(key, frame).cloned();
    let keep = |finding| {
        findings.push(finding);
        Ok::<_, ()>(())
    };
    read_archive_alone(site.archive.takes(None), (Task::Fetch, camera), read, keep).unwrap();
    judge(findings)
}

/// Each camera saves and ends a take on its own side of a cut. Returns what each saved.
fn on_both_sides(site: &mut Site, first_side: usize, forger_clocks_s: u64) -> [FrameSet; 2] {
    let relays = site.relays.len();
    for relay in 0..relays {
        let seconds = if relay < first_side { 1000 } else { forger_clocks_s };
        site.relays[relay].recorder.as_mut().unwrap().set_calendar(site.now, seconds * 1000);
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
fn a_reader_must_choose_between_two_takes_of_one_number_and_can_have_either() {
    for (relays, first_side, clocks_s) in [(4, 2, 900), (5, 3, 1000), (8, 2, 900), (40, 2, 900)] {
        for mut site in [Site::new(relays), Site::with_archive(relays)] {
            let saved = on_both_sides(&mut site, first_side, clocks_s);
            site.apart.clear();
            for _ in 0..2 {
                site.run(20.0);
                let (account, _) = from_relays(&mut site, None);
                assert!(!account.is_whole() && account.claimants.len() == 2, "{account:?}");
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
    assert!(!from_archive(&mut site, None).0.is_whole());
    for (maker, camera) in cameras().into_iter().enumerate() {
        let (account, made_by) = from_archive(&mut site, Some(camera));
        assert!(account.is_whole() && (&account.present, made_by) == (&saved[maker], maker));
    }
    site.camera = None;
    site.operate(Task::Delete, "").unwrap();
    assert!(site.archive.find(&site.key, 0).is_none());
}

#[test]
fn a_later_take_does_not_pass_for_one_that_is_out_of_reach() {
    let mut site = Site::with_archive(5);
    (0..2).for_each(|relay| site.relays[relay].own_archive = Some(Default::default()));
    on_both_sides(&mut site, 2, 900);
    site.apart = vec![2, 3, 4, OPERATOR];
    for read in [from_relays, from_archive] {
        let (account, made_by) = read(&mut site, None);
        assert!(made_by == 1 && !account.is_whole(), "{account:?}");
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
    forge(&mut site, &others[..2]);
    assert!(site.archive.find(&site.key, 0).is_some(), "the forger's frames are not kept");
    knowing.iter().for_each(|&relay| site.start(relay));
    site.run(20.0);
    assert_eq!(site.archive.frames(&site.key), saved);
    assert_intact(&mut site, &saved);
    let (account, made_by) = from_archive(&mut site, None);
    assert!(account.is_whole() && made_by == 0, "{account:?}");
}

#[test]
fn a_take_that_begins_while_two_relays_are_down_is_archived_and_proven_when_they_return() {
    let mut site = Site::with_archive(8);
    (6..8).for_each(|relay| site.kill(relay));
    site.run(15.0);
    let proof = |site: &Site| site.manifest_on(0).unwrap().owner.claim().unwrap().proof;
    assert!(proof(&site).is_none() && site.archive.find(&site.key, 100).is_some());
    site.start(7);
    let saved = site.record(5.0);
    site.run(10.0);
    assert_eq!(proof(&site), Some(Proof::All));
    assert_intact(&mut site, &saved);
    assert!(from_archive(&mut site, None).0.is_whole());
}

/// The first camera's relays are cut off from the others and from their archive, and stay so.
fn in_a_large_cluster() -> Site {
    let mut site = Site::with_archive(40);
    (0..2).for_each(|relay| site.relays[relay].own_archive = Some(Default::default()));
    on_both_sides(&mut site, 2, 1000);
    site.apart = (2..40).chain([OPERATOR]).collect();
    site
}

#[test]
fn a_later_take_does_not_pass_for_one_on_relays_that_a_large_cluster_did_not_ask() {
    let (account, made_by) = from_relays(&mut in_a_large_cluster(), None);
    assert_eq!(account.manifest.owner.claim().unwrap().proof, Some(Proof::Candidates));
    assert!(made_by == 1 && !account.is_whole(), "{account:?}");
}

#[test]
fn the_archive_of_a_large_cluster_alone_gives_no_later_take_for_one_that_it_never_got() {
    let (account, made_by) = from_archive(&mut in_a_large_cluster(), None);
    assert!(made_by == 0 || !account.is_whole(), "the later take passes for the first");
}

#[test]
fn a_large_cluster_proves_a_take_to_its_archive_without_dialling_everyone_at_once() {
    for (relays, seconds) in [(40, 1.0), (40, 20.0), (150, 1.0)] {
        let mut site = Site::with_archive(relays);
        site.kill(relays - 1);
        site.begin_call("yard".parse().unwrap(), &[0, 1]);
        let saved = site.record(seconds);
        for _ in 0..60 {
            site.run(1.0);
            assert!(site.connections(0) < 80, "{} connections", site.connections(0));
        }
        let (account, _) = from_archive(&mut site, None);
        assert!(account.is_whole() && account.present == saved, "{account:?}");
        // Nor does it then matter that two relays are away.
        site.kill(relays - 2);
        assert!(from_relays(&mut site, None).0.is_whole());
    }
}

#[test]
fn a_take_that_was_archived_and_dropped_while_two_relays_were_down_is_proven_when_they_return() {
    for (relays, restarts) in [(4, false), (5, false), (5, true), (8, true)] {
        let mut site = Site::with_archive(relays);
        (relays - 2..relays).for_each(|relay| site.kill(relay));
        let saved = site.record(10.0);
        site.run(30.0);
        assert!((0..relays).all(|relay| site.on_disk(relay).is_empty()));
        assert!(!from_archive(&mut site, None).0.is_whole());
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
        site.hide_takes(sick);
        site.begin_call("yard".parse().unwrap(), &[0, 1]);
        let saved = site.record(seconds);
        site.run(15.0);
        assert_eq!(site.archive.frames(&site.key), saved, "relay {sick}");
    }
}
