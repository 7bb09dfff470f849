//! Relays that are taken off the member list, and those that run again afterwards.

use crate::partitions::listing;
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
        (0..10).for_each(|relay| site.power_off(relay));
        (0..10).for_each(|relay| site.start(relay));
        for removed in [9, 8] {
            site.run(1.0);
            site.kill(removed);
            site.unlist_last();
        }
        site.run(1.0);
        site.kill(down);
        assert!(!listing(&mut site).may_hide_takes(), "{down} is down");
    }
}

#[test]
fn a_relay_that_is_lost_after_another_has_left_in_order_fails_no_read_once_that_is_forgotten() {
    for (relays, down) in [(4, 0), (4, 2), (10, 1), (10, 7), (40, 1), (40, 30)] {
        let (mut site, _) = recorded(relays);
        site.run(10.0);
        site.drain_last(true);
        site.run(5.0);
        site.kill(down);
        site.run(20.0);
        site.unlist_last();
        site.run(1.0);
        assert!(!listing(&mut site).may_hide_takes(), "{down} of {relays} is down");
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
    let fails = listing(&mut site).may_hide_takes();
    site.start(1);
    site.run(5.0);
    assert!(!listing(&mut site).may_hide_takes() && site.verify().is_whole());
    assert!(!fails, "one lost relay fails reads");
}

#[test]
#[should_panic(expected = "one lost relay fails reads")]
fn known_issue_reads_fail_if_a_static_list_is_cut_short_while_a_relay_is_down() {
    assert_a_removal_fails_no_read(|site| {
        site.kill(4);
        site.run(5.0);
        site.kill(1);
    });
}

#[test]
#[should_panic(expected = "one lost relay fails reads")]
fn known_issue_reads_fail_if_a_relay_was_down_before_another_drained() {
    assert_a_removal_fails_no_read(|site| {
        site.kill(1);
        site.run(5.0);
        site.drain_last(true);
    });
}

#[test]
fn a_relay_that_crashes_after_a_drain_and_is_shown_it_again_does_without_one_that_is_lost_later() {
    assert_a_removal_fails_no_read(|site| {
        site.drain_last(true);
        site.run(5.0);
        site.start(0);
        site.run(5.0);
        site.kill(1);
    });
}

#[test]
#[should_panic(expected = "one lost relay fails reads")]
fn known_issue_reads_fail_if_one_relay_restarts_and_another_is_lost_before_a_drained_one_is_forgotten()
 {
    assert_a_removal_fails_no_read(|site| {
        site.drain_last(true);
        site.run(5.0);
        site.start_unlisted(0);
        // It left in order too, and so believes no `has_left`.
        let mut recalled = site.members.to_vec();
        recalled[4].has_left = false;
        site.relays[0].recorder.as_mut().unwrap().set_members(recalled.into());
        site.run(5.0);
        site.kill(1);
    });
}

#[test]
fn what_a_draining_relay_saved_beyond_a_cut_is_missed_aloud_once_it_is_forgotten() {
    for has_left in [false, true] {
        let (mut site, _) = recorded(4);
        if !has_left {
            site.drain_last(false);
            site.run(5.0);
            site.start(3);
        }
        site.apart = vec![2, 3, CAMERA];
        assert!(saves(&mut site, "yard", [2, 3]));
        site.drain_last(has_left);
        site.run(5.0);
        site.unlist_last();
        site.run(1.0);
        assert!(listing(&mut site).may_hide_takes(), "a take is missed in silence");
    }
}

#[test]
fn having_heard_a_member_before_a_drain_does_not_answer_for_what_it_saved_with_the_drained_relay() {
    let (mut site, _) = recorded(4);
    site.relays.iter_mut().flat_map(|it| &mut it.recorder).for_each(|it| it.hear_all_again());
    site.run(10.0);
    assert!(site.relays.iter().all(|relay| !relay.disk.is_behind), "all have heard each other");
    site.apart = vec![2, 3, CAMERA];
    assert!(saves(&mut site, "yard", [2, 3]));
    site.drain_last(true);
    site.run(5.0);
    site.unlist_last();
    site.run(1.0);
    assert!(listing(&mut site).may_hide_takes(), "a take is missed in silence");
}

#[test]
fn a_relay_that_is_about_to_say_that_it_has_left_takes_no_frames() {
    let mut site = Site::new(2);
    site.run(2.0);
    site.relays[1].recorder.as_mut().unwrap().leave();
    assert!(!saves(&mut site, "yard", [0, 1]), "frames are saved where no read will look");
}

#[test]
fn a_removal_is_not_forgotten_by_a_restart_while_a_member_is_unheard() {
    let (mut site, _) = recorded(4);
    site.kill(2);
    site.kill(3);
    site.unlist_last();
    site.run(1.0);
    (0..2).for_each(|relay| site.start(relay));
    assert!(listing(&mut site).may_hide_takes());
}

#[test]
fn a_relay_that_left_and_was_forgotten_takes_no_frames_until_it_has_rejoined() {
    for (relays, is_cut) in [3, 4].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut site, _) = recorded(relays);
        let (all, last) = (site.members.clone(), relays - 1);
        site.kill(last);
        site.unlist_last();
        site.run(3.0);
        // The camera knows of it, and the other relays do not.
        site.members = all.clone();
        site.start_rejoining(last, &all);
        site.apart = if is_cut { vec![0, last, CAMERA] } else { Vec::new() };
        assert!(!saves(&mut site, "yard", [0, last]), "frames are saved where no read looks");
        assert!(site.on_disk(last).is_empty());
        // It is in etcd again, and so on its partner's list.
        site.set_rejoining(last, false);
        site.relays[0].recorder.as_mut().unwrap().set_members(all);
        assert!(saves(&mut site, "lane", [0, last]));
    }
}

