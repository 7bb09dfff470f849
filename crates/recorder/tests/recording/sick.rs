//! Saving while one relay of three is sick, by a camera that changes homes as it sees fit.

use crate::checks::lists_all_that_is_saved;
use crate::site::{CAMERA, Site};
use crate::stopped::after_one_call_on_all_three;

/// Relay 2 takes in next to no frames. The camera replaces a stuck home with the relay that is left,
/// until a new frame is saved. Returns how many seconds that took, and the homes that it left.
fn until_saved(site: &mut Site, mut homes: [usize; 2]) -> (f64, Vec<usize>) {
    // Frames that two disks held already may yet be confirmed, which does not show that saving goes on.
    let (began, held_end, mut left) = (site.now, site.held_twice().end(), Vec::new());
    while site.saved().end() <= held_end && (site.now - began).as_secs() < 30.0 {
        site.trunk = homes[1] != 2;
        site.run(0.01);
        if let Some(stuck) = site.stuck_home().map(|relay| relay.0 as usize) {
            homes = [homes[0] + homes[1] - stuck, 3 - homes[0] - homes[1]];
            site.set_homes(&homes);
            left.push(stuck);
        }
    }
    ((site.now - began).as_secs(), left)
}

/// A take that begins on these homes just as the cuts do.
fn begin(homes: [usize; 2], cuts: &[[usize; 2]]) -> Site {
    let mut site = after_one_call_on_all_three();
    site.cuts = cuts.into();
    site.begin_call("yard".parse().unwrap(), &homes);
    site
}

#[test]
fn a_new_take_is_saved_within_a_second_if_either_home_reaches_the_third_relay() {
    for home in 0..2 {
        let mut site = begin([0, 1], &[[home, 2]]);
        let (seconds, left) = until_saved(&mut site, [0, 1]);
        assert!(seconds < 1.0 && left.is_empty(), "saved after {seconds} s, left {left:?}");
        site.kill_camera();
        (0..2).for_each(|relay| site.kill(relay));
        site.cuts.clear();
        assert!(lists_all_that_is_saved(&mut site));
    }
}

#[test]
fn a_new_take_leaves_a_sick_home_in_two_seconds_and_does_not_wait_for_it_after_that() {
    let mut site = begin([0, 2], &[[0, 2], [1, 2]]);
    let (seconds, left) = until_saved(&mut site, [0, 2]);
    assert!(seconds < 3.5 && left == [2], "saved after {seconds} s, left {left:?}");
}

#[test]
fn a_home_that_waits_for_the_third_relay_is_not_left_for_it() {
    // Relay 0 lost touch with relay 2 so long ago that only relay 1 waits.
    let mut site = after_one_call_on_all_three();
    site.cuts = vec![[0, 2]];
    site.run(8.0);
    site.cuts.extend([[1, 2], [CAMERA, 2]]);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    let (seconds, left) = until_saved(&mut site, [0, 1]);
    assert!(seconds < 5.7 && left.is_empty(), "saved after {seconds} s, left {left:?}");
}

#[test]
fn the_wait_for_the_third_relay_does_not_begin_again_when_the_camera_dials_anew() {
    let mut site = begin([0, 1], &[[0, 2], [1, 2], [CAMERA, 2]]);
    site.run(3.0);
    site.without_camera(|site| site.run(0.1));
    let (seconds, left) = until_saved(&mut site, [0, 1]);
    assert!(seconds < 2.7 && left.is_empty(), "saved after {seconds} s more, left {left:?}");
}

#[test]
fn a_running_take_leaves_a_sick_home_once_and_never_a_healthy_one() {
    let mut site = begin([0, 2], &[]);
    site.run(3.0);
    (site.cuts, site.trunk) = (vec![[0, 2], [1, 2]], false);
    site.run(0.3);
    assert_eq!(until_saved(&mut site, [0, 2]).1, [2]);
    for _ in 0..500 {
        assert_eq!(until_saved(&mut site, [0, 1]).1, [0; 0]);
    }
}

#[test]
fn saving_pauses_for_under_two_seconds_when_a_home_fails_only_in_part() {
    let mut site = begin([0, 2], &[]);
    site.run(3.0);
    site.cuts = vec![[0, 2], [1, 2], [CAMERA, 2]];
    let (seconds, left) = until_saved(&mut site, [0, 2]);
    assert!(seconds < 3.0 && left == [2], "saved after {seconds} s, left {left:?}");
    assert!(seconds <= 2.0, "saving pauses for over 2 s");
}

#[test]
fn a_new_take_pauses_under_two_seconds_for_a_third_relay_that_hears_nothing() {
    for tenths in 0..20 {
        let mut site = after_one_call_on_all_three();
        site.relays[2].deaf = true;
        site.run(f64::from(tenths) / 10.0);
        site.begin_call("yard".parse().unwrap(), &[0, 1]);
        let (seconds, left) = until_saved(&mut site, [0, 1]);
        assert!(seconds < 2.0 && left.is_empty(), "saved after {seconds} s, left {left:?}");
    }
}

#[test]
fn a_new_take_that_chose_the_silent_relay_for_a_home_waits_for_it_only_once() {
    let mut site = begin([0, 2], &[[0, 2], [1, 2], [CAMERA, 2]]);
    let (seconds, left) = until_saved(&mut site, [0, 2]);
    assert!(seconds < 2.0 && left == [2], "saved after {seconds} s, left {left:?}");
}
