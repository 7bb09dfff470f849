//! Reads, deletions and the ends of takes, where some relays cannot speak for the rest.

use panorelay_proto::machine::Event;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, RecorderMessage};
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Message, Reason, Refusal};
use panorelay_recorder::{AdminError, Finding, Listing, Task};

use crate::repair::recorded;
use crate::site::{OPERATOR, Site};

pub fn listing(site: &mut Site) -> Listing {
    match site.operate(Task::List, "").unwrap().remove(0) {
        Finding::Listed(listing) => listing,
        other => panic!("{other:?}"),
    }
}

/// The first relays are cut off in mid-take, with the operator. The camera goes on with the last two.
fn cut_in_mid_take(relays: usize, firewall_rejects: bool) -> Site {
    let mut site = Site::new(relays);
    (site.hosts_answer, site.firewall_rejects) = (true, firewall_rejects);
    site.run(3.0);
    site.apart = (0..relays - 2).chain([OPERATOR]).collect();
    site.set_homes(&[relays - 2, relays - 1]);
    site.run(5.0);
    site
}

#[test]
fn relays_that_are_cut_off_neither_pass_off_their_part_as_the_whole_nor_end_the_take() {
    for (relays, rejects) in [3, 4, 5, 7].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut site = cut_in_mid_take(relays, rejects);
        for wait_s in [0.0, 130.0] {
            site.run(wait_s);
            let account = site.verify();
            assert!(account.present.end() + 100 < site.saved().end(), "it has heard of the rest");
            assert!(!account.manifest.is_closed() && account.tail_unknown, "{relays} relays");
            assert!(listing(&mut site).may_be_partial());
        }
        site.apart.clear();
        site.finish();
        site.run(3.0);
        assert_eq!(site.verify().present, site.saved());
    }
}

#[test]
fn a_relay_that_is_cut_off_is_given_no_tombstone() {
    let mut site = cut_in_mid_take(3, true);
    let error = site.operate(Task::Delete, "").unwrap_err();
    assert_eq!(error, AdminError::DeletionUnsafe(site.key.clone()));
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
        assert!(site.verify().is_whole() && !listing(&mut site).may_hide_takes());
        site.run(125.0);
        assert!(site.verify().manifest.is_closed(), "{down} of {relays} is down");
    }
}

/// Relay 2 has a take. It is then cut off, with the operator, while the others record another call.
fn cut_between_takes(firewall_rejects: bool) -> Site {
    let (mut site, _) = recorded(3);
    (site.hosts_answer, site.firewall_rejects) = (true, firewall_rejects);
    if firewall_rejects {
        site.spread();
    }
    site.apart = vec![2, OPERATOR];
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(5.0);
    site.finish();
    site
}

#[test]
fn two_silent_relays_are_answered_for_only_if_they_have_been_stopped_since_they_last_spoke() {
    for hosts_answer in [false, true] {
        let (mut site, _) = recorded(3);
        site.hosts_answer = hosts_answer;
        (0..2).for_each(|relay| site.kill(relay));
        for wait_s in [0.0, 30.0] {
            site.run(wait_s);
            assert_eq!(listing(&mut site).may_hide_takes(), !hosts_answer);
        }
    }
    let mut site = cut_between_takes(false);
    assert!(listing(&mut site).may_hide_takes());
    (0..2).for_each(|relay| site.kill(relay));
    site.apart.clear();
    site.run(5.0);
    assert!(listing(&mut site).may_hide_takes());
}

#[test]
fn a_firewall_that_rejects_makes_no_relay_seem_stopped() {
    let listing = listing(&mut cut_between_takes(true));
    assert!(listing.may_hide_takes() || listing.kept().count() == 1, "a take is missed in silence");
}

#[test]
fn a_take_of_a_relay_that_is_removed_while_it_runs_beyond_a_cut_is_missed_aloud() {
    let (mut site, _) = recorded(4);
    site.apart = vec![0, 1, OPERATOR];
    site.begin_call("yard".parse().unwrap(), &[2, 3]);
    site.run(5.0);
    site.finish();
    assert!(listing(&mut site).may_hide_takes());
    site.unlist_last();
    let listing = listing(&mut site);
    assert!(listing.may_hide_takes() || listing.kept().count() == 1, "a take is missed in silence");
}

/// Relays 0 and 1 record two calls while relay 2 is away. Then 1 is down, and 0 has lost the second.
fn with_an_old_disk_not_yet_started() -> Site {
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
    site
}

