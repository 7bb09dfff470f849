//! Only receipts show that a frame was saved, and then the catalog remembers it, whoever forgets.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::access::{Open, Right};
use panorelay_proto::machine::Event;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::*;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Header, TakeId, Unit};
use panorelay_proto::wire::Message;
use panorelay_reader::{Finding, Task};

use crate::checks::{assert_missed_aloud, is_call_whole};
use crate::site::{Site, take, unit};

fn say(site: &mut Site, relay: usize, manifest: Manifest, held: Vec<HeldTwice>) {
    let hello = RecorderHello::new(String::new(), Right::Publish, Some(site.key.call.clone()));
    let hello = RecorderHello { secret: Some(site.secret), ..hello };
    let save = RecorderMessage::Save {
        manifest,
        from: 0,
        levels: Levels::new(RecordMode::Top),
        age_ms: None,
    };
    site.pester(relay, 1, &[RecorderMessage::Hello(hello), save, RecorderMessage::Commit { held }]);
    site.run(3.0);
}

fn receipt(site: &Site, key: &Key, relay: usize, frames: &FrameSet) -> Receipt {
    Receipt::issue(&Open, key, (RelayId(relay as u32), site.relays[relay].disk.id()), frames, 0)
}

#[test]
fn what_a_camera_claims_beyond_the_receipts_of_two_relays_is_not_saved() {
    for mut site in [Site::new(2), Site::new(5), Site::with_archive(3)] {
        let saved = site.record(3.0);
        let (mut manifest, claimed) = (site.manifest_on(0).unwrap(), FrameSet::from(0..1000));
        manifest.saved = claimed.clone();
        manifest.close(1000);
        let (key, other) = (site.key.clone(), Key { take: TakeId(8), ..site.key.clone() });
        let too_little = [0, 1].map(|relay| receipt(&site, &key, relay, &saved));
        let of_another_take = [0, 1].map(|relay| receipt(&site, &other, relay, &claimed));
        let of_one_relay = [0, 0].map(|relay| receipt(&site, &key, relay, &claimed));
        let mut altered = too_little.clone();
        altered.iter_mut().for_each(|receipt| receipt.frames = claimed.clone());
        for receipts in [too_little, of_another_take, of_one_relay, altered] {
            say(
                &mut site,
                1,
                manifest.clone(),
                vec![HeldTwice { frames: claimed.clone(), receipts }],
            );
        }
        site.start_all();
        let account = site.verify();
        assert!(account.is_whole());
        assert_eq!((&account.present, &account.manifest.saved), (&saved, &saved));
    }
}

/// So it is on a machine that goes on from a snapshot of its memory.
#[test]
fn a_home_believes_a_camera_whose_receipts_have_frames_that_it_does_not_remember() {
    let mut site = Site::new(2);
    site.run(3.0);
    site.kill_camera();
    let (mut manifest, frames) = (site.manifest_on(0).unwrap(), FrameSet::from(0..190));
    manifest.saved = (0..200).into();
    let receipts = [0, 1].map(|relay| receipt(&site, &site.key, relay, &frames));
    say(&mut site, 1, manifest, vec![HeldTwice { frames, receipts }]);
    assert_eq!(site.verify().lost, (site.on_disk(0).end()..190).into());
}

#[test]
fn a_camera_that_names_homes_which_it_never_spoke_to_fails_no_read() {
    for homes in [&[][..], &[1, 2], &[8, 9], &[0, 9]] {
        let mut site = Site::new(3);
        site.record(3.0);
        let mut manifest = Manifest::new(site.key.call.clone(), Take { id: TakeId(8), ..take() });
        manifest.pair = Pair { turn: 1, relays: homes.iter().map(|&it| RelayId(it)).collect() };
        say(&mut site, 0, manifest, Vec::new());
        assert!(is_call_whole(&mut site), "{homes:?}");
        (0..3).for_each(|relay| site.start(relay));
        assert!(is_call_whole(&mut site), "{homes:?}, after a restart");
    }
}

#[test]
fn frames_are_lost_aloud_when_no_relay_remembers_that_they_were_saved() {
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
    }
}

