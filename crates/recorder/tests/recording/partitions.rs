//! Reads, deletions and the ends of takes, where some relays cannot speak for the rest.

use panorelay_proto::machine::Event;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, RecorderMessage};
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Message, Reason, Refusal};
use panorelay_reader::{AdminError, Task};

use crate::checks::{assert_missed_aloud, assert_stays_whole, assert_whole, honest_read};
use crate::repair::recorded;
use crate::site::{OPERATOR, Site};

/// The first relays are cut off in mid-take, with the operator. The camera goes on with the last two.
fn cut_in_mid_take(relays: usize, reach_catalog: bool) -> Site {
    let mut site = Site::new(relays);
    site.run(3.0);
    site.apart = (0..relays - 2).chain([OPERATOR]).collect();
    site.relays[..relays - 2].iter_mut().for_each(|it| it.catalog_down = !reach_catalog);
    site.set_homes(&[relays - 2, relays - 1]);
    site.run(5.0);
    site
}

#[test]
fn relays_that_are_cut_off_neither_pass_off_their_part_as_the_whole_nor_end_the_take() {
    for (relays, reach_catalog) in [3, 4, 5, 7].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut site = cut_in_mid_take(relays, reach_catalog);
        for wait_s in [0.0, 130.0] {
            site.run(wait_s);
            if reach_catalog {
                let account = honest_read(&mut site);
                assert!(
                    account.present.end() + 100 < site.saved().end(),
                    "it has heard of the rest"
                );
                assert!(!account.manifest.is_closed() && !account.is_whole(), "{relays} relays");
            } else {
                assert!(matches!(site.operate(Task::Verify, ""), Err(AdminError::NoCatalog(_))));
            }
            assert!(!site.manifest_on(0).unwrap().is_closed());
        }
        site.apart.clear();
        site.relays.iter_mut().for_each(|it| it.catalog_down = false);
        site.finish();
        site.run(3.0);
        assert_eq!(site.verify().present, site.saved());
    }
}

#[test]
fn a_relay_that_is_cut_off_is_given_no_tombstone() {
    let mut site = cut_in_mid_take(3, false);
    let error = site.operate(Task::Delete, "").unwrap_err();
    assert!(matches!(error, AdminError::NoCatalog(_)), "{error}");
    site.apart.clear();
    site.run(5.0);
    assert!(site.on_disk(1).contains(0) && site.on_disk(2).contains(0), "the take was erased");
}

#[test]
fn with_any_one_relay_down_a_read_is_whole_and_an_abandoned_take_is_ended() {
    for (relays, down) in [2, 3, 5].into_iter().flat_map(|all| (0..all).map(move |it| (all, it))) {
        let mut site = Site::new(relays);
        site.run(3.0);
        site.kill_camera();
        site.kill(down);
        assert!(site.verify().is_whole() && !site.listing().may_hide_takes());
        site.run(125.0);
        assert!(site.verify().manifest.is_closed(), "{down} of {relays} is down");
    }
}

/// Relay 2 has a take. It is then cut off, with the operator, while the others record another call.
fn cut_between_takes() -> Site {
    let (mut site, _) = recorded(3);
    site.apart = vec![2, OPERATOR];
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(5.0);
    site.finish();
    site
}

#[test]
fn a_take_is_listed_and_missed_aloud_while_both_its_holders_are_stopped_or_cut_off() {
    let (mut site, _) = recorded(3);
    (0..2).for_each(|relay| site.kill(relay));
    for wait_s in [0.0, 30.0] {
        site.run(wait_s);
        assert_missed_aloud(&mut site);
    }
    let mut site = cut_between_takes();
    assert_missed_aloud(&mut site);
    (0..2).for_each(|relay| site.kill(relay));
    site.apart.clear();
    site.run(5.0);
    assert_missed_aloud(&mut site);
}

#[test]
fn a_take_of_a_relay_that_is_removed_while_it_runs_beyond_a_cut_is_missed_aloud() {
    let (mut site, _) = recorded(4);
    site.apart = vec![0, 1, OPERATOR];
    site.begin_call("yard".parse().unwrap(), &[2, 3]);
    site.run(5.0);
    site.finish();
    assert_missed_aloud(&mut site);
    site.unlist_last();
    assert_missed_aloud(&mut site);
}

/// Relays 0 and 1 record two calls while relay 2 is away. Then 1 is down, and 0 has lost the second.
fn with_an_old_disk() -> Site {
    let mut site = Site::new(3);
    site.kill(2);
    site.run(2.0);
    site.finish();
    let backup = site.relays[0].disk.clone();
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(2.0);
    site.finish();
    site.kill_camera();
    site.kill(1);
    site.relays[0].disk = backup;
    site.start(0);
    site
}

#[test]
fn an_old_disk_has_not_caught_up_by_meeting_an_empty_one() {
    let mut site = with_an_old_disk();
    site.start(2);
    site.run(10.0);
    assert_missed_aloud(&mut site);

    site.start(1);
    site.run(5.0);
    site.kill(1);
    assert_whole(&mut site);
}

