//! Only the camera that began a take can add to it or speak for it.

use std::sync::Arc;

use panorelay_client::camera::Output;
use panorelay_proto::access::Right;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::*;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Header, TakeId, Unit};
use panorelay_proto::units::TimeDelta;
use panorelay_recorder::{Account, DiskRequest, Finding, Task};

use crate::site::{Relay, Site, take, unit};

/// Lets the camera run for so long, and end its take. Returns the frames that it saved.
pub fn record(site: &mut Site, seconds: f64) -> FrameSet {
    site.run(seconds);
    site.finish();
    site.kill_camera();
    site.run(3.0);
    site.saved()
}

/// Another camera films other pictures under the take's number, for longer than the first did.
pub fn forge(site: &mut Site, homes: &[usize]) {
    (site.secret, site.scene) = (TakeSecret::new(b"forger"), 0xbad);
    site.outputs.clear();
    site.begin_call(site.key.call.clone(), homes);
    site.run(10.0);
    site.kill_camera();
}

/// The relays that have heard of the take, and the others.
pub fn knowing(site: &Site) -> (Vec<usize>, Vec<usize>) {
    (0..site.relays.len()).partition(|&relay| site.manifest_on(relay).is_some())
}

pub fn manifest_on(site: &Site, relay: usize) -> Option<Manifest> {
    let panorelay_recorder::DiskEvent::Loaded(takes) = site.relays[relay].disk.clone().boot()
    else {
        return None;
    };
    takes.into_iter().map(|(manifest, _)| manifest).find(|it| it.key() == site.key)
}

