//! Relays that stop in order, and what the status says meanwhile.

use std::sync::Arc;

use panorelay_proto::access::Open;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement;
use panorelay_proto::recording::FrameSet;
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_recorder::{DiskEvent, Recorder, Unread};

use crate::checks::{assert_fails_aloud, assert_missed_aloud, assert_stays_whole};
use crate::repair::recorded;
use crate::site::Site;

const NONE: [usize; 0] = [];

fn on_three(relays: usize) -> (Site, FrameSet) {
    let mut site = Site::new(relays);
    site.run(10.0);
    site.finish();
    site.kill_camera();
    site.run(5.0);
    let all = site.saved();
    assert_eq!(holders(&site, &all).len(), relays.min(3));
    (site, all)
}

fn running(site: &Site) -> impl Iterator<Item = usize> {
    (0..site.relays.len()).filter(|&relay| site.relays[relay].recorder.is_some())
}

fn holders(site: &Site, frames: &FrameSet) -> Vec<usize> {
    running(site).filter(|&relay| frames.without(&site.on_disk(relay)).is_empty()).collect()
}

fn lacking_copy(site: &Site) -> usize {
    let statuses = site.relays.iter().flat_map(|it| &it.recorder).map(|it| it.status());
    statuses.flat_map(|it| it.lacking_copy).map(|(_, frames)| frames).sum()
}

/// Each exits as soon as it may, which must be `within_s`. Returns those that leave something stranded.
pub fn drain(site: &mut Site, relays: &[usize], within_s: f64) -> Vec<usize> {
    let (mut left, mut failed) = (relays.to_vec(), Vec::new());
    let deadline = site.now + TimeDelta::secs(within_s);
    while !left.is_empty() {
        assert!(site.now < deadline, "{left:?} do not end");
        site.run(0.01);
        left.retain(|&relay| {
            let handover = site.hand_over(relay);
            if handover.is_over {
                site.exit(relay);
                failed.extend((!handover.stranded.is_empty()).then_some(relay));
            }
            !handover.is_over
        });
    }
    failed
}

#[test]
fn relays_that_are_removed_in_turn_without_a_pause_leave_at_most_one_replica_to_repair() {
    for (copies, (mut site, all)) in [(3, on_three(6)), (2, recorded(6)), (3, on_three(40))] {
        for relay in holders(&site, &all) {
            assert_eq!(drain(&mut site, &[relay], 4.0), NONE);
            assert_eq!(holders(&site, &all).len(), copies - 1, "after {relay}");
        }
        site.run(10.0);
        assert_eq!(holders(&site, &all).len(), copies);
    }
}

#[test]
fn rolling_restarts_leave_no_spare_replicas() {
    for (copies, (mut site, all)) in [(3, on_three(6)), (2, recorded(6))] {
        for relay in (0..6).chain(0..6) {
            assert_eq!(drain(&mut site, &[relay], 4.0), NONE);
            site.start(relay);
            site.run(3.0);
        }
        let frames: usize = running(&site).map(|relay| site.on_disk(relay).len()).sum();
        assert_eq!(frames, copies * all.len());
    }
}

#[test]
fn a_drain_makes_no_replica_while_a_holder_has_yet_to_answer() {
    let (mut site, _) = recorded(4);
    site.pause(1, |site| {
        site.hand_over(0);
        site.run(0.8);
    });
    assert_eq!(drain(&mut site, &[0], 2.0), NONE);
    assert!(site.on_disk(2).is_empty() && site.on_disk(3).is_empty());
}

#[test]
fn a_holder_that_is_listed_as_gone_but_answers_is_a_copy_in_the_status() {
    for is_gone in [false, true] {
        let (mut site, all) = recorded(2);
        let capacity = if is_gone { Rate::ZERO } else { site.members[1].capacity };
        site.relist(1, |it| (it.draining, it.capacity) = (true, capacity));
        site.run(3.0);
        assert_eq!(lacking_copy(&site), if is_gone { 0 } else { all.len() });
    }
}

fn fail_reads(site: &mut Site, relay: usize, frames: &FrameSet) {
    site.relays[relay].disk.failing = true;
    for frame in frames.iter() {
        site.tell(relay, DiskEvent::Unreadable(site.key.clone(), frame, "EIO".into()));
    }
}

#[test]
fn frames_whose_reads_fail_lack_a_copy_and_are_stranded_until_they_are_handed_over() {
    let (mut site, all) = recorded(4);
    fail_reads(&mut site, 0, &all);
    site.kill(1);
    site.run(5.0);
    assert_eq!(lacking_copy(&site), all.len());
    site.hand_over(0);
    site.run(5.0);
    assert_eq!(site.hand_over(0).stranded, [site.key.clone()]);

    site.relays[0].disk.failing = false;
    assert_eq!(drain(&mut site, &[0], 15.0), NONE);
    assert_eq!(holders(&site, &all).len(), 1);
}

