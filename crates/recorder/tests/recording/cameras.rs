//! Only the camera that began a take can add to it or speak for it.

use std::sync::Arc;

use panorelay_proto::access::Right;
use panorelay_proto::recording::*;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Header, TakeId, Unit};
use panorelay_proto::units::TimeDelta;
use panorelay_reader::{Account, Finding, Task};
use panorelay_recorder::DiskRequest;

use crate::checks::is_call_whole;
use crate::site::{Relay, Site, take, unit};
use crate::upgrades::upgrade;

/// Another camera films other pictures under the take's number, for longer than the first did. Returns
/// the key of its take, and leaves the operator asking for the first.
pub fn forge(site: &mut Site, homes: &[usize]) -> Key {
    let first = site.key.clone();
    (site.secret, site.scene) = (TakeSecret::new(b"forger"), 0xbad);
    site.begin_call(site.key.call.clone(), homes);
    site.run(10.0);
    site.kill_camera();
    site.camera = Some(first.camera.unwrap_or_default());
    std::mem::replace(&mut site.key, first)
}

/// The relays that have heard of the take, and the others.
pub fn knowing(site: &Site) -> (Vec<usize>, Vec<usize>) {
    (0..site.relays.len()).partition(|&relay| site.manifest_on(relay).is_some())
}

/// Makes the take one of a release that did not know whose a take is.
fn make_old(site: &mut Site) {
    upgrade(site, |manifest| (manifest.camera, manifest.heard_ms) = (None, None));
    site.key.camera = None;
    site.run(3.0);
}

/// [`Site::verify`] checks each frame against what the first camera made.
#[track_caller]
pub fn assert_intact(site: &mut Site, saved: &FrameSet) {
    let account = site.verify();
    assert!(account.is_whole() && account.manifest.is_closed(), "{account:?}");
    assert_eq!((&account.present, &account.manifest.saved), (saved, saved));
}

#[test]
fn no_other_camera_can_replace_a_takes_frames_or_add_any_on_whichever_relays() {
    for is_old in [false, true] {
        for homes in [[0, 1], [2, 3], [4, 5], [6, 7]] {
            let mut site = Site::new(8);
            let saved = site.record(3.0);
            if is_old {
                make_old(&mut site);
            }
            forge(&mut site, &homes);
            assert_intact(&mut site, &saved);
        }
    }
}

#[test]
fn what_another_camera_saves_while_no_relay_knows_better_is_kept_apart() {
    for is_old in [false, true] {
        let mut site = Site::new(8);
        let saved = site.record(3.0);
        if is_old {
            make_old(&mut site);
        }
        let (knowing, others) = knowing(&site);
        knowing.iter().for_each(|&relay| site.kill(relay));
        let other = forge(&mut site, &others[..2]);
        site.run(1.0);
        let forged = site.relays[others[0]].disk.synced(&other).count();
        assert!(site.saved().len() > saved.len(), "the forger did save");

        knowing.iter().for_each(|&relay| site.start(relay));
        assert_intact(&mut site, &saved);
        site.run(10.0);
        site.wipe(0);
        site.run(10.0);
        assert_intact(&mut site, &saved);
        assert_eq!(
            site.relays[others[0]].disk.synced(&other).count(),
            forged,
            "no frame is thrown away"
        );

        // The later camera's take does not pass for the first while that is out of reach.
        let holders = Vec::from_iter((0..8).filter(|&relay| !site.on_disk(relay).is_empty()));
        holders.into_iter().for_each(|relay| site.kill(relay));
        site.camera = None;
        let listing = site.listing();
        assert_eq!(listing.kept().count(), 2);
        assert!(!listing.expected(&listing.takes[&site.key]).is_whole());
    }
}

#[test]
fn one_message_from_another_camera_cannot_spoil_a_take() {
    for (is_old, secret) in [(false, None), (true, None), (false, Some(TakeSecret::new(b"x")))] {
        let mut site = Site::new(8);
        let saved = site.record(3.0);
        if is_old {
            make_old(&mut site);
        }
        // It says all that a relay would, the true camera's name included.
        let mut manifest = site.manifest_on(0).unwrap();
        manifest.saved = (0..1_000_000).into();
        manifest.close(1_000_000);
        let hello =
            RecorderHello::new("publish".into(), Right::Publish, Some(site.key.call.clone()));
        let notes = [
            RecorderMessage::Hello(RecorderHello { secret, ..hello }),
            RecorderMessage::Save {
                manifest,
                from: 0,
                levels: Levels::new(RecordMode::Top),
                age_ms: None,
            },
        ];
        (0..8).for_each(|relay| site.pester(relay, 1, &notes));
        site.run(5.0);
        assert!(is_call_whole(&mut site));
        site.camera = Some(site.key.camera.unwrap_or_default());
        assert_intact(&mut site, &saved);
    }
}

#[test]
fn units_that_another_camera_sends_live_are_not_recorded() {
    let mut site = Site::new(2);
    site.run(1.0);
    site.filming = false;
    site.run(1.0);
    let (before, forger) = (site.on_disk(0), CameraId::of(None, "forger"));
    let recorder = site.relays[0].recorder.as_mut().unwrap();
    for track in take().tracks() {
        recorder.record(site.now, site.key.call.clone(), Some(forger), unit(track, site.frames));
    }
    site.run(1.0);
    assert_eq!(site.on_disk(0), before);
}

