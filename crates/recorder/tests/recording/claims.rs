//! A read fails for any frame that its camera calls saved. Receipts show whether a relay agreed.

use std::sync::Arc;

use panorelay_proto::access::{Open, Right};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::*;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Header, TakeId, Unit};
use panorelay_recorder::{Finding, Task};

use crate::owners::{manifest_on, record};
use crate::site::{Site, take, unit};

/// Whether a read of the whole call would succeed.
pub fn is_call_whole(site: &mut Site) -> bool {
    site.operate(Task::Verify, "").unwrap().iter().all(|finding| match finding {
        Finding::Listed(listing) => !listing.may_hide_takes(),
        Finding::Read(account) => account.is_whole(),
        _ => true,
    })
}

fn say(site: &mut Site, relay: usize, manifest: Manifest, receipt: Option<Receipt>) {
    let hello = RecorderHello::new(String::new(), Right::Publish, Some(site.key.call.clone()));
    let hello = RecorderHello { secret: Some(site.secret), receipt, ..hello };
    let save = RecorderMessage::Save { manifest, from: 0, levels: Levels::new(RecordMode::Top) };
    site.pester(relay, 1, &[RecorderMessage::Hello(hello), save]);
    site.run(3.0);
}

#[test]
fn what_a_camera_claims_beyond_its_receipts_is_unproven() {
    for mut site in [Site::new(2), Site::new(5), Site::with_archive(3)] {
        let saved = site.record(3.0);
        let mut manifest = site.manifest_on(0).unwrap();
        manifest.saved = (0..1000).into();
        manifest.close(1000);
        // One receipt is true but for too little, and the other is for another take.
        let other = Manifest { take: Take { id: TakeId(8), ..take() }, ..manifest.clone() };
        for (of, frames) in [(&manifest, &saved), (&other, &manifest.saved)] {
            say(&mut site, 1, manifest.clone(), Some(Receipt::issue(&Open, of, frames)));
        }
        (0..site.relays.len()).for_each(|relay| site.start(relay));
        let account = site.verify();
        assert_eq!(account.present, saved);
        assert_eq!(account.manifest.unproven, (saved.end()..1000).into());
    }
}

#[test]
fn a_camera_that_names_homes_which_it_never_spoke_to_fails_no_read() {
    for homes in [&[][..], &[1, 2], &[8, 9], &[0, 9]] {
        let mut site = Site::new(3);
        site.record(3.0);
        let mut manifest = Manifest::new(site.key.call.clone(), Take { id: TakeId(8), ..take() });
        manifest.pair = Pair { turn: 1, relays: homes.iter().map(|&it| RelayId(it)).collect() };
        say(&mut site, 0, manifest, None);
        assert!(is_call_whole(&mut site), "{homes:?}");
        (0..3).for_each(|relay| site.start(relay));
        assert!(is_call_whole(&mut site), "{homes:?}, after a restart");
    }
}

#[test]
fn frames_are_lost_aloud_when_only_the_camera_remembers_that_they_were_saved() {
    for (relays, homes) in [(2, [0, 1]), (5, [3, 4])] {
        let mut site = Site::new(relays);
        site.run(3.0);
        site.uplink = false;
        site.run(0.5);
        (0..relays).for_each(|relay| site.wipe(relay));
        (0..relays).for_each(|relay| site.start(relay));
        site.set_homes(&homes);
        site.run(5.0);
        assert!(!site.saved().is_empty());
        let account = site.verify();
        assert_eq!(account.lost, site.saved());
        assert!(account.manifest.unproven.is_empty());
    }
}

/// A camera or a home of an earlier release has none, and a key may have been removed since.
#[test]
fn frames_are_lost_aloud_when_their_camera_has_no_receipt_that_can_be_checked() {
    for (relays, has_receipt) in [(2, false), (3, false), (5, false), (3, true)] {
        let mut site = Site::new(relays);
        let saved = site.record(3.0);
        let manifest = site.manifest_on(0).unwrap();
        // Its seal is as unknown as one by another key.
        let other = Manifest { take: Take { id: TakeId(8), ..take() }, ..manifest.clone() };
        let receipt = has_receipt.then(|| Receipt::issue(&Open, &other, &saved));
        (0..relays).for_each(|relay| site.wipe(relay));
        (0..relays).for_each(|relay| site.start(relay));
        say(&mut site, 0, manifest, receipt);
        assert_eq!(site.verify().lost, saved, "saved frames are called never saved");
    }
}

