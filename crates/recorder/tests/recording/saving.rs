//! When the camera may count a frame as saved, and what it does while it cannot.

use panorelay_client::camera::Output;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, TakeSecret};
use panorelay_proto::units::Rate;

use crate::site::{FPS, KEYFRAME_EVERY, Site};

fn all(site: &Site) -> FrameSet {
    (0..site.frames).into()
}

fn gave_up(site: &Site) -> FrameSet {
    let runs = site.outputs.iter().filter_map(|output| match output {
        Output::GaveUp { frames, .. } => Some(frames.clone()),
        _ => None,
    });
    runs.flatten().collect()
}

#[test]
fn a_frame_is_saved_only_when_the_second_disk_has_synced_it() {
    let mut site = Site::new(3);
    site.relays[1].disk_stuck = true;
    site.run(3.0);
    assert!(site.on_disk(0).len() > 2 * FPS);
    assert_eq!(site.saved(), FrameSet::default());

    site.relays[1].disk_stuck = false;
    site.finish();
    assert_eq!(site.saved(), all(&site));
}

#[test]
fn a_holder_that_was_wiped_before_the_other_synced_is_not_counted() {
    let mut site = Site::new(2);
    site.relays[1].disk_stuck = true;
    site.run(1.0);
    assert!(!site.on_disk(0).is_empty());
    site.wipe(0);
    site.relays[1].disk_stuck = false;
    site.run(1.0);
    assert!(!site.on_disk(1).is_empty());
    assert_eq!(site.saved(), FrameSet::default());
}

#[test]
fn one_relay_is_not_two() {
    let mut site = Site::new(2);
    for homes in [&[0][..], &[0, 0]] {
        site.set_homes(homes);
        site.run(2.0);
        assert_eq!(site.saved(), FrameSet::default());
    }
}

#[test]
fn a_new_holder_counts_only_once_it_has_the_ancestors_and_that_is_soon() {
    let mut site = Site::new(3);
    site.run(3.0);
    site.kill(1);
    site.set_homes(&[0, 2]);
    site.outputs.clear();
    let saved_there = |output: &Output| match *output {
        Output::Saved { frame, holders, .. } if holders.contains(&RelayId(2)) => {
            Some((frame, holders))
        }
        _ => None,
    };
    let (frame, holders) = loop {
        site.run(0.01);
        if let Some(first) = site.outputs.iter().find_map(saved_there) {
            break first;
        }
    };
    assert_eq!(holders, [RelayId(0), RelayId(2)]);
    // Of three tracks with keyframes at different frames, one has a chain of at least this length.
    let ancestors = FrameSet::from(frame - KEYFRAME_EVERY / 2..frame + 1);
    assert_eq!(ancestors.without(&site.on_disk(2)), FrameSet::default());
    assert!(site.frames - frame < FPS as u32 / 2, "saving resumed within half a second");
}

#[test]
fn the_camera_itself_supplies_the_ancestors_when_both_homes_are_new() {
    let mut site = Site::new(4);
    site.run(3.0);
    site.kill(0);
    site.kill(1);
    site.set_homes(&[2, 3]);
    site.run(2.0);
    site.finish();
    assert_eq!(site.saved(), all(&site));
}

#[test]
fn the_recording_catches_up_after_an_outage_of_the_uplink() {
    let mut site = Site::new(2);
    site.run(1.0);
    site.uplink = false;
    site.run(40.0);
    site.uplink = true;
    site.run(5.0);
    site.finish();
    assert_eq!(site.saved(), all(&site));
    assert_eq!(site.verify().present, all(&site));
}

#[test]
fn beyond_its_limit_the_camera_gives_frames_up_aloud_and_a_read_calls_them_never_saved() {
    let mut site = Site::new(2);
    // Room for a minute: each frame has four units of 1,000 bytes, and their overhead.
    site.uploader().limit_memory(60 * FPS * 4 * 1128);
    site.run(2.0);
    site.uplink = false;
    site.run(59.0);
    assert_eq!(gave_up(&site), FrameSet::default());
    site.run(10.0);
    site.uplink = true;
    site.run(5.0);
    site.finish();

    let (saved, gave_up) = (site.saved(), gave_up(&site));
    assert!((25 * FPS..35 * FPS).contains(&gave_up.len()), "the older half: {gave_up}");
    assert_eq!(all(&site).without(&saved), gave_up);
    let account = site.verify();
    assert!(account.is_whole());
    assert_eq!(saved.without(&account.present), FrameSet::default());
    assert_eq!(account.never_saved, gave_up.without(&account.present));
    assert!(account.never_saved.len() > 25 * FPS);
}