/// A camera keeps no receipt for frames that are confirmed, and a key may have been removed.
#[test]
fn frames_are_lost_aloud_when_their_camera_has_no_receipt_that_can_be_checked() {
    for (relays, has_receipt) in [(2, false), (3, false), (5, false), (3, true)] {
        let mut site = Site::new(relays);
        let saved = site.record(3.0);
        let manifest = site.manifest_on(0).unwrap();
        // Its seal is as unknown as one by another key.
        let other = Key { take: TakeId(8), ..site.key.clone() };
        let receipts = [0, 1].map(|relay| receipt(&site, &other, relay, &saved));
        let held =
            Vec::from_iter(has_receipt.then(|| HeldTwice { frames: saved.clone(), receipts }));
        (0..relays).for_each(|relay| site.wipe(relay));
        (0..relays).for_each(|relay| site.start(relay));
        say(&mut site, 0, manifest, held);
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
    say(&mut site, 2, manifest, Vec::new());
    assert_eq!(site.verify().unreachable, saved);
}

#[test]
fn an_empty_take_fails_no_read_if_the_only_home_that_had_it_loses_its_disk() {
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

/// No other relay hears of a take. Its homes save frames, and lose their disks.
fn after_two_lost_disks(relays: usize) -> Site {
    let mut site = Site::new(relays);
    site.uplink = false;
    site.run(1.0);
    (site.apart, site.uplink) = ((2..relays).collect(), true);
    site.run(4.0);
    site.kill_camera();
    (0..2).for_each(|home| site.wipe(home));
    site.apart.clear();
    assert!(!site.saved().is_empty());
    site
}

#[test]
fn a_take_that_no_other_relay_knows_fails_reads_if_both_homes_have_lost_their_disks() {
    let orders = [[0, 1, 2], [1, 2, 0], [2, 0, 1], [1, 0, 2]];
    for (relays, order) in [3, 5].into_iter().flat_map(|it| orders.map(|order| (it, order))) {
        for (apart_s, is_third_down) in [(0.0, false), (10.0, false), (10.0, true)] {
            let mut site = after_two_lost_disks(relays);
            if is_third_down {
                site.kill(2);
            }
            // Each starts twice, so that nothing rests on what a process remembers.
            for relay in order.into_iter().chain(order) {
                site.start(relay);
                site.run(apart_s);
            }
            for wait_s in [1.0, 130.0] {
                site.run(wait_s);
                assert_missed_aloud(&mut site);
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
    site.start(0);
    site.run(130.0);
    assert_missed_aloud(&mut site);
}

#[test]
fn a_snapshot_from_before_a_take_does_not_pass_for_a_disk_that_never_had_it() {
    let (mut site, before) = (after_two_lost_disks(3), Site::new(3));
    for home in 0..2 {
        site.relays[home].disk = before.relays[home].disk.clone();
        site.start(home);
    }
    site.run(130.0);
    assert_missed_aloud(&mut site);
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

/// The machines go on from snapshots of their memory.
#[test]
fn frames_are_lost_aloud_when_homes_forget_them_without_a_restart() {
    for relays in [2, 3, 5] {
        let [mut snapshot, mut site] = [Site::new(relays), Site::new(relays)];
        snapshot.run(3.0);
        snapshot.kill_camera();
        let saved = site.record(8.0);
        snapshot.store = site.store.clone();
        say(&mut snapshot, 0, site.manifest_on(0).unwrap(), Vec::new());
        let account = snapshot.verify();
        assert!(!account.is_whole(), "saved frames are called never saved");
        assert_eq!(account.lost, saved.without(&snapshot.on_disk(0)));
    }
}

/// Take 7 is sound. Take 8 commits frames that are predicted from frame 20, which was never sent.
/// It shows its receipts to the `committers`.
fn with_a_broken_take(has_restart: bool, committers: &[usize]) -> Site {
    with_broken_receipts(has_restart, committers, true)
}

thread_local! {
    /// The last receipt that each relay has given such a camera.
    static RECEIPTS: RefCell<BTreeMap<RelayId, Receipt>> = RefCell::default();
}

fn keep_receipt(message: Message) -> Event<'static> {
    if let Message::Recording(note) = &message
        && let RecorderMessage::Status(ReplicaStatus { receipt: Some(receipt), .. }) = &**note
    {
        RECEIPTS.with_borrow_mut(|it| it.insert(receipt.relay, receipt.clone()));
    }
    Event::Message(message)
}

/// The same, with the homes' own receipts, or with ones that are silent on the chains, if `is_forged`.
fn with_broken_receipts(has_restart: bool, committers: &[usize], is_forged: bool) -> Site {
    let mut site = Site::new(3);
    let mut manifest = Manifest::new(site.key.call.clone(), Take { id: TakeId(8), ..take() });
    manifest.pair = Pair { turn: 1, relays: vec![RelayId(0), RelayId(1)] };
    manifest.camera = site.key.camera;
    site.record(3.0);
    if committers == [2] {
        site.cuts = vec![[0, 2], [1, 2]];
    }
    (0..2).for_each(|home| site.relays[home].tamper = Some(keep_receipt));
    (0..2).for_each(|home| say(&mut site, home, manifest.clone(), Vec::new()));
    manifest.saved = (0..60).filter(|&frame| frame != 20).collect();
    for (frame, home) in manifest.saved.iter().flat_map(|frame| [(frame, 0), (frame, 1)]) {
        for header in take().tracks().map(|track| unit(track, frame).header) {
            let unit = Arc::new(Unit::hollow(Header { take: TakeId(8), ..header }));
            let recorder = site.relays[home].recorder.as_mut().unwrap();
            recorder.record(site.now, site.key.call.clone(), None, unit);
        }
    }
    site.run(1.0);
    if has_restart {
        site.start_all();
        site.run(1.0);
    }
    manifest.close(60);
    let mut receipts = [0, 1].map(|relay| RECEIPTS.with_borrow(|it| it[&RelayId(relay)].clone()));
    assert!(receipts.iter().all(|it| it.frames == manifest.saved));
    if is_forged {
        receipts = [0, 1].map(|relay| receipt(&site, &manifest.key(), relay, &manifest.saved));
    }
    let held = vec![HeldTwice { frames: manifest.saved.clone(), receipts }];
    // A camera asks until it is answered.
    for relay in committers.repeat(2) {
        say(&mut site, relay, manifest.clone(), held.clone());
    }
    site.cuts.clear();
    site
}

#[test]
fn frames_without_their_chains_are_not_confirmed_and_fail_no_read() {
    assert!(
        is_call_whole(&mut with_a_broken_take(false, &[0, 1])),
        "a broken take fails the read of its call"
    );
}

#[test]
fn homes_that_have_restarted_confirm_only_the_frames_that_have_their_chains() {
    let mut site = with_a_broken_take(true, &[0, 1]);
    assert!(is_call_whole(&mut site), "a broken take fails the read of its call");
    let saved = |site: &mut Site| site.listing().takes.pop_last().unwrap().1.manifest.saved;
    let sound = saved(&mut with_a_broken_take(false, &[0, 1]));
    assert!(sound.contains(19) && !sound.contains(21));
    assert_eq!(saved(&mut site), sound);
}

#[test]
fn a_relay_that_lacks_frames_learns_from_their_receipts_which_lack_their_chains() {
    let mut site = with_broken_receipts(false, &[2], false);
    assert!(is_call_whole(&mut site), "a broken take fails the read of its call");
    let saved = site.listing().takes.pop_last().unwrap().1.manifest.saved;
    assert!(saved.contains(19) && !saved.contains(21));
}

#[test]
fn frames_that_a_camera_saved_without_their_chains_are_lost_aloud_and_spoil_no_other_take() {
    let findings = with_a_broken_take(false, &[2]).operate(Task::Verify, "").unwrap().into_iter();
    let mut lost = Vec::from_iter(findings.filter_map(|finding| match finding {
        Finding::Read(account) => Some((account.manifest.take.id.0, account.lost.first())),
        _ => None,
    }));
    lost.sort_unstable();
    assert_eq!(lost, [(7, None), (8, Some(21))], "saved frames are called never saved");
}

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
