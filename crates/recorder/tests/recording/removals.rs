//! A member that is removed takes its disk with it, and perhaps the end of a take.

use panorelay_recorder::Redundancy;

use crate::checks::{assert_fails_aloud, assert_stays_whole};
use crate::new_disks::lost_beyond_a_cut;
use crate::site::Site;
use crate::zones::placed;

#[test]
fn a_removal_and_a_new_disk_fail_a_take_aloud_in_either_order_and_across_restarts() {
    for (relays, homes) in [(3, [0, 2]), (4, [0, 3]), (4, [2, 3]), (7, [5, 6])] {
        for (is_removal_first, between_s) in
            [(true, 0.0), (true, 200.0), (false, 0.0), (false, 200.0)]
        {
            for is_stopped in [false, true] {
                let mut site = lost_beyond_a_cut(relays, homes, 0.0);
                let stayed =
                    Vec::from_iter((0..2).filter(|home| is_stopped && !homes.contains(home)));
                for is_removal in [is_removal_first, !is_removal_first] {
                    stayed.iter().for_each(|&home| site.kill(home));
                    if is_removal {
                        site.unlist_last()
                    } else {
                        site.start(homes[0])
                    }
                    stayed.iter().for_each(|&home| site.start(home));
                    site.run(between_s);
                }
                assert_fails_aloud(&mut site);
            }
        }
    }
}

#[test]
fn a_take_fails_aloud_if_both_homes_beyond_a_cut_are_lost_and_deleted_from_etcd() {
    for (down_s, between_s) in [(5.0, 0.0), (200.0, 0.0), (5.0, 200.0), (200.0, 5.0)] {
        let mut site = lost_beyond_a_cut(5, [3, 4], 0.0);
        [3, 4].into_iter().for_each(|relay| site.list_as_gone(relay));
        site.run(down_s);
        site.unlist_last();
        site.run(between_s);
        site.unlist_last();
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn a_take_fails_aloud_while_only_one_of_two_lost_homes_beyond_a_cut_has_been_deleted() {
    for relays in [4, 5] {
        let homes = [relays - 2, relays - 1];
        let mut site = lost_beyond_a_cut(relays, homes, 0.0);
        homes.into_iter().for_each(|relay| site.list_as_gone(relay));
        site.run(200.0);
        site.unlist_last();
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn a_take_fails_aloud_if_one_home_drains_beyond_a_cut_and_the_other_loses_its_disk() {
    for down_s in [5.0, 200.0] {
        let mut site = lost_beyond_a_cut(4, [2, 3], 0.0);
        site.drain_last();
        site.run(down_s);
        site.start(2);
        site.run(20.0);
        site.unlist_last();
        assert_fails_aloud(&mut site);
    }
}

#[test]
fn a_reader_sees_a_removal_though_the_old_home_has_not() {
    let mut site = lost_beyond_a_cut(4, [0, 3], 0.0);
    let recorder = site.relays[1].recorder.take();
    site.unlist_last();
    site.relays[1].recorder = recorder;
    site.start(0);
    assert_fails_aloud(&mut site);
}

#[test]
fn making_a_cluster_smaller_fails_no_abandoned_take() {
    for (relays, removed) in [(3, 1), (4, 2), (5, 3), (12, 2), (12, 6)] {
        for (drains, is_stopped) in [(false, false), (false, true), (true, false), (true, true)] {
            for listed_s in [0.0, 200.0] {
                let mut site = Site::new(relays);
                site.run(3.0);
                site.kill_camera();
                (0..2).filter(|_| is_stopped).for_each(|home| site.kill(home));
                for relay in relays - removed..relays {
                    site.kill(relay);
                    site.relist(relay, |it| it.draining = drains);
                }
                site.run(listed_s);
                (0..removed).for_each(|_| site.unlist_last());
                (0..2).filter(|_| is_stopped).for_each(|home| site.start(home));
                assert_stays_whole(&mut site);
            }
        }
    }
}

#[test]
fn one_lost_relay_that_is_removed_and_a_disk_that_is_replaced_later_fail_no_abandoned_take() {
    for replaced in 0..4 {
        let mut site = Site::new(5);
        site.run(3.0);
        site.kill_camera();
        site.wipe(4);
        site.list_as_gone(4);
        site.run(10.0);
        site.unlist_last();
        site.run(10.0);
        site.replace_disks(&[replaced]);
        assert_stays_whole(&mut site);
    }
}

#[test]
fn a_take_fails_aloud_if_both_homes_beyond_a_cut_are_taken_off_a_static_list() {
    let mut site = lost_beyond_a_cut(4, [2, 3], 0.0);
    site.unlist_last();
    site.unlist_last();
    assert_fails_aloud(&mut site);
}

#[test]
fn a_regions_last_relay_copies_abroad_once_the_other_is_given_up_although_it_is_still_listed() {
    let mut site = placed(5, Redundancy::Three, |it| it.region = (it.id.0 > 1).to_string());
    let saved = site.record(3.0);
    let abroad = |site: &Site| (2..5).filter(|&relay| site.on_disk(relay) == saved).count();
    site.kill(1);
    site.list_as_gone(1);
    site.run(15.0);
    assert_eq!(abroad(&site), 0);
    site.remove_from_catalog(1);
    site.run(10.0);
    assert_eq!(abroad(&site), 2);
}