#[test]
fn a_full_disk_is_refused_aloud_once_and_nothing_is_lost_if_room_is_made_in_time() {
    let mut site = Site::new(2);
    site.run(2.0);
    site.relays[1].disk.full = true;
    site.run(10.0);
    assert_eq!(site.saved(), site.on_disk(1));
    let complaints = site.outputs.iter().filter(|it| matches!(it, Output::NotSaving { .. }));
    let complaint = Output::NotSaving { relay: RelayId(1), why: "the disk is full".into() };
    assert_eq!(complaints.collect::<Vec<_>>(), [&complaint]);

    site.relays[1].disk.full = false;
    site.run(3.0);
    site.finish();
    assert_eq!(site.saved(), all(&site));
}

#[test]
fn a_holder_that_lost_power_is_not_believed_to_have_what_it_had_not_synced() {
    let mut site = Site::new(2);
    site.run(2.0);
    site.relays[1].disk_stuck = true;
    site.run(1.0);
    site.start(1);
    site.relays[1].disk_stuck = false;
    for _ in 0..500 {
        site.run(0.01);
        assert_eq!(site.saved().without(&site.on_disk(1)), FrameSet::default());
    }
    site.finish();
    assert_eq!(site.saved(), all(&site));
}

#[test]
fn a_camera_that_reuses_a_takes_number_is_not_told_that_the_old_frames_are_its_own() {
    let mut site = Site::new(2);
    site.run(3.0);
    (site.secret, site.uplink) = (TakeSecret::new(b"second"), false);
    site.begin_call(site.key.call.clone(), &[0, 1]);
    site.run(2.0);
    assert_eq!(site.outputs, []);
    site.uplink = true;
    assert_eq!(site.record(2.0), site.on_disk(1));
}

#[test]
fn nor_is_a_camera_that_reuses_the_secret_along_with_the_number() {
    let mut site = Site::new(2);
    site.run(3.0);
    site.begin_call(site.key.call.clone(), &[0, 1]);
    site.run(2.0);
    assert!(matches!(&site.outputs[..], [Output::NotSaving { .. }]), "{:?}", site.outputs);
}

#[test]
fn no_frame_is_given_up_while_there_is_room_for_it_even_after_the_take_has_ended() {
    for filmed_s in [40, 150] {
        let mut site = Site::new(2);
        site.uplink = false;
        for second in 1..=filmed_s + 65 {
            site.run(1.0);
            if second == filmed_s {
                site.end_take();
            }
            assert_eq!(gave_up(&site), FrameSet::default(), "after {second} s");
        }
        site.uplink = true;
        site.run(20.0);
        assert_eq!(site.saved(), all(&site));
    }
}

/// The first home that the camera wants replaced in half a minute, and when. `set` is given each step's number.
fn first_replaced(set: impl Fn(&mut Site, usize)) -> Option<(RelayId, usize)> {
    let mut site = Site::new(3);
    site.run(2.0);
    (0..3000).find_map(|step| {
        set(&mut site, step);
        site.run(0.01);
        site.stuck_home().map(|relay| (relay, step / 100))
    })
}

#[test]
fn the_camera_leaves_a_home_that_makes_progress_but_too_slowly() {
    // The ingest gets what is sent again in one step of sixty, and no live frame.
    let slow_ingest = first_replaced(|site, step| site.uplink = step % 60 == 1);
    assert!(matches!(slow_ingest, Some((RelayId(0), 8..15))), "{slow_ingest:?}");
    let slow_second = first_replaced(|site, _| {
        site.trunk = false;
        site.grant(Rate::mbps(0.25));
    });
    assert!(matches!(slow_second, Some((RelayId(1), 8..15))), "{slow_second:?}");
    let after_an_outage = first_replaced(|site, step| site.uplink = !(100..700).contains(&step));
    assert_eq!(after_an_outage, None);
}
