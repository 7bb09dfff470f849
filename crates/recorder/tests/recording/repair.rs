//! How frames get their second copy back.

use panorelay_proto::recording::{FrameSet, recorded_tracks};
use panorelay_proto::unit::Level;
use panorelay_proto::units::Rate;

use crate::site::{Site, take, unit};

/// A take of twenty seconds, on relays 0 and 1 alone, whose camera has gone.
pub fn recorded(relays: usize) -> (Site, FrameSet) {
    let mut site = Site::with_two_copies(relays);
    site.run(20.0);
    site.finish();
    site.kill_camera();
    let all = FrameSet::from(0..site.frames);
    assert_eq!((site.on_disk(0), site.on_disk(1)), (all.clone(), all.clone()));
    (site, all)
}

fn lacking_copy(site: &Site, relay: usize) -> usize {
    let status = site.relays[relay].recorder.as_ref().unwrap().status();
    status.lacking_copy.iter().map(|(_, frames)| frames).sum()
}

#[test]
fn a_recording_outlives_every_relay_that_ever_held_it_if_they_fail_ten_seconds_apart() {
    let (mut site, all) = recorded(6);
    for _ in 0..4 {
        let holder = (0..6).find(|&relay| !site.on_disk(relay).is_empty()).unwrap();
        site.wipe(holder);
        site.run(10.0);
    }
    let account = site.verify();
    assert_eq!((account.present, account.single), (all, FrameSet::default()));
}

#[test]
fn a_relay_that_returns_empty_is_refilled_and_meanwhile_the_status_says_so() {
    let (mut site, all) = recorded(2);
    site.wipe(1);
    site.run(3.0);
    assert_eq!(lacking_copy(&site, 0), all.len());
    assert_eq!(site.verify().single, all);

    site.start(1);
    site.run(4.0);
    assert_eq!((site.on_disk(1), lacking_copy(&site, 0)), (all, 0));
}

#[test]
fn a_relay_that_returns_with_an_old_disk_catches_up() {
    let mut site = Site::new(2);
    site.run(5.0);
    site.kill(1);
    site.set_homes(&[0]);
    site.run(5.0);
    site.kill_camera();
    site.start(1);
    site.run(4.0);
    assert!(site.on_disk(0).len() > 240);
    assert_eq!(site.on_disk(1), site.on_disk(0));
}

#[test]
fn a_damaged_frame_is_read_from_the_other_holder_and_then_replaced() {
    let (mut site, all) = recorded(3);
    site.relays[0].disk.damage(&site.key, 100);
    let account = site.verify();
    assert_eq!((&account.present, account.single), (&all, (100..101).into()));
    site.run(1.0);
    assert_eq!(site.on_disk(0), all);
}

#[test]
fn a_copy_goes_past_a_full_disk_to_the_next_relay() {
    for full in [2, 3] {
        let (mut site, all) = recorded(4);
        site.relays[full].disk.full = true;
        site.kill(1);
        site.run(8.0);
        assert_eq!(site.on_disk(5 - full), all);
        site.start(1);
        site.run(20.0);
        assert_eq!(site.connections(full), 0, "a full disk is watched though nothing needs room");
    }
}

#[test]
fn a_restart_of_the_whole_cluster_copies_nothing() {
    let (mut site, all) = recorded(4);
    (0..4).for_each(|relay| site.kill(relay));
    for relay in [2, 0, 3, 1] {
        site.start(relay);
        site.run(0.5);
    }
    site.run(10.0);
    assert!(site.on_disk(2).is_empty() && site.on_disk(3).is_empty());
    assert_eq!(site.verify().present, all);
}

/// Relay 0 shares a short take with each of the others.
fn idle_messages_a_second(relays: usize) -> (Site, usize) {
    let mut site = Site::new(relays);
    for other in 1..relays {
        site.begin_call(format!("call-{other}").parse().unwrap(), &[0, other]);
        site.run(0.1);
        site.finish();
    }
    site.kill_camera();
    site.run(20.0);
    let recorder = site.relays[0].recorder.as_ref().unwrap();
    assert_eq!((recorder.status().takes, lacking_copy(&site, 0)), (relays - 1, 0));
    let before = site.received_by_first;
    site.run(10.0);
    let received = site.received_by_first - before;
    (site, received / 10)
}

