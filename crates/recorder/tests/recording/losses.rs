//! One holder is lost after another, with too little time or egress between them.

use panorelay_proto::quantity::Rate;
use panorelay_proto::recording::FrameSet;

use crate::studio::Studio;

/// A little more than the take's own rate.
const THIN: Rate = Rate::mbps(1.1);

fn is_hurrying(studio: &Studio, relay: usize) -> bool {
    studio.relays[relay].recorder.as_ref().unwrap().needed_egress().urgent > Rate::ZERO
}

#[test]
fn a_take_too_long_to_copy_in_ten_seconds_outlives_both_its_holders() {
    let mut studio = Studio::new(4);
    studio.grant(THIN);
    studio.run(120.0);
    studio.finish();
    for holder in [0, 1] {
        studio.wipe(holder);
        studio.run(10.0);
    }
    assert_eq!(studio.verify().present, (0..studio.frames).into());
}

#[test]
fn each_frame_gets_three_copies_and_no_more_and_gets_them_back() {
    let copies = |studio: &Studio| (0..5).map(|relay| studio.on_disk(relay).len()).sum::<usize>();
    let mut studio = Studio::new(5);
    studio.run(10.0);
    studio.finish();
    assert_eq!(copies(&studio), 3 * studio.frames as usize);
    studio.wipe(0);
    studio.run(5.0);
    assert_eq!(copies(&studio), 3 * studio.frames as usize);
}

#[test]
fn a_holder_that_can_speak_but_not_hear_is_soon_not_counted_as_a_copy() {
    let mut studio = Studio::with_two_copies(3);
    studio.run(5.0);
    let saved = studio.saved();
    studio.relays[1].deaf = true;
    studio.run(3.0);
    assert_eq!(saved.without(&studio.on_disk(2)), FrameSet::default());
}

#[test]
fn on_thin_egress_saved_frames_are_copied_before_those_that_the_camera_still_keeps() {
    let mut studio = Studio::new(2);
    studio.run(5.0);
    let saved = studio.saved();
    studio.wipe(1);
    studio.trunk = false;
    studio.run(3.0);
    studio.start(1);
    studio.grant(THIN);
    studio.run(7.0);
    assert_eq!(saved.without(&studio.on_disk(1)), FrameSet::default());
}

#[test]
fn a_rescue_goes_first_even_if_it_takes_longer_than_ten_seconds_but_not_if_it_takes_minutes() {
    let copies_the_start = |recorded_s| {
        let mut studio = Studio::new(2);
        studio.run(recorded_s);
        studio.wipe(1);
        studio.trunk = false;
        studio.run(2.0);
        studio.start(1);
        studio.grant(THIN);
        studio.run(4.0);
        studio.on_disk(1).contains(30)
    };
    assert_eq!([30.0, 120.0].map(copies_the_start), [true, false]);
}

#[test]
fn a_long_rescue_stops_claiming_egress_and_a_new_loss_claims_it_again() {
    let mut studio = Studio::with_two_copies(4);
    studio.run(60.0);
    studio.finish();
    studio.grant(THIN);
    studio.wipe(1);
    studio.run(3.0);
    assert!(is_hurrying(&studio, 0));
    studio.run(17.0);
    assert!(!is_hurrying(&studio, 0));

    studio.wipe(if studio.on_disk(2).is_empty() { 3 } else { 2 });
    studio.run(3.0);
    assert!(is_hurrying(&studio, 0));
}

/// Both relays are wiped, the second too soon for anything to be copied from it.
#[test]
fn the_camera_sends_again_saved_frames_that_every_relay_has_lost() {
    let mut studio = Studio::new(2);
    studio.run(20.0);
    studio.grant(Rate::mbps(0.01));
    for relay in [1, 0] {
        studio.wipe(relay);
        studio.start(relay);
        studio.run(3.0);
    }
    studio.grant(Rate::mbps(100.0));
    studio.run(3.0);
    studio.finish();
    assert_eq!(studio.verify().present, (0..studio.frames).into());
}

#[test]
fn with_the_cameras_help_a_rescue_on_thin_egress_never_stops_saving_for_two_seconds() {
    let mut studio = Studio::new(2);
    studio.helping = true;
    studio.run(30.0);
    let earlier = studio.saved();
    studio.wipe(1);
    studio.trunk = false;
    studio.run(2.0);
    studio.start(1);
    studio.grant(THIN);
    for _ in 0..4 {
        let saved = studio.saved().len();
        studio.run(2.0);
        assert!(studio.saved().len() > saved);
    }
    assert_eq!(earlier.without(&studio.on_disk(1)), FrameSet::default());
}

#[test]
fn a_third_holder_that_is_far_behind_first_gets_the_chains_that_it_would_need_as_a_home() {
    let mut studio = Studio::new(3);
    studio.kill(2);
    studio.run(30.0);
    studio.start(2);
    studio.grant(THIN * 2.0);
    studio.run(3.0);
    let chains = FrameSet::from(studio.frames - 30..studio.frames - 15);
    assert_eq!(chains.without(&studio.on_disk(2)), FrameSet::default());
    assert!(studio.on_disk(2).len() < studio.frames as usize / 2);
}

#[test]
fn both_holders_restore_third_copies_and_say_for_a_while_what_is_exposed() {
    let exposed = |studio: &Studio| {
        studio.relays[0].recorder.as_ref().unwrap().needed_egress().exposed_bytes / 4000
    };
    let mut studio = Studio::new(4);
    studio.run(60.0);
    studio.finish();
    studio.grant(THIN);
    studio.wipe(if studio.on_disk(2).is_empty() { 3 } else { 2 });
    studio.run(3.0);
    assert!((1300..1500).contains(&exposed(&studio)), "{}", exposed(&studio));
    studio.run(15.0);
    assert_eq!(exposed(&studio), 0);
    // One holder alone could have copied 520 at most.
    let copied = studio.on_disk(2).len() + studio.on_disk(3).len();
    assert!(copied > 700, "{copied}");
}