#[test]
fn two_old_disks_do_not_answer_for_a_relay_that_is_down() {
    let mut site = with_an_old_disk();
    site.start(2);
    site.run(10.0);
    site.start(2);
    for _ in 0..2 {
        assert_missed_aloud(&mut site);
        site.start(0);
    }
}

#[test]
fn a_relay_that_caught_up_before_a_cut_does_not_make_up_for_a_restored_disk() {
    let mut site = Site::new(3);
    site.run(3.0);
    site.finish();
    let backup = site.relays[0].disk.clone();
    site.apart = vec![2];
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(7.0);
    site.finish();
    site.kill(1);
    site.relays[0].disk = backup;
    site.start(0);
    site.apart.clear();
    assert_missed_aloud(&mut site);
}

#[test]
fn a_disk_that_was_copied_whole_is_as_good_as_the_original() {
    let (mut site, _) = recorded(9);
    site.relays[0].disk = site.relays[0].disk.clone();
    site.start(0);
    site.run(5.0);
    (0..8).for_each(|relay| site.start(relay));
    site.kill(8);
    assert_whole(&mut site);
}

#[test]
fn copies_of_all_disks_are_as_good_as_the_originals_for_a_dead_cameras_take_too() {
    let mut site = Site::new(2);
    site.run(3.0);
    site.kill_camera();
    site.relays.iter_mut().for_each(|relay| relay.disk = relay.disk.clone());
    site.start_all();
    assert_stays_whole(&mut site);
}

#[test]
fn an_old_disk_that_is_started_twice_does_not_answer_for_a_relay_that_is_down() {
    let mut site = with_an_old_disk();
    site.start(0);
    site.start(2);
    site.run(10.0);
    site.start(2);
    assert_missed_aloud(&mut site);
}

#[test]
fn after_a_power_cut_any_one_relay_may_be_lost() {
    for (relays, down) in [2, 3, 5].into_iter().flat_map(|all| (0..all).map(move |it| (all, it))) {
        let (mut site, all) = recorded(relays);
        (0..relays).for_each(|relay| site.kill(relay));
        (0..relays).filter(|&it| it != down).for_each(|relay| site.start(relay));
        site.run(3.0);
        assert_whole(&mut site);
        assert_eq!(site.verify().present, all);
        site.start(down);
        site.run(3.0);
        site.kill(down);
        assert!(!site.listing().may_hide_takes() && site.verify().is_whole());
    }
}

#[test]
fn a_relay_without_a_member_list_does_not_answer_for_the_cluster() {
    let (mut site, _) = recorded(3);
    site.wipe(0);
    site.start_unlisted(0);
    let error = site.operate(Task::List, "").unwrap_err();
    assert!(error.to_string().contains("has yet to learn"), "{error}");
}

#[test]
fn a_relay_that_answers_late_makes_no_frame_of_a_running_take_look_lost() {
    let mut site = Site::with_two_copies(3);
    site.run(5.0);
    site.relays[1].ignores_operator_until = site.now + TimeDelta::secs(2.5);
    let (saved, listing) = (site.saved(), site.listing());
    let account = listing.expected(&listing.takes[&site.key]);
    assert!(account.manifest.saved.covers(&saved));
    assert_eq!(account.lost, FrameSet::default());
    assert!(account.is_whole());
}

#[test]
fn a_relay_that_always_hangs_up_in_the_middle_of_its_listing_counts_as_silent() {
    let (mut site, all) = recorded(3);
    site.relays[1].tamper = Some(|message| match &message {
        Message::Recording(note) if matches!(**note, RecorderMessage::Listed { .. }) => {
            Event::Closed
        }
        _ => Event::Message(message),
    });
    let (began, account) = (site.now, site.verify());
    assert!(site.now - began < TimeDelta::secs(10.0), "it was dialled again and again");
    assert_eq!((account.present, account.silent), (all, vec![RelayId(1)]));
}

#[test]
fn one_relay_that_refuses_the_token_is_named_and_stops_no_read() {
    let (mut site, all) = recorded(3);
    site.relays[1].tamper =
        Some(|_| Event::Message(Message::Refused(Refusal::new(Reason::Denied, "expired"))));
    assert_eq!(site.verify().present, all);
    let listing = site.listing();
    assert!(listing.refused.contains_key(&RelayId(1)) && !listing.may_hide_takes());
}

#[test]
fn a_relay_of_another_cluster_is_given_no_copies_although_it_has_the_keys() {
    for (cluster, gets_copies) in [(1, true), (2, false)] {
        let mut site = Site::new(3);
        site.kill_camera();
        for (relay, id) in [(0, 1), (1, 1), (2, cluster)] {
            site.kill(relay);
            site.start(relay);
            site.relays[relay].recorder.as_mut().unwrap().set_cluster_ids(vec![id]);
        }
        site.begin_call("yard".parse().unwrap(), &[0, 1]);
        site.record(3.0);
        site.run(10.0);
        assert_eq!(site.relays[2].disk.synced(&site.key).count() > 0, gets_copies);
    }
}
