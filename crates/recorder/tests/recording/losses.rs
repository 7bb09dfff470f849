//! One holder is lost after another, with too little time or egress between them.

use panorelay_proto::recording::FrameSet;
use panorelay_proto::units::{Rate, TimeDelta};

use crate::site::{FPS, Site};

/// A little more than the take's own rate.
const THIN: Rate = Rate::mbps(1.1);

fn is_hurrying(site: &Site, relay: usize) -> bool {
    site.relays[relay].recorder.as_ref().unwrap().needed_egress().urgent > Rate::ZERO
}

#[test]
fn a_take_too_long_to_copy_in_ten_seconds_outlives_both_its_holders() {
    let mut site = Site::new(4);
    site.grant(THIN);
    site.run(120.0);
    site.finish();
    for holder in [0, 1] {
        site.wipe(holder);
        site.run(10.0);
    }
    assert_eq!(site.verify().present, (0..site.frames).into());
}

#[test]
fn each_frame_gets_three_copies_and_no_more_and_gets_them_back() {
    let copies = |site: &Site| (0..5).map(|relay| site.on_disk(relay).len()).sum::<usize>();
    let mut site = Site::new(5);
    site.run(10.0);
    site.finish();
    assert_eq!(copies(&site), 3 * site.frames as usize);
    site.wipe(0);
    site.run(5.0);
    assert_eq!(copies(&site), 3 * site.frames as usize);
}

#[test]
fn a_holder_that_can_speak_but_not_hear_is_soon_not_counted_as_a_copy() {
    let mut site = Site::with_two_copies(3);
    site.run(5.0);
    let saved = site.saved();
    site.relays[1].deaf = true;
    site.run(3.0);
    assert_eq!(saved.without(&site.on_disk(2)), FrameSet::default());
}

#[test]
fn on_thin_egress_saved_frames_are_copied_before_those_that_the_camera_still_keeps() {
    let mut site = Site::new(2);
    site.run(5.0);
    let saved = site.saved();
    site.wipe(1);
    site.trunk = false;
    site.run(3.0);
    site.start(1);
    site.grant(THIN);
    site.run(7.0);
    assert_eq!(saved.without(&site.on_disk(1)), FrameSet::default());
}

#[test]
fn a_rescue_goes_first_even_if_it_takes_longer_than_ten_seconds_but_not_if_it_takes_minutes() {
    let copies_the_start = |recorded_s| {
        let mut site = Site::new(2);
        site.run(recorded_s);
        site.wipe(1);
        site.trunk = false;
        site.run(2.0);
        site.start(1);
        site.grant(THIN);
        site.run(4.0);
        site.on_disk(1).contains(30)
    };
    assert_eq!([30.0, 120.0].map(copies_the_start), [true, false]);
}

#[test]
fn a_long_rescue_stops_claiming_egress_and_a_new_loss_claims_it_again() {
    let mut site = Site::with_two_copies(4);
    site.run(60.0);
    site.finish();
    site.grant(THIN);
    site.wipe(1);
    site.run(3.0);
    assert!(is_hurrying(&site, 0));
    site.run(17.0);
    assert!(!is_hurrying(&site, 0));

    site.wipe(if site.on_disk(2).is_empty() { 3 } else { 2 });
    site.run(3.0);
    assert!(is_hurrying(&site, 0));
}

/// Both relays are wiped, the second too soon for anything to be copied from it.
#[test]
fn the_camera_sends_again_saved_frames_that_every_relay_has_lost() {
    let mut site = Site::new(2);
    site.run(20.0);
    site.grant(Rate::mbps(0.01));
    for relay in [1, 0] {
        site.wipe(relay);
        site.start(relay);
        site.run(3.0);
    }
    site.grant(Rate::mbps(100.0));
    site.run(3.0);
    site.finish();
    assert_eq!(site.verify().present, (0..site.frames).into());
}