#[test]
fn frames_whose_reads_fail_are_not_stranded_if_staying_relays_have_them() {
    let (mut site, all) = on_three(3);
    fail_reads(&mut site, 0, &all);
    site.run(5.0);
    assert_eq!(lacking_copy(&site), 0);
    site.hand_over(0);
    site.run(5.0);
    let handover = site.hand_over(0);
    assert!(handover.stranded.is_empty() && !handover.may_have_more);
}

#[test]
fn a_relay_that_cannot_read_a_log_may_have_more_than_it_has_handed_over() {
    let (mut site, _) = recorded(2);
    let unread = Unread { takes: [site.key.clone()].into(), ..Unread::default() };
    site.tell(0, DiskEvent::Reloaded(Vec::new(), unread));
    assert!(site.hand_over(0).may_have_more);
}

#[test]
fn relays_that_drain_together_hand_all_to_those_that_stay() {
    for is_listed in [false, true] {
        let (mut site, all) = on_three(7);
        // The holders, and the two relays to which they would hand over first.
        let mut leaving = holders(&site, &all);
        let ranked = placement::rank(&site.key.call, &site.members, 7);
        let next = ranked.iter().map(|it| it.id.0 as usize).filter(|it| !leaving.contains(it));
        leaving.extend(Vec::from_iter(next.take(2)));
        for &relay in leaving.iter().filter(|_| is_listed) {
            site.relist(relay, |it| it.draining = true);
        }
        assert_eq!(drain(&mut site, &leaving, 5.0), NONE);
        assert_eq!((leaving.len(), holders(&site, &all).len()), (5, 2));
    }
}

#[test]
fn four_holders_that_drain_together_do_not_count_on_each_other() {
    let (mut site, all) = on_three(7);
    site.kill(0);
    site.run(10.0);
    site.start(0);
    site.run(10.0);
    let leaving = holders(&site, &all);
    assert_eq!(leaving.len(), 4);
    assert_eq!(drain(&mut site, &leaving, 5.0), NONE);
    assert_eq!(holders(&site, &all).len(), 2);
    site.run(10.0);
    assert_eq!(holders(&site, &all).len(), 3);
}

/// The last to exit could otherwise make up for the others, unless it is killed.
#[test]
fn the_first_of_four_holders_that_drain_together_waits_for_two_replicas_that_stay() {
    let (mut site, all) = on_three(7);
    site.kill(0);
    site.run(10.0);
    site.start(0);
    site.run(10.0);
    let leaving = holders(&site, &all);
    let deadline = site.now + TimeDelta::secs(5.0);
    while !leaving.iter().any(|&relay| site.hand_over(relay).is_over) {
        assert!(site.now < deadline, "none ends");
        site.run(0.01);
    }
    assert_eq!((leaving.len(), holders(&site, &all).len()), (4, 6));
}

#[test]
fn a_take_whose_holders_are_down_is_still_missed_after_other_relays_have_drained() {
    let (mut site, _) = recorded(7);
    (0..2).for_each(|home| site.kill(home));
    assert_eq!(drain(&mut site, &[2, 3, 4, 5], 5.0), NONE);
    site.run(0.1);
    assert_missed_aloud(&mut site);
}

#[test]
fn a_rolling_restart_of_two_relays_strands_nothing_and_does_not_wait() {
    let (mut site, _) = on_three(2);
    for relay in [0, 1, 0, 1] {
        assert_eq!(drain(&mut site, &[relay], 0.5), NONE);
        site.run(3.0);
        site.start(relay);
    }
}

#[test]
fn a_whole_cluster_stops_within_seconds_and_says_that_it_has_the_only_copies() {
    let (mut site, _) = on_three(3);
    assert_eq!(drain(&mut site, &[0, 1, 2], 5.0).len(), 3);
    let (mut site, _) = on_three(3);
    assert_eq!([0, 1, 2].map(|relay| drain(&mut site, &[relay], 5.0).len()), [0, 0, 1]);
}

#[test]
fn a_drain_that_is_cut_short_names_the_take_that_it_alone_has() {
    let (mut site, _) = recorded(2);
    site.grant(Rate::mbps(0.1));
    site.wipe(1);
    site.start(1);
    site.hand_over(0);
    site.run(5.0);
    let handover = site.hand_over(0);
    assert_eq!((handover.is_over, handover.stranded), (false, vec![site.key.clone()]));
}