#[test]
fn an_idle_relay_talks_to_nobody_and_still_notices_a_loss() {
    let (_, few) = idle_messages_a_second(40);
    let (mut site, many) = idle_messages_a_second(160);
    assert!(many == 0 && few == 0, "{many} messages a second among 160 relays, {few} among 40");

    site.wipe(159);
    site.unlist_last();
    site.run(4.0);
    assert_eq!(site.verify().single, FrameSet::default());
}

/// Relay 0 shares a take with each of 99 others, which lose their disks in turn and stay on the member
/// list. Returns the longest wait until a take has its second copy again.
fn seconds_with_one_copy(restarts: bool) -> usize {
    const RELAYS: usize = 100;
    let mut site = Site::with_two_copies(RELAYS);
    let call = |other: usize| format!("call-{other}").parse().unwrap();
    for other in 1..RELAYS {
        site.begin_call(call(other), &[0, other]);
        site.run(0.1);
        site.finish();
    }
    site.kill_camera();
    site.run(20.0);
    let wait_after_wiping = |victim: usize| {
        site.key.call = call(victim);
        site.wipe(victim);
        if restarts {
            site.start(victim);
        }
        let is_copied = |_: &usize| {
            site.run(1.0);
            (1..RELAYS).any(|relay| !site.on_disk(relay).is_empty())
        };
        (1..300).find(is_copied).expect("it is copied in the end")
    };
    (1..=5).map(wait_after_wiping).max().unwrap()
}

#[test]
fn among_a_hundred_relays_a_lost_copy_is_replaced_within_ten_seconds() {
    for restarts in [false, true] {
        let seconds = seconds_with_one_copy(restarts);
        assert!(seconds <= 10, "a take of three frames had one copy for {seconds} s");
    }
}

#[test]
fn a_third_holder_sends_a_new_home_its_chains_while_the_other_home_is_short_of_egress() {
    let mut site = Site::new(4);
    site.run(5.0);
    let new_home = (2..4).find(|&relay| site.on_disk(relay).is_empty()).unwrap();
    site.relays[1].recorder.as_mut().unwrap().set_egress(Rate::mbps(0.01));
    site.kill(0);
    site.run(0.5);
    site.set_homes(&[1, new_home]);
    let third = site.on_disk(5 - new_home);
    let keyframes = recorded_tracks(&take(), Some(Level::Top)).filter_map(|track| {
        (0..=site.saved().end()).rfind(|&frame| unit(track, frame).header.parent.is_none())
    });
    let chains = third.since(keyframes.min().unwrap());
    site.run(0.5);
    assert!(chains.len() > 4 && chains.without(&site.on_disk(new_home)).is_empty(), "{chains}");
}

#[test]
fn the_last_frames_get_their_third_copy_though_the_holder_whose_turn_it_is_cannot_reach_it() {
    let mut site = Site::new(3);
    site.cuts = vec![[1, 2]];
    let saved = site.record(10.0);
    site.run(5.0);
    assert_eq!(site.on_disk(2), saved);
}

#[test]
fn a_relay_that_starts_with_only_a_part_of_the_member_list_copies_nothing() {
    let (mut site, _) = recorded(3);
    let (part, all) = ([0, 2].map(|relay| site.members[relay].clone()), site.members.clone());
    site.start_unlisted(0);
    site.recorder(0).set_members(part.into());
    site.run(2.0);
    site.set_members(all);
    site.run(10.0);
    assert!(site.on_disk(2).is_empty());
}

#[test]
fn a_relay_that_has_stood_still_takes_no_idle_partner_for_dead() {
    let (mut site, _) = recorded(3);
    site.run(20.0);
    // Only relay 0 could make a copy.
    site.cuts = vec![[1, 2]];
    site.relays[0].catalog_down = true;
    site.pause(0, |site| site.run(10.0));
    site.run(0.5);
    assert!(site.takes_on(2).is_empty());
}