#[test]
fn with_the_cameras_help_a_rescue_on_thin_egress_never_stops_saving_for_two_seconds() {
    let mut site = Site::new(2);
    site.helping = true;
    site.run(30.0);
    let earlier = site.saved();
    site.wipe(1);
    site.trunk = false;
    site.run(2.0);
    site.start(1);
    site.grant(THIN);
    for _ in 0..4 {
        let saved = site.saved().len();
        site.run(2.0);
        assert!(site.saved().len() > saved);
    }
    assert_eq!(earlier.without(&site.on_disk(1)), FrameSet::default());
}

#[test]
fn a_third_holder_that_is_far_behind_first_gets_the_chains_that_it_would_need_as_a_home() {
    let mut site = Site::new(3);
    site.kill(2);
    site.run(30.0);
    site.start(2);
    site.grant(THIN * 2.0);
    site.run(3.0);
    let chains = FrameSet::from(site.frames - 30..site.frames - 15);
    assert_eq!(chains.without(&site.on_disk(2)), FrameSet::default());
    assert!(site.on_disk(2).len() < site.frames as usize / 2);
}

#[test]
fn both_holders_restore_third_copies_and_say_for_a_while_what_is_exposed() {
    let exposed = |site: &Site| {
        site.relays[0].recorder.as_ref().unwrap().needed_egress().exposed_bytes / 4000
    };
    let mut site = Site::new(4);
    site.run(60.0);
    site.finish();
    site.grant(THIN);
    site.wipe(if site.on_disk(2).is_empty() { 3 } else { 2 });
    site.run(3.0);
    assert!((1300..1500).contains(&exposed(&site)), "{}", exposed(&site));
    site.run(15.0);
    assert_eq!(exposed(&site), 0);
    // One holder alone could have copied 520 at most.
    let copied = site.on_disk(2).len() + site.on_disk(3).len();
    assert!(copied > 700, "{copied}");
}

#[test]
fn saving_goes_on_while_the_camera_helps_with_a_long_rescue() {
    let mut site = Site::new(2);
    site.run(100.0);
    site.wipe(1);
    site.start(1);
    // The ingest has no egress to spare, so only the camera's uplink reaches the second home.
    site.grant(Rate::mbps(0.01));
    (site.trunk, site.helping) = (false, true);
    site.run(3.5);
    let saved = site.saved().len();
    site.run(1.5);
    assert!(site.on_disk(1).len() < 90 * FPS, "the rescue is over too soon to show anything");
    assert!(site.saved().len() >= saved + FPS);
}

/// The situation of trial 5000010209.
#[test]
fn the_camera_ends_a_rescue_in_time_that_the_last_holder_alone_could_not() {
    let left_after_ten_seconds = |helping| {
        let mut site = Site::new(2);
        site.helping = helping;
        site.run(30.0);
        let saved = site.saved();
        site.wipe(1);
        site.start(1);
        site.grant(THIN);
        site.run(10.0);
        saved.without(&site.on_disk(1)).len()
    };
    assert!(left_after_ten_seconds(false) > 10 * FPS, "the holder needs no help");
    assert_eq!(left_after_ten_seconds(true), 0);
}

/// The situation of trial 4000900243: a relay returns empty and gets live frames at once, so all
/// that the camera could not save meanwhile is a hole among them.
#[test]
fn a_rescue_does_not_wait_behind_a_long_backlog_of_unsaved_frames() {
    let mut site = Site::new(2);
    site.run(5.0);
    let saved = site.saved();
    site.wipe(1);
    site.run(20.0);
    let backlog = FrameSet::from(saved.end()..site.frames);
    site.start(1);
    site.grant(THIN);
    site.run(8.0);
    let returned = site.on_disk(1);
    let is_hole = returned.end() > backlog.end() && backlog.without(&returned).len() > 10 * FPS;
    assert!(is_hole, "there is no backlog among the live frames: {returned:?}");
    assert_eq!(saved.without(&returned), FrameSet::default());
}