/// Restarts every relay on a disk that has no owner and no stamp, as older relays left it.
pub fn make_old(site: &mut Site) {
    for relay in 0..site.relays.len() {
        if let Some(manifest) = site.manifest_on(relay) {
            let old = Manifest { owner: Owner::Unsaid, heard_ms: None, ..manifest };
            site.relays[relay].disk.serve(DiskRequest::WriteManifest(old.into()));
            site.relays[relay].disk.serve(DiskRequest::Sync);
        }
        site.start(relay);
    }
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
            assert!(site.outputs.iter().any(|it| matches!(it, Output::NotSaving { .. })));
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
        forge(&mut site, &others[..2]);
        site.run(1.0);
        let forged = site.on_disk(others[0]);
        assert!(site.saved().len() > saved.len(), "the forger did save");

        knowing.iter().for_each(|&relay| site.start(relay));
        assert_intact(&mut site, &saved);
        site.run(10.0);
        site.wipe(0);
        site.run(10.0);
        assert_intact(&mut site, &saved);
        assert!(!site.verify().rivals.is_empty());
        assert_eq!(site.on_disk(others[0]), forged, "no frame is thrown away");

        // The later camera's take does not pass for the first while that is out of reach.
        (0..8).filter(|relay| !others[..2].contains(relay)).for_each(|relay| site.kill(relay));
        let findings = site.operate(Task::List, "").unwrap();
        let Finding::Listed(listing) = &findings[0] else { panic!("no listing") };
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
        // It says all that a relay would, the true owner's claim included.
        let mut manifest = site.manifest_on(0).unwrap();
        manifest.saved = (0..1_000_000).into();
        manifest.close(1_000_000);
        let hello =
            RecorderHello::new("publish".into(), Right::Publish, Some(site.key.call.clone()));
        let notes = [
            RecorderMessage::Hello(RecorderHello { secret, ..hello }),
            RecorderMessage::Save { manifest, from: 0, levels: Levels::new(RecordMode::Top) },
        ];
        (0..8).for_each(|relay| site.pester(relay, 1, &notes));
        site.run(5.0);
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
fn a_running_take_goes_on_through_an_upgrade_of_its_relays() {
    let mut site = Site::new(3);
    site.run(3.0);
    let open = Manifest { owner: Owner::Unsaid, heard_ms: None, ..manifest_on(&site, 0).unwrap() };
    make_old(&mut site);
    // A relay that is still old tells one of them of the take.
    let hello = RecorderHello::new(String::new(), Right::Peer, None);
    site.pester(
        0,
        1,
        &[RecorderMessage::Hello(hello), RecorderMessage::Manifest { manifest: open }],
    );
    let saved = site.record(8.0);
    assert_eq!(saved, (0..site.frames).into());
    forge(&mut site, &[0, 1]);
    // Nor can a claim that two relays have seen since push it aside.
    let mut manifest = site.manifest_on(0).unwrap();
    manifest.owner = Owner::camera(CameraId::of(None, "forger")).cleared();
    (8..10).for_each(|relay| manifest.owner.add_sighting(u64::MAX / 2, RelayId(relay)));
    let hello = RecorderMessage::Hello(RecorderHello::new(String::new(), Right::Peer, None));
    site.pester(0, 1, &[hello, RecorderMessage::Manifest { manifest }]);
    site.run(1.0);
    assert_intact(&mut site, &saved);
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
fn another_camera_does_not_get_into_the_archive_first_while_the_witnesses_are_slow() {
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
    site.begin_call(site.key.call.clone(), &others[..2]);
    site.run(0.2);
    site.end_take();
    site.run(5.0);
    assert!(!site.on_disk(others[0]).is_empty(), "the forger did write frames");
    assert!(site.archive.frames(&site.key).is_empty());
}

#[test]
fn a_later_camera_that_is_cut_off_from_the_witnesses_does_not_get_the_numbers_place_in_the_archive()
{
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
    assert!(site.outputs.iter().any(|it| matches!(it, Output::NotSaving { .. })));
    site.run(130.0);
    assert_eq!(site.archive.frames(&site.key), saved);
    assert_intact(&mut site, &saved);
    let trouble = |relay: &Relay| relay.recorder.as_ref().unwrap().status().archive_trouble;
    assert_eq!(site.relays.iter().find_map(trouble), None);
}

#[test]
#[should_panic(expected = "a made-up take fails the read of its call")]
fn known_issue_a_camera_can_fail_reads_of_its_whole_call_with_a_take_of_its_own() {
    let mut site = Site::new(3);
    site.record(3.0);
    let mut manifest = Manifest::new(site.key.call.clone(), Take { id: TakeId(8), ..take() });
    manifest.saved = (0..100).into();
    manifest.close(100);
    let hello = RecorderHello::new(String::new(), Right::Publish, Some(site.key.call.clone()));
    let save = RecorderMessage::Save { manifest, from: 0, levels: Levels::new(RecordMode::Top) };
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

/// Whether a take stays its camera's when another saves to two relays whose clocks are far behind.
fn outlasts_slow_clocks(is_cut_off: bool) -> bool {
    let mut site = Site::new(8);
    let set_calendar = |site: &mut Site, relay: usize, seconds: u64| {
        site.relays[relay].recorder.as_mut().unwrap().set_calendar(site.now, seconds * 1000);
    };
    (0..8).for_each(|relay| set_calendar(&mut site, relay, 1000));
    site.record(3.0);
    let (first, (knowing, others)) = (site.manifest_on(0).unwrap(), knowing(&site));
    others.iter().for_each(|&relay| set_calendar(&mut site, relay, 900));
    let absent = if is_cut_off { &knowing[..] } else { &[] };
    absent.iter().for_each(|&relay| site.kill(relay));
    forge(&mut site, &others[..2]);
    absent.iter().for_each(|&relay| site.start(relay));
    site.run(5.0);
    let findings = site.operate(Task::List, "").unwrap();
    let Finding::Listed(listing) = &findings[0] else { panic!("no listing") };
    !listing.takes[&site.key].manifest.is_rival_of(&first)
}

#[test]
fn no_slow_clocks_put_a_later_camera_first_while_a_witness_answers() {
    assert!(outlasts_slow_clocks(false));
}

#[test]
fn rivals_that_only_clocks_could_order_fail_the_read() {
    const ID: u64 = 1_000_000;
    for forger_seen_ms in [ID - 90_000, ID + 10_000] {
        let mut site = Site::new(4);
        site.kill_camera();
        site.run(0.1);
        for relay in 0..4 {
            let (camera, seen_ms) = [("first", ID + 100), ("forger", forger_seen_ms)][relay / 2];
            let mut manifest =
                Manifest::new(site.key.call.clone(), Take { id: TakeId(ID), ..take() });
            manifest.owner = Owner::camera(CameraId::of(None, camera)).cleared();
            (0..2).for_each(|it| manifest.owner.add_sighting(seen_ms, RelayId(8 + it)));
            manifest.add_holder(RelayId(relay as u32));
            manifest.add_saved(0, None);
            manifest.close(1);
            site.wipe(relay);
            site.relays[relay].disk.serve(DiskRequest::WriteManifest(manifest.into()));
            site.relays[relay].disk.serve(DiskRequest::Sync);
            site.start(relay);
        }
        let findings = site.operate(Task::Fetch, "").unwrap();
        let Some(Finding::Read(account)) = findings.last() else { panic!("no account") };
        assert!(account.claimants.len() == 2 && !account.is_whole(), "{account:?}");
    }
}

#[test]
fn two_slow_clocks_do_not_put_a_later_camera_first_while_no_witness_answers() {
    assert!(outlasts_slow_clocks(true), "the later camera has the take");
}
