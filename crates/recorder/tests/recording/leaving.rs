//! Relays that are taken off the member list, and those that run again afterwards.

use crate::checks::{assert_missed_aloud, assert_whole, lists_all_that_is_saved};
use crate::repair::recorded;
use crate::site::{CAMERA, Site};

/// Whether a new call saves anything to these homes.
fn saves(site: &mut Site, call: &str, homes: [usize; 2]) -> bool {
    site.outputs.clear();
    site.begin_call(call.parse().unwrap(), &homes);
    site.run(5.0);
    !site.saved().is_empty()
}

#[test]
fn after_a_removal_a_read_does_without_any_one_relay_that_has_been_heard_since() {
    // Most of these share no take, and have only just met.
    for down in 0..8 {
        let mut site = Site::new(10);
        (0..10).for_each(|relay| site.kill(relay));
        (0..10).for_each(|relay| site.start(relay));
        for removed in [9, 8] {
            site.run(1.0);
            site.kill(removed);
            site.unlist_last();
        }
        site.run(1.0);
        site.kill(down);
        assert!(!site.listing().may_hide_takes(), "{down} is down");
    }
}

#[test]
fn a_relay_that_is_lost_after_another_has_left_in_order_fails_no_read_once_that_is_forgotten() {
    for (relays, down) in [(4, 0), (4, 2), (10, 1), (10, 7), (40, 1), (40, 30)] {
        let (mut site, _) = recorded(relays);
        site.run(10.0);
        site.drain_last();
        site.run(5.0);
        site.kill(down);
        site.run(20.0);
        site.unlist_last();
        site.run(1.0);
        assert!(!site.listing().may_hide_takes(), "{down} of {relays} is down");
        assert!(site.verify().is_whole());
    }
}

/// Relay 1 is lost in the course of `events`, after which the last is taken off the list.
fn assert_a_removal_fails_no_read(events: impl FnOnce(&mut Site)) {
    let (mut site, _) = recorded(5);
    site.run(10.0);
    events(&mut site);
    site.run(20.0);
    site.unlist_last();
    site.run(60.0);
    let fails = site.listing().may_hide_takes() || !site.verify().is_whole();
    site.start(1);
    site.run(5.0);
    assert!(!site.listing().may_hide_takes() && site.verify().is_whole());
    assert!(!fails, "one lost relay fails reads");
}

#[test]
fn reads_go_on_if_a_static_list_is_cut_short_while_a_relay_is_down() {
    assert_a_removal_fails_no_read(|site| {
        site.kill(4);
        site.run(5.0);
        site.kill(1);
    });
}

#[test]
fn reads_go_on_if_a_relay_was_down_before_another_drained() {
    assert_a_removal_fails_no_read(|site| {
        site.kill(1);
        site.run(5.0);
        site.drain_last();
    });
}

#[test]
fn a_relay_that_crashes_after_a_drain_and_is_shown_it_again_does_without_one_that_is_lost_later() {
    assert_a_removal_fails_no_read(|site| {
        site.drain_last();
        site.run(5.0);
        site.start(0);
        site.run(5.0);
        site.kill(1);
    });
}

#[test]
fn reads_go_on_if_one_relay_restarts_in_order_and_another_is_lost_before_a_drained_one_is_forgotten()
 {
    assert_a_removal_fails_no_read(|site| {
        site.drain_last();
        site.run(5.0);
        site.hand_over(0);
        site.run(1.0);
        site.exit(0);
        site.start(0);
        site.run(5.0);
        site.kill(1);
    });
}

#[test]
fn what_a_draining_relay_saved_beyond_a_cut_is_missed_aloud_once_it_is_forgotten() {
    for has_left in [false, true] {
        let (mut site, _) = recorded(4);
        if !has_left {
            site.drain_last();
            site.run(5.0);
            site.start(3);
        }
        site.apart = vec![2, 3, CAMERA];
        assert!(saves(&mut site, "yard", [2, 3]));
        site.drain_last();
        site.run(5.0);
        site.unlist_last();
        site.run(1.0);
        assert_missed_aloud(&mut site);
    }
}