#[test]
fn a_camera_without_receipts_is_believed_while_its_earlier_homes_are_out_of_reach() {
    let mut site = Site::new(4);
    (2..4).for_each(|relay| site.kill(relay));
    let saved = site.record(8.0);
    let mut manifest = site.manifest_on(0).unwrap();
    manifest.pair = Pair { turn: 9, relays: vec![RelayId(2), RelayId(3)] };
    (0..2).for_each(|relay| site.kill(relay));
    (2..4).for_each(|relay| site.start(relay));
    say(&mut site, 2, manifest, None);
    assert_eq!(site.verify().unreachable, saved);
}

#[test]
#[should_panic(expected = "a broken take fails the read of its call")]
fn known_issue_a_camera_that_really_saves_broken_frames_fails_reads_of_its_whole_call() {
    let mut site = Site::new(3);
    site.record(3.0);
    let mut manifest = Manifest::new(site.key.call.clone(), Take { id: TakeId(8), ..take() });
    say(&mut site, 0, manifest.clone(), None);
    // Frame 5 is predicted from one that is never sent.
    for track in take().tracks() {
        let unit = Arc::new(Unit::hollow(Header { take: TakeId(8), ..unit(track, 5).header }));
        site.relays[0].recorder.as_mut().unwrap().record(
            site.now,
            site.key.call.clone(),
            None,
            unit,
        );
    }
    site.run(1.0);
    manifest.saved.insert(5);
    manifest.close(6);
    say(&mut site, 0, manifest, None);
    assert!(is_call_whole(&mut site), "a broken take fails the read of its call");
}

/// The witness and the other home would know no more had the camera saved to another pair, now lost.
#[test]
#[should_panic(expected = "an empty take fails the read")]
fn known_issue_an_empty_take_fails_reads_if_the_only_home_that_had_it_loses_its_disk() {
    let mut site = Site::new(3);
    site.kill(1);
    site.run(1.0);
    site.kill_camera();
    site.wipe(0);
    (0..2).for_each(|home| site.start(home));
    site.run(130.0);
    assert!(site.saved().is_empty());
    assert!(is_call_whole(&mut site), "an empty take fails the read");
}

/// The last relay hears that a take has begun, and no more. Its homes save frames, and lose their disks.
fn after_two_lost_disks(relays: usize) -> Site {
    let mut site = Site::new(relays);
    site.uplink = false;
    site.run(1.0);
    (site.apart, site.uplink) = ((2..relays).collect(), true);
    site.run(4.0);
    site.kill_camera();
    (0..2).for_each(|home| site.wipe(home));
    site.apart.clear();
    let heard = (2..relays).find_map(|witness| site.manifest_on(witness)).unwrap();
    assert!(!site.saved().is_empty() && heard.saved.is_empty());
    site
}

#[test]
fn a_take_that_is_empty_to_its_witnesses_fails_reads_if_both_homes_have_lost_their_disks() {
    let orders = [[0, 1, 2], [1, 2, 0], [2, 0, 1], [1, 0, 2]];
    for (relays, order) in [3, 5].into_iter().flat_map(|it| orders.map(|order| (it, order))) {
        for (apart_s, is_witness_down) in [(0.0, false), (10.0, false), (10.0, true)] {
            let mut site = after_two_lost_disks(relays);
            if is_witness_down {
                site.kill(2);
            }
            // Each starts twice, so that nothing rests on what a process remembers.
            for relay in order.into_iter().chain(order) {
                site.start(relay);
                site.run(apart_s);
            }
            for wait_s in [1.0, 130.0] {
                site.run(wait_s);
                assert!(site.verify().tail_unknown, "{relays}, {order:?}, {apart_s}, {wait_s}");
            }
        }
    }
}

#[test]
fn a_home_with_a_new_disk_vouches_for_no_empty_take_even_once_it_has_caught_up() {
    let mut site = after_two_lost_disks(3);
    // Relay 1 catches up with relay 0, and is gone before that can hear of the take.
    site.apart = vec![2];
    (0..2).for_each(|home| site.start(home));
    site.run(5.0);
    site.kill(0);
    site.apart.clear();
    site.run(10.0);
    assert!(!site.relays[1].disk.is_behind);
    site.start(0);
    site.run(130.0);
    assert!(site.verify().tail_unknown);
}

#[test]
fn a_snapshot_from_before_a_take_does_not_pass_for_a_disk_that_never_had_it() {
    for has_booted in [false, true] {
        let mut site = after_two_lost_disks(3);
        for home in &mut site.relays[..2] {
            (home.disk.is_behind, home.remembered) = (false, (!has_booted).then_some(9));
        }
        (0..2).for_each(|home| site.start(home));
        site.run(130.0);
        assert!(site.verify().tail_unknown, "{has_booted}");
    }
}