/// The situation of trial 5000022033: egress is below the take's bitrate, so saving never catches up.
#[test]
fn an_ingest_that_cannot_keep_up_gives_saved_frames_their_third_replica_first() {
    let mut site = Site::new(3);
    site.kill(2);
    site.run(8.0);
    let saved = site.saved();
    site.trunk = false;
    site.start(2);
    site.grant(THIN * 0.7);
    site.relays[1].recorder.as_mut().unwrap().set_egress(Rate::mbps(0.001));
    site.run(30.0);
    assert!(site.saved().len() + 10 * FPS < site.frames as usize, "saving has kept up");
    assert!(site.saved().len() > saved.len() + 3 * FPS, "saving has stopped");
    assert_eq!(saved.without(&site.on_disk(2)), FrameSet::default());
}

#[test]
fn a_rescue_that_a_stuck_disk_holds_up_takes_no_egress_from_viewers() {
    let mut site = Site::new(2);
    site.run(60.0);
    site.finish();
    site.wipe(1);
    site.start(1);
    site.grant(THIN);
    site.run(3.0);
    assert!(is_hurrying(&site, 0));
    site.relays[1].disk_stuck = true;
    site.run(3.0);
    assert!(site.on_disk(1).len() < site.frames as usize, "the rescue is over");
    let need = site.relays[0].recorder.as_ref().unwrap().needed_egress();
    assert!(need.urgent + need.pressing + need.steady < THIN * 0.01, "{need:?}");
}

/// The situation of trial 5064000453: the last holder dies before it has refilled the only other relay.
#[test]
fn saved_frames_that_only_the_camera_has_go_before_new_ones_that_cannot_be_saved() {
    let mut site = Site::new(2);
    site.run(20.0);
    let saved = site.saved();
    site.wipe(1);
    site.start(1);
    site.kill(0);
    site.set_homes(&[1]);
    site.uplink = false;
    site.run(3.0);
    assert!(site.on_disk(1).is_empty(), "a relay still has them");
    assert!(site.is_rescue_late());
    site.uplink = true;
    site.run(5.0);
    assert_eq!(saved.without(&site.on_disk(1)), FrameSet::default());
    assert!(!site.is_rescue_late());
}

/// A variation of trial 5000010209: a draining relay has one of the two replicas that a wipe left.
#[test]
fn a_relay_is_not_drained_until_its_frames_would_outlive_the_next_failure() {
    // The ingest leaves the newest frames for the other holder to copy, and must wait for those too.
    let is_drained = |site: &Site| site.relays[0].recorder.as_ref().unwrap().is_drained();
    let mut site = Site::new(3);
    site.run(30.0);
    site.finish();
    assert!(is_drained(&site));
    site.wipe(1);
    site.run(3.0);
    assert!(is_drained(&site), "it waits with no relay to copy to");
    site.start(1);
    site.grant(THIN);
    site.run(3.0);
    assert!(!is_drained(&site));
    let deadline = site.now + TimeDelta::secs(30.0);
    while !is_drained(&site) {
        assert!(site.now < deadline, "it never drains");
        site.run(0.01);
    }
    site.kill(0);
    site.wipe(2);
    assert_eq!(site.on_disk(1), site.saved());
}

/// The situation of trial 5088000085: frames are saved after a gap, and their chains begin in
/// frames that are not.
#[test]
fn the_camera_rescues_the_unsaved_frames_that_saved_ones_need() {
    let mut site = Site::new(2);
    site.run(2.0);
    site.grant(Rate::mbps(0.001));
    site.trunk = false;
    site.run(30.0);
    site.trunk = true;
    site.run(3.0);
    let after_gap = site.saved().runs().last().unwrap().start;
    assert!(after_gap as usize > 30 * FPS, "there is no gap: {:?}", site.saved());

    site.wipe(1);
    site.start(1);
    site.kill(0);
    site.set_homes(&[1]);
    site.uplink = false;
    site.run(3.0);
    site.uplink = true;
    let deadline = site.now + TimeDelta::secs(10.0);
    while !site.saved().without(&site.on_disk(1)).is_empty() || site.is_rescue_late() {
        assert!(site.now < deadline, "the rescue never ends");
        site.run(0.01);
    }
    site.run(0.1);
    let held = site.on_disk(1);
    assert!(held.contains(after_gap - 1), "frame {after_gap} lacks its parent: {held:?}");
}