fn with_an_old_disk() -> Site {
    let mut site = with_an_old_disk_not_yet_started();
    site.start(0);
    site
}

#[test]
fn an_old_disk_has_not_caught_up_by_meeting_an_empty_one() {
    let mut site = with_an_old_disk();
    site.start(2);
    site.run(10.0);
    assert!(listing(&mut site).may_hide_takes());

    site.start(1);
    site.run(5.0);
    site.kill(1);
    let listing = listing(&mut site);
    assert!(!listing.may_hide_takes() && listing.kept().count() == 1);
}

#[test]
fn two_old_disks_do_not_answer_for_a_relay_that_is_down() {
    let mut site = with_an_old_disk();
    site.start(2);
    site.run(10.0);
    site.start(2);
    for _ in 0..2 {
        let listing = listing(&mut site);
        assert!(
            listing.may_hide_takes() || listing.kept().count() == 1,
            "a take is missed in silence"
        );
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
    assert!(listing(&mut site).may_hide_takes());
}

#[test]
fn a_restored_disk_counts_again_once_every_member_has_told_it_all() {
    // Most of these share no take with it, and so have no other reason to speak.
    let (mut site, _) = recorded(9);
    site.relays[0].disk = site.relays[0].disk.clone();
    site.start(0);
    site.run(5.0);
    (0..8).for_each(|relay| site.start(relay));
    site.kill(8);
    assert!(!listing(&mut site).may_hide_takes());
}

#[test]
fn a_disk_that_was_rolled_back_to_a_snapshot_does_not_answer_for_a_relay_that_is_down() {
    for was_booted in [false, true] {
        let mut site = with_an_old_disk_not_yet_started();
        site.relays[0].disk.is_restored = false;
        if was_booted {
            site.power_off(0);
        }
        site.start(0);
        site.start(2);
        site.run(10.0);
        site.start(2);
        let listing = listing(&mut site);
        assert!(
            listing.may_hide_takes() || listing.kept().count() == 1,
            "a take is missed in silence"
        );
    }
}

#[test]
fn a_snapshot_that_replaces_a_backup_of_its_time_does_not_answer_for_a_relay_that_is_down() {
    let mut site = with_an_old_disk();
    site.relays[0].disk.is_restored = false;
    site.start(0);
    site.start(2);
    site.run(10.0);
    site.start(2);
    let listing = listing(&mut site);
    assert!(listing.may_hide_takes() || listing.kept().count() == 1, "a take is missed in silence");
}

#[test]
fn after_a_power_cut_any_one_relay_may_be_lost_once_all_have_been_heard() {
    for (relays, down) in [2, 3, 5].into_iter().flat_map(|all| (0..all).map(move |it| (all, it))) {
        let (mut site, all) = recorded(relays);
        (0..relays).for_each(|relay| site.power_off(relay));
        (0..relays).filter(|&it| it != down).for_each(|relay| site.start(relay));
        site.run(3.0);
        assert!(listing(&mut site).may_hide_takes());
        assert_eq!(site.verify().present, all);
        site.start(down);
        site.run(3.0);
        site.kill(down);
        assert!(!listing(&mut site).may_hide_takes() && site.verify().is_whole());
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
    site.relays[2].ignores_operator_until = site.now + TimeDelta::secs(2.5);
    let (saved, listing) = (site.saved(), listing(&mut site));
    let account = listing.expected(&listing.takes[&site.key]);
    assert!(account.manifest.saved.end() > saved.end(), "the late relay had no news");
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
    site.relays[2].tamper =
        Some(|_| Event::Message(Message::Refused(Refusal::new(Reason::Denied, "expired"))));
    assert_eq!(site.verify().present, all);
    let listing = listing(&mut site);
    assert!(listing.refused.contains_key(&RelayId(2)) && !listing.may_hide_takes());
}

#[test]
fn while_relays_are_upgraded_one_by_one_a_read_still_does_without_one() {
    let (mut site, _) = recorded(3);
    site.relays[2].tamper = Some(|mut message| {
        if let Message::Recording(note) = &mut message
            && let RecorderMessage::Listed { standing, .. } = &mut **note
        {
            *standing = None;
        }
        Event::Message(message)
    });
    site.kill(1);
    site.start(0);
    assert!(!listing(&mut site).may_hide_takes());
}