#[test]
fn having_heard_a_member_before_a_drain_does_not_answer_for_what_it_saved_with_the_drained_relay() {
    let (mut site, _) = recorded(4);
    site.run(10.0);
    site.apart = vec![2, 3, CAMERA];
    assert!(saves(&mut site, "yard", [2, 3]));
    site.drain_last();
    site.run(5.0);
    site.unlist_last();
    site.run(1.0);
    assert_missed_aloud(&mut site);
}

#[test]
fn a_relay_that_is_handing_over_takes_no_frames() {
    let mut site = Site::new(2);
    site.run(2.0);
    site.hand_over(1);
    assert!(!saves(&mut site, "yard", [0, 1]), "frames are saved to a disk that is about to go");
}

#[test]
fn reads_go_on_after_a_removal_and_a_restart_while_a_member_is_unheard() {
    let (mut site, _) = recorded(4);
    site.kill(2);
    site.kill(3);
    site.unlist_last();
    site.run(1.0);
    (0..2).for_each(|relay| site.start(relay));
    assert_whole(&mut site);
}

#[test]
fn what_a_relay_saves_with_a_partner_that_does_not_list_it_is_listed_on_either_side_of_a_cut() {
    for (relays, is_cut) in [3, 4].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut site, last) = (with_removed_relays(relays, 1), relays - 1);
        site.apart = if is_cut { vec![0, last, CAMERA] } else { Vec::new() };
        assert!(saves(&mut site, "yard", [0, last]), "a relay that has rejoined saves nothing");
        assert!(lists_all_that_is_saved(&mut site), "frames are saved where no read looks");
    }
}

#[test]
fn relays_that_all_left_hold_frames_without_the_catalog_and_confirm_them_once_it_is_back() {
    for relays in [2, 3, 40] {
        let (mut site, _) = recorded(relays);
        (0..relays).for_each(|relay| _ = site.hand_over(relay));
        site.run(1.0);
        site.catalog_down = true;
        site.start_all();
        site.run(10.0);
        assert!(!saves(&mut site, "yard", [0, 1]), "frames are saved where no read looks");
        let held = site.held_twice();
        assert!(held.len() > 100, "{relays} relays");
        site.catalog_down = false;
        site.run(2.0);
        assert!(site.saved().covers(&held) && lists_all_that_is_saved(&mut site));
    }
}

/// The last relays are taken off the list by hand, and run again with the old one.
fn with_removed_relays(relays: usize, removed: usize) -> Site {
    let (mut site, _) = recorded(relays);
    let all = site.members.clone();
    for relay in (relays - removed..relays).rev() {
        site.kill(relay);
        site.unlist_last();
        site.remove_from_catalog(relay);
    }
    site.run(3.0);
    site.members = all;
    (relays - removed..relays).for_each(|relay| site.start(relay));
    site
}

#[test]
fn what_is_saved_beyond_a_cut_with_a_relay_that_was_removed_by_hand_is_missed_aloud() {
    let mut site = with_removed_relays(4, 1);
    site.apart = vec![2, 3, CAMERA];
    assert!(saves(&mut site, "yard", [2, 3]));
    assert_missed_aloud(&mut site);
    site.apart.clear();
    site.run(5.0);
    assert!(site.saved().contains(0));
    site.apart = vec![2, 3, CAMERA];
    assert_eq!(site.listing().kept().count(), 1);
}

#[test]
fn two_relays_that_were_removed_by_hand_and_record_beyond_a_later_cut_are_missed_aloud() {
    let mut site = with_removed_relays(5, 2);
    site.apart = vec![3, 4, CAMERA];
    assert!(saves(&mut site, "yard", [3, 4]));
    assert_missed_aloud(&mut site);
}

#[test]
fn a_large_cluster_does_without_any_one_relay_soon_after_a_boot_and_after_a_removal() {
    for is_removal in [false, true] {
        let (mut site, _) = recorded(40);
        site.run(10.0);
        match is_removal {
            true => (site.kill(39), site.unlist_last()),
            false => (site.kill(0), site.start(0)),
        };
        site.run(5.0);
        site.kill(1);
        assert!(!site.listing().may_hide_takes() && site.verify().is_whole());
    }
}