#[test]
fn a_holder_that_has_yet_to_answer_is_no_copy_in_the_status() {
    let (mut site, all) = recorded(2);
    site.exit(1);
    site.run(0.3);
    assert_eq!(lacking_copy(&site), all.len());
    site.start(0);
    assert_eq!(lacking_copy(&site), all.len());
    site.start(1);
    site.run(1.0);
    assert_eq!(lacking_copy(&site), 0);
}

#[test]
fn repair_does_not_wait_for_a_lost_relay_at_whose_address_another_answers() {
    let (mut site, all) = on_three(3);
    site.wipe(2);
    site.run(3.0);
    let lost = Member { draining: true, ..site.members[2].clone() };
    site.relist(2, |it| it.id = RelayId(3));
    site.members = site.members.iter().cloned().chain([lost]).collect();
    site.start(2);
    site.relist(2, |_| {});
    site.grant(Rate::mbps(1.0));
    site.run(8.0);
    assert_eq!(site.on_disk(2), all);
}

#[test]
fn a_relay_that_still_reads_its_disk_says_so_and_has_handed_nothing_over() {
    let mut site = Site::new(2);
    let recorder = Recorder::new(site.now, &site.members[0], Arc::new(Open), 0);
    assert!(recorder.status().is_loading);
    site.relays[0].recorder = Some(recorder);
    let handover = site.hand_over(0);
    assert!(!handover.is_over && handover.may_have_more);
}

/// Both homes drain beyond a cut, in these groups. Those that fail stay listed as lost.
fn drain_beyond_a_cut(groups: &[&[usize]]) -> Site {
    let mut site = Site::new(4);
    site.run(3.0);
    site.apart = vec![0, 1];
    site.set_homes(&[2, 3]);
    site.run(8.0);
    site.kill_camera();
    let mut has_left = Vec::new();
    for &group in groups {
        let failed = drain(&mut site, group, 10.0);
        group.iter().for_each(|&relay| site.list_as_gone(relay));
        has_left.extend(group.iter().copied().filter(|relay| !failed.contains(relay)));
    }
    site.apart.clear();
    site.run(600.0);
    while has_left.contains(&(site.members.len() - 1)) {
        site.unlist_last();
    }
    site
}

#[test]
fn a_take_fails_aloud_if_both_homes_beyond_a_cut_drain_together() {
    let mut site = drain_beyond_a_cut(&[&[2, 3]]);
    assert_fails_aloud(&mut site);
    (0..2).for_each(|_| site.unlist_last());
    assert_fails_aloud(&mut site);
}

/// The first hands all to the second, and so leaves in order.
#[test]
fn a_take_fails_aloud_if_both_homes_beyond_a_cut_drain_in_turn() {
    let mut site = drain_beyond_a_cut(&[&[3], &[2]]);
    assert_fails_aloud(&mut site);
    site.unlist_last();
    assert_fails_aloud(&mut site);
}

fn with_the_second_back() -> Site {
    let mut site = drain_beyond_a_cut(&[&[3], &[2]]);
    site.run(200.0);
    site.relist(2, |it| (it.draining, it.capacity) = (false, Rate::mbps(1e3)));
    site.start(2);
    site.run(140.0);
    site
}

#[test]
fn every_frame_is_found_once_the_second_of_those_homes_is_back() {
    let mut site = with_the_second_back();
    assert!(site.saved().without(&site.verify().present).is_empty());
}

#[test]
fn a_dead_cameras_take_is_ended_though_one_home_is_removed_and_the_other_restarts() {
    assert_stays_whole(&mut with_the_second_back());
}

#[test]
fn a_dead_cameras_take_is_ended_though_both_its_homes_are_removed_within_two_minutes() {
    let mut site = Site::new(5);
    site.set_homes(&[3, 4]);
    site.run(5.0);
    site.kill_camera();
    for home in [4, 3] {
        assert_eq!(drain(&mut site, &[home], 4.0), NONE);
        site.unlist_last();
    }
    assert_stays_whole(&mut site);
}

#[test]
fn a_relay_hands_over_without_the_catalog_but_is_released_only_by_it() {
    for is_catalog_down in [false, true] {
        let (mut site, all) = on_three(5);
        site.catalog_down = is_catalog_down;
        [0, 1].into_iter().for_each(|relay| _ = site.hand_over(relay));
        site.run(5.0);
        let handover = site.hand_over(0);
        assert!(handover.is_over && handover.stranded.is_empty());
        assert_eq!((handover.is_released, holders(&site, &all).len()), (!is_catalog_down, 4));
    }
}