#[test]
fn copies_that_differ_fail_a_verification() {
    for mut site in [Site::new(3), Site::with_archive(3)] {
        site.run(8.0);
        site.filming = false;
        site.run(15.0);
        let frame = site.frames - 1;
        let mut other = site.relays[1].disk.frame(&site.key, frame).unwrap().clone();
        let alter =
            |unit: &Arc<Unit>| Arc::new(Unit::hollow(Header { checksum: 7777, ..unit.header }));
        other.units = other.units.iter().map(alter).collect();
        site.relays[1].disk.serve(DiskRequest::Write(site.key.clone(), other));
        site.relays[1].disk.serve(DiskRequest::Sync);
        let findings = site.operate(Task::Verify, "").unwrap();
        let Some(Finding::Read(account)) = findings.last() else { panic!("no account") };
        assert_eq!(account.differing, (frame..frame + 1).into());
        assert!(!account.is_whole());
    }
}

/// Fetches a take of which one relay has another last frame, with a good checksum.
fn fetch_unequal_copies(relays: usize, is_old: bool) -> Account {
    let mut site = Site::new(relays);
    let frame = site.record(3.0).end() - 1;
    let mut other = site.relays[1].disk.frame(&site.key, frame).unwrap().clone();
    let alter = |unit: &Arc<Unit>| Arc::new(Unit::hollow(Header { checksum: 7777, ..unit.header }));
    other.units = other.units.iter().map(alter).collect();
    site.relays[1].disk.serve(DiskRequest::Write(site.key.clone(), other));
    site.relays[1].disk.serve(DiskRequest::Sync);
    if is_old {
        make_old(&mut site);
    }
    let Some(Finding::Read(account)) = site.operate(Task::Fetch, "").unwrap().pop() else {
        panic!("no account")
    };
    account
}

#[test]
fn copies_that_differ_fail_a_fetch_of_a_take_that_any_camera_could_have_added_to() {
    for relays in [2, 3, 5] {
        assert_eq!(fetch_unequal_copies(relays, true).differing.len(), 1);
    }
}

#[test]
fn a_fetch_notices_that_a_takes_own_camera_sent_its_homes_different_frames() {
    assert!(!fetch_unequal_copies(3, false).is_whole(), "a fetch reads one copy");
}

#[test]
fn another_camera_does_not_get_into_the_archive_first_while_the_first_ones_relays_are_slow() {
    let mut site = Site::with_archive(8);
    site.archive_down = true;
    site.record(3.0);
    let (knowing, others) = knowing(&site);
    // The take's own relays have yet to upload to this archive, and are a second away from the others.
    for &relay in &knowing {
        site.relays[relay].own_archive = Some(Default::default());
        site.relays[relay].ignores_relays_until = site.now + TimeDelta::ms(1200);
    }
    (site.secret, site.scene, site.archive_down) = (TakeSecret::new(b"forger"), 0xbad, false);
    let first = site.key.clone();
    site.begin_call(site.key.call.clone(), &others[..2]);
    site.run(0.2);
    site.end_take();
    site.run(5.0);
    assert!(!site.archive.frames(&site.key).is_empty(), "the forger did write frames");
    assert!(site.archive.frames(&first).is_empty());
}

#[test]
fn a_later_camera_does_not_get_the_first_ones_place_in_the_archive() {
    let mut site = Site::with_archive(8);
    site.archive_down = true;
    site.record(3.0);
    let (knowing, others) = knowing(&site);
    knowing.iter().for_each(|&relay| site.kill(relay));
    site.archive_down = false;
    forge(&mut site, &others[..2]);
    assert!(site.archive.frames(&site.key).is_empty(), "the archive has the later camera's frames");
}

#[test]
fn another_camera_adds_nothing_to_a_take_that_only_the_archive_knows() {
    let mut site = Site::with_archive(3);
    let saved = site.record(3.0);
    (0..3).for_each(|relay| site.wipe(relay));
    (0..3).for_each(|relay| site.start(relay));
    forge(&mut site, &[0, 1]);
    site.run(130.0);
    assert_eq!(site.archive.frames(&site.key), saved);
    assert_intact(&mut site, &saved);
    let trouble = |relay: &Relay| relay.recorder.as_ref().unwrap().status().archive_trouble;
    assert_eq!(site.relays.iter().find_map(trouble), None);
}

#[test]
fn a_take_that_a_camera_makes_up_fails_no_read_of_its_call() {
    let mut site = Site::new(3);
    site.record(3.0);
    let mut manifest = Manifest::new(site.key.call.clone(), Take { id: TakeId(8), ..take() });
    manifest.saved = (0..100).into();
    manifest.close(100);
    let hello = RecorderHello::new(String::new(), Right::Publish, Some(site.key.call.clone()));
    let save = RecorderMessage::Save {
        manifest,
        from: 0,
        levels: Levels::new(RecordMode::Top),
        age_ms: None,
    };
    site.pester(0, 1, &[RecorderMessage::Hello(hello), save]);
    site.run(3.0);
    let findings = site.operate(Task::Fetch, "").unwrap().into_iter();
    let whole = Vec::from_iter(findings.filter_map(|finding| match finding {
        Finding::Read(account) => Some(account.is_whole()),
        _ => None,
    }));
    assert!(whole[0], "the true take is still whole");
    assert!(!whole.contains(&false), "a made-up take fails the read of its call");
}
