//! When the camera may count a frame as saved, and what it does while it cannot.

use panorelay_client::camera::{MAX_UNSAVED, Output};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::FrameSet;

use crate::studio::{FPS, KEYFRAME_EVERY, Studio};

fn all(studio: &Studio) -> FrameSet {
    (0..studio.frames).into()
}

fn gave_up(studio: &Studio) -> FrameSet {
    let runs = studio.outputs.iter().filter_map(|output| match output {
        Output::GaveUp(frames) => Some(frames.clone()),
        _ => None,
    });
    runs.flatten().collect()
}

#[test]
fn a_frame_is_saved_only_when_the_second_disk_has_synced_it() {
    let mut studio = Studio::new(3);
    studio.relays[1].disk_stuck = true;
    studio.run(3.0);
    assert!(studio.on_disk(0).len() > 2 * FPS);
    assert_eq!(studio.saved(), FrameSet::default());

    studio.relays[1].disk_stuck = false;
    studio.finish();
    assert_eq!(studio.saved(), all(&studio));
}

#[test]
fn a_holder_that_was_wiped_before_the_other_synced_is_not_counted() {
    let mut studio = Studio::new(2);
    studio.relays[1].disk_stuck = true;
    studio.run(1.0);
    assert!(!studio.on_disk(0).is_empty());
    studio.wipe(0);
    studio.relays[1].disk_stuck = false;
    studio.run(1.0);
    assert!(!studio.on_disk(1).is_empty());
    assert_eq!(studio.saved(), FrameSet::default());
}

#[test]
fn one_relay_is_not_two() {
    let mut studio = Studio::new(2);
    for homes in [&[0][..], &[0, 0]] {
        studio.set_homes(homes);
        studio.run(2.0);
        assert_eq!(studio.saved(), FrameSet::default());
    }
}

#[test]
fn a_new_holder_counts_only_once_it_has_the_ancestors_and_that_is_soon() {
    let mut studio = Studio::new(3);
    studio.run(3.0);
    studio.kill(1);
    studio.set_homes(&[0, 2]);
    let before = studio.outputs.len();
    while studio.outputs.len() == before {
        studio.run(0.01);
    }
    let Output::Saved { frame, holders, .. } = studio.outputs[before] else { panic!("not a save") };
    assert_eq!(holders, [RelayId(0), RelayId(2)]);
    // Of three tracks with keyframes at different frames, one has a chain of at least this length.
    let ancestors = FrameSet::from(frame - KEYFRAME_EVERY / 2..frame + 1);
    assert_eq!(ancestors.without(&studio.on_disk(2)), FrameSet::default());
    assert!(studio.frames - frame < FPS as u32 / 2, "saving resumed within half a second");
}

#[test]
fn the_camera_itself_supplies_the_ancestors_when_both_homes_are_new() {
    let mut studio = Studio::new(4);
    studio.run(3.0);
    studio.kill(0);
    studio.kill(1);
    studio.set_homes(&[2, 3]);
    studio.run(2.0);
    studio.finish();
    assert_eq!(studio.saved(), all(&studio));
}

#[test]
fn the_recording_catches_up_after_an_outage_of_the_uplink() {
    let mut studio = Studio::new(2);
    studio.run(1.0);
    studio.uplink = false;
    studio.run(40.0);
    studio.uplink = true;
    studio.run(5.0);
    studio.finish();
    assert_eq!(studio.saved(), all(&studio));
    assert_eq!(studio.verify().present, all(&studio));
}

#[test]
fn beyond_its_limit_the_camera_gives_frames_up_aloud_and_a_read_calls_them_never_saved() {
    let mut studio = Studio::new(2);
    studio.run(2.0);
    studio.uplink = false;
    studio.run(MAX_UNSAVED.as_secs() - 1.0);
    assert_eq!(gave_up(&studio), FrameSet::default());
    studio.run(10.0);
    studio.uplink = true;
    studio.run(5.0);
    studio.finish();

    let (saved, gave_up) = (studio.saved(), gave_up(&studio));
    assert!((25 * FPS..35 * FPS).contains(&gave_up.len()), "the older half: {gave_up}");
    assert_eq!(all(&studio).without(&saved), gave_up);
    let account = studio.verify();
    assert!(account.is_whole());
    assert_eq!(saved.without(&account.present), FrameSet::default());
    assert_eq!(account.never_saved, gave_up.without(&account.present));
    assert!(account.never_saved.len() > 25 * FPS);
}

#[test]
fn a_full_disk_is_refused_aloud_once_and_nothing_is_lost_if_room_is_made_in_time() {
    let mut studio = Studio::new(2);
    studio.run(2.0);
    studio.relays[1].disk.full = true;
    studio.run(10.0);
    assert_eq!(studio.saved(), studio.on_disk(1));
    let complaints = studio.outputs.iter().filter(|it| matches!(it, Output::NotSaving { .. }));
    let complaint = Output::NotSaving { relay: RelayId(1), why: "the disk is full".into() };
    assert_eq!(complaints.collect::<Vec<_>>(), [&complaint]);

    studio.relays[1].disk.full = false;
    studio.run(3.0);
    studio.finish();
    assert_eq!(studio.saved(), all(&studio));
}

#[test]
fn a_holder_that_lost_power_is_not_believed_to_have_what_it_had_not_synced() {
    let mut studio = Studio::new(2);
    studio.run(2.0);
    studio.relays[1].disk_stuck = true;
    studio.run(1.0);
    studio.start(1);
    studio.relays[1].disk_stuck = false;
    for _ in 0..500 {
        studio.run(0.01);
        assert_eq!(studio.saved().without(&studio.on_disk(1)), FrameSet::default());
    }
    studio.finish();
    assert_eq!(studio.saved(), all(&studio));
}

#[test]
fn a_camera_that_reuses_a_takes_number_is_not_told_that_the_old_frames_are_its_own() {
    let mut studio = Studio::new(2);
    studio.run(3.0);
    studio.outputs.clear();
    studio.begin_call(studio.key.call.clone(), &[0, 1]);
    studio.run(2.0);
    assert!(matches!(&studio.outputs[..], [Output::NotSaving { .. }]), "{:?}", studio.outputs);
}
