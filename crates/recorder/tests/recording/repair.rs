//! How frames get their second copy back.

use panorelay_proto::recording::FrameSet;

use crate::studio::Studio;

/// A take of twenty seconds, on relays 0 and 1 alone, whose camera has gone.
pub fn recorded(relays: usize) -> (Studio, FrameSet) {
    let mut studio = Studio::with_two_copies(relays);
    studio.run(20.0);
    studio.finish();
    studio.kill_camera();
    let all = FrameSet::from(0..studio.frames);
    assert_eq!((studio.on_disk(0), studio.on_disk(1)), (all.clone(), all.clone()));
    (studio, all)
}

fn lacking_copy(studio: &Studio, relay: usize) -> usize {
    let status = studio.relays[relay].recorder.as_ref().unwrap().status();
    status.lacking_copy.iter().map(|(_, frames)| frames).sum()
}

#[test]
fn a_recording_outlives_every_relay_that_ever_held_it_if_they_fail_ten_seconds_apart() {
    let (mut studio, all) = recorded(6);
    for _ in 0..4 {
        let holder = (0..6).find(|&relay| !studio.on_disk(relay).is_empty()).unwrap();
        studio.wipe(holder);
        studio.run(10.0);
    }
    let account = studio.verify();
    assert_eq!((account.present, account.single), (all, FrameSet::default()));
}

#[test]
fn a_relay_that_returns_empty_is_refilled_and_meanwhile_the_status_says_so() {
    let (mut studio, all) = recorded(2);
    studio.wipe(1);
    studio.run(3.0);
    assert_eq!(lacking_copy(&studio, 0), all.len());
    assert_eq!(studio.verify().single, all);

    studio.start(1);
    studio.run(4.0);
    assert_eq!((studio.on_disk(1), lacking_copy(&studio, 0)), (all, 0));
}

#[test]
fn a_relay_that_returns_with_an_old_disk_catches_up() {
    let mut studio = Studio::new(2);
    studio.run(5.0);
    studio.kill(1);
    studio.set_homes(&[0]);
    studio.run(5.0);
    studio.kill_camera();
    studio.start(1);
    studio.run(4.0);
    assert!(studio.on_disk(0).len() > 240);
    assert_eq!(studio.on_disk(1), studio.on_disk(0));
}

#[test]
fn a_damaged_frame_is_read_from_the_other_holder_and_then_replaced() {
    let (mut studio, all) = recorded(3);
    studio.relays[0].disk.damage(&studio.key, 100);
    let account = studio.verify();
    assert_eq!((&account.present, account.single), (&all, (100..101).into()));
    studio.run(1.0);
    assert_eq!(studio.on_disk(0), all);
}

#[test]
fn a_copy_goes_past_a_full_disk_to_the_next_relay() {
    for full in [2, 3] {
        let (mut studio, all) = recorded(4);
        studio.relays[full].disk.full = true;
        studio.kill(1);
        studio.run(8.0);
        assert_eq!(studio.on_disk(5 - full), all);
    }
}

#[test]
fn a_restart_of_the_whole_cluster_copies_nothing() {
    let (mut studio, all) = recorded(4);
    (0..4).for_each(|relay| studio.kill(relay));
    for relay in [2, 0, 3, 1] {
        studio.start(relay);
        studio.run(0.5);
    }
    studio.run(10.0);
    assert!(studio.on_disk(2).is_empty() && studio.on_disk(3).is_empty());
    assert_eq!(studio.verify().present, all);
}

/// Relay 0 shares a short take with each of the others.
fn idle_messages_a_second(relays: usize) -> (Studio, usize) {
    let mut studio = Studio::new(relays);
    for other in 1..relays {
        studio.begin_call(format!("call-{other}").parse().unwrap(), &[0, other]);
        studio.run(0.1);
        studio.finish();
    }
    studio.kill_camera();
    studio.run(20.0);
    let recorder = studio.relays[0].recorder.as_ref().unwrap();
    assert_eq!((recorder.status().takes, lacking_copy(&studio, 0)), (relays - 1, 0));
    let before = studio.received_by_first;
    studio.run(10.0);
    let received = studio.received_by_first - before;
    (studio, received / 10)
}

#[test]
fn what_a_relay_watches_does_not_grow_with_the_cluster_and_it_still_notices_a_loss() {
    let (_, few) = idle_messages_a_second(40);
    let (mut studio, many) = idle_messages_a_second(160);
    assert!(many < few * 3 / 2, "{many} messages a second among 160 relays, {few} among 40");

    studio.wipe(159);
    studio.unlist_last();
    studio.run(4.0);
    assert_eq!(studio.verify().single, FrameSet::default());
}