/// Relay 1 is down, so the camera turns to relay 2. The last relay hears of the first pair alone.
#[test]
fn a_home_that_never_had_a_take_does_not_vouch_for_what_other_homes_have_lost() {
    for mut site in [Site::new(4), Site::new(5), Site::with_archive(4)] {
        site.archive_down = true;
        site.kill(1);
        site.run(3.0);
        site.apart = (3..site.relays.len()).collect();
        site.set_homes(&[0, 2]);
        site.run(8.0);
        site.kill_camera();
        [0, 2].into_iter().for_each(|home| site.wipe(home));
        (site.apart, site.archive_down) = (Vec::new(), false);
        (0..3).for_each(|relay| site.start(relay));
        assert!(site.saved().len() > 200);
        for wait_s in [5.0, 130.0] {
            site.run(wait_s);
            assert!(!is_call_whole(&mut site), "saved frames are missing in silence");
        }
    }
}

/// The machines go on from snapshots of their memory. A camera of 0.1.0 has no receipt.
#[test]
fn frames_are_lost_aloud_when_homes_forget_them_without_a_restart() {
    for relays in [2, 3, 5] {
        let [mut snapshot, mut site] = [Site::new(relays), Site::new(relays)];
        snapshot.run(3.0);
        snapshot.kill_camera();
        let saved = site.record(8.0);
        say(&mut snapshot, 0, site.manifest_on(0).unwrap(), None);
        let account = snapshot.verify();
        assert!(!account.is_whole(), "saved frames are called never saved");
        assert_eq!(account.lost, saved.without(&snapshot.on_disk(0)));
    }
}

/// A camera of 0.1.0 can leave a frame out at a change of level, and tell its user that the next are saved.
#[test]
fn frames_that_a_camera_called_saved_without_their_chains_are_lost_aloud() {
    let mut site = Site::new(3);
    let mut manifest = Manifest::new(site.key.call.clone(), Take { id: TakeId(8), ..take() });
    manifest.pair = Pair { turn: 1, relays: vec![RelayId(0), RelayId(1)] };
    site.kill_camera();
    (0..2).for_each(|home| say(&mut site, home, manifest.clone(), None));
    manifest.saved = (0..60).filter(|&frame| frame != 20).collect();
    for (frame, home) in manifest.saved.iter().flat_map(|frame| [(frame, 0), (frame, 1)]) {
        for header in take().tracks().map(|track| unit(track, frame).header) {
            let unit = Arc::new(Unit::hollow(Header { take: TakeId(8), ..header }));
            let recorder = site.relays[home].recorder.as_mut().unwrap();
            recorder.record(site.now, site.key.call.clone(), None, unit);
        }
    }
    site.run(1.0);
    manifest.close(60);
    (0..2).for_each(|home| say(&mut site, home, manifest.clone(), None));
    let lost = site.operate(Task::Verify, "").unwrap().into_iter().find_map(|it| match it {
        Finding::Read(account) if account.manifest.key() == manifest.key() => Some(account.lost),
        _ => None,
    });
    assert_eq!(lost.unwrap().first(), Some(21), "saved frames are called never saved");
}

/// So it is on a machine that goes on from a snapshot of its memory.
#[test]
fn a_home_believes_a_camera_whose_receipt_has_frames_that_it_does_not_remember() {
    let mut site = Site::new(2);
    site.run(3.0);
    site.kill_camera();
    let mut manifest = site.manifest_on(0).unwrap();
    manifest.saved = (0..200).into();
    let receipt = Receipt::issue(&Open, &manifest, &(0..190).into());
    say(&mut site, 0, manifest, Some(receipt));
    assert_eq!(site.verify().lost, (site.on_disk(0).end()..200).into());
}

/// Only relay 2's new disk shows relay 1 that the camera may have outlived the cut.
#[test]
fn a_take_fails_aloud_if_its_camera_changed_homes_beyond_a_cut_and_both_lose_their_disks() {
    let mut site = Site::new(4);
    site.run(3.0);
    site.apart = vec![1, 3];
    site.set_homes(&[0, 2]);
    site.run(8.0);
    site.kill_camera();
    [0, 2].into_iter().for_each(|home| site.wipe(home));
    site.apart.clear();
    [0, 2].into_iter().for_each(|home| site.start(home));
    site.run(5.0);
    let account = site.verify();
    assert!(site.saved().without(&account.present).len() > 150);
    assert!(!account.is_whole(), "saved frames are missing in silence");
}