/// Its partner may be out of etcd's reach, and so not list it yet.
fn assert_a_relay_that_has_rejoined_saves(is_cut: bool) {
    for relays in [3, 4] {
        let (mut site, _) = recorded(relays);
        let (all, last) = (site.members.clone(), relays - 1);
        site.kill(last);
        site.unlist_last();
        site.run(3.0);
        site.members = all.clone();
        site.start_rejoining(last, &all);
        site.apart = if is_cut { vec![0, last, CAMERA] } else { Vec::new() };
        assert!(!saves(&mut site, "yard", [0, last]), "frames are saved where no read looks");
        site.set_rejoining(last, false);
        assert!(saves(&mut site, "lane", [0, last]), "a relay that has rejoined saves nothing");
    }
}

#[test]
fn a_relay_that_has_rejoined_saves_with_a_partner_that_does_not_list_it_yet() {
    assert_a_relay_that_has_rejoined_saves(false);
}

/// To that partner it is a relay that was removed by hand, and a read beyond the cut would miss the take.
#[test]
#[should_panic(expected = "a relay that has rejoined saves nothing")]
fn known_issue_nothing_is_saved_beyond_a_cut_with_a_partner_that_does_not_list_a_relay_yet() {
    assert_a_relay_that_has_rejoined_saves(true);
}

#[test]
fn relays_that_all_left_record_without_etcd_while_they_hear_each_other() {
    for relays in [2, 3, 40] {
        let (mut site, _) = recorded(relays);
        let all = site.members.clone();
        (0..relays).for_each(|relay| site.start_rejoining(relay, &all));
        site.run(10.0);
        assert!(saves(&mut site, "yard", [0, 1]), "{relays} relays");
        site.apart = vec![0, 1, CAMERA];
        site.run(10.0);
        assert_eq!(saves(&mut site, "lane", [0, 1]), relays == 2);
    }
}

#[test]
fn a_member_that_has_stopped_counting_a_relay_bars_it_also_while_their_connection_is_parked() {
    let mut site = Site::new(40);
    let all = site.members.clone();
    (0..40).for_each(|relay| site.start_rejoining(relay, &all));
    site.run(10.0);
    let takes_frames =
        |site: &Site| site.relays[39].recorder.as_ref().unwrap().status().refusal.is_none();
    let ever_takes_frames = |site: &mut Site| {
        (0..300).any(|_| {
            site.run(0.1);
            takes_frames(site)
        })
    };
    assert!(ever_takes_frames(&mut site));
    // Relay 0 alone is in etcd again, and will forget the others.
    let mut listed = all.to_vec();
    listed[1..].iter_mut().for_each(|it| it.draining = true);
    site.set_rejoining(0, false);
    site.relays[0].recorder.as_mut().unwrap().set_members(listed.into());
    site.run(30.0);
    assert!(!ever_takes_frames(&mut site), "frames are saved where no read looks");
}

/// The last relays are taken off the list by hand, and run again with the old one.
fn with_removed_relays(relays: usize, removed: usize) -> Site {
    let (mut site, _) = recorded(relays);
    let all = site.members.clone();
    for relay in (relays - removed..relays).rev() {
        site.kill(relay);
        site.unlist_last();
    }
    site.run(3.0);
    site.members = all;
    (relays - removed..relays).for_each(|relay| site.start(relay));
    site
}

#[test]
fn nothing_is_saved_with_a_relay_that_was_removed_by_hand_until_a_second_member_knows_of_the_take()
{
    let mut site = with_removed_relays(4, 1);
    site.apart = vec![2, 3, CAMERA];
    let is_saved = saves(&mut site, "yard", [2, 3]);
    let before = listing(&mut site);
    let is_missed = !before.may_hide_takes() && before.kept().count() == 0;
    assert!(!(is_saved && is_missed), "a take is missed in silence");
    site.apart.clear();
    site.run(5.0);
    assert!(site.saved().contains(0));
    site.apart = vec![2, 3, CAMERA];
    assert_eq!(listing(&mut site).kept().count(), 1);
}

/// To those two it is a crash while etcd is down, and to the rest they have not run since.
#[test]
#[should_panic(expected = "a take is missed in silence")]
fn known_issue_two_relays_that_were_removed_by_hand_and_record_beyond_a_later_cut_are_not_missed() {
    let mut site = with_removed_relays(5, 2);
    site.apart = vec![3, 4, CAMERA];
    assert!(saves(&mut site, "yard", [3, 4]));
    let listing = listing(&mut site);
    assert!(listing.may_hide_takes() || listing.kept().count() == 1, "a take is missed in silence");
}

#[test]
fn a_large_cluster_does_without_any_one_relay_soon_after_a_boot_and_after_a_removal() {
    for is_removal in [false, true] {
        let (mut site, _) = recorded(40);
        site.run(10.0);
        match is_removal {
            true => (site.kill(39), site.unlist_last()),
            false => (site.power_off(0), site.start(0)),
        };
        site.run(5.0);
        assert!(site.relays[..39].iter().all(|relay| !relay.disk.is_behind), "{is_removal}");
        site.kill(1);
        assert!(!listing(&mut site).may_hide_takes() && site.verify().is_whole());
    }
}
