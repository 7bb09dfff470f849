//! Reads without relays that have stopped, by relays that may not have heard their last words.

use panorelay_proto::access::Right;
use panorelay_proto::machine::Event;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Manifest, RecorderHello, RecorderMessage};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::Message;
use panorelay_recorder::DiskRequest;

use crate::partitions::listing;
use crate::repair::recorded;
use crate::site::{Site, take};

/// A cluster that has recorded one call, and whose hosts say when a relay is not running.
fn after_one_call(relays: usize) -> Site {
    let (mut site, _) = recorded(relays);
    site.hosts_answer = true;
    site.outputs.clear();
    site
}

/// Relays 0 and 1 record another call for so long, and then die with its camera.
fn record_and_die(site: &mut Site, seconds: f64) {
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(seconds);
    site.kill_camera();
    (0..2).for_each(|relay| site.kill(relay));
}

fn say_nothing(_: Message) -> Event<'static> {
    Event::Opened
}

pub fn misses_a_saved_take_in_silence(site: &mut Site) -> bool {
    let listing = listing(site);
    !site.saved().is_empty() && listing.kept().count() == 0 && !listing.may_hide_takes()
}

#[test]
fn two_relays_that_die_after_a_short_cut_have_saved_no_take_unknown_to_the_rest() {
    for relays in [3, 5] {
        for tenths in (2..80).step_by(3) {
            let mut site = after_one_call(relays);
            site.apart = (2..relays).collect();
            record_and_die(&mut site, f64::from(tenths) / 10.0);
            site.apart.clear();
            assert!(!misses_a_saved_take_in_silence(&mut site), "{relays} relays, {tenths}");
            assert!(tenths < 60 || !site.saved().is_empty(), "saving does not go on");
        }
    }
}

#[test]
fn a_new_take_is_saved_at_once_if_a_third_relay_answers_or_has_long_been_down() {
    for (relays, is_last_down) in [(2, false), (3, false), (3, true), (5, false), (5, true)] {
        let mut site = after_one_call(relays);
        if is_last_down {
            site.kill(relays - 1);
            site.run(if relays == 3 { 8.0 } else { 0.0 });
        }
        site.begin_call("yard".parse().unwrap(), &[0, 1]);
        site.run(0.5);
        assert!(site.saved().contains(0), "{relays} relays");
    }
}

#[test]
fn a_relay_that_stood_still_does_not_take_old_heartbeats_for_last_words() {
    for seconds in [1.0, 3.0, 7.0, 30.0] {
        let mut site = after_one_call(3);
        site.pause(2, |site| {
            site.run(1.0);
            record_and_die(site, seconds);
        });
        assert!(!misses_a_saved_take_in_silence(&mut site), "after {seconds} s");
    }
}

#[test]
fn a_relay_that_stood_still_answers_again_for_those_that_have_spoken_since() {
    let mut site = after_one_call(3);
    site.pause(2, |site| site.run(10.0));
    site.run(5.0);
    (0..2).for_each(|relay| site.kill(relay));
    assert!(!listing(&mut site).may_hide_takes());
}

/// The relay is left with the same in both cases, so it must doubt in both.
#[test]
fn a_relay_that_stood_still_cannot_tell_whether_stopped_neighbours_have_recorded_meanwhile() {
    for has_recorded in [false, true] {
        let mut site = after_one_call_on_all_three();
        site.run(3.0);
        (0..2).for_each(|relay| site.kill(relay));
        site.run(3.0);
        assert!(!listing(&mut site).may_hide_takes());
        let first = site.key.clone();
        site.pause(2, |site| {
            site.run(0.6);
            if has_recorded {
                (0..2).for_each(|relay| site.start(relay));
                record_and_die(site, 2.0);
            } else {
                site.run(2.0);
            }
        });
        assert_eq!(!site.saved().is_empty(), has_recorded);
        assert!(listing(&mut site).may_hide_takes());
        site.key = first;
        assert!(site.verify().is_whole(), "the ended take is read by its number");
    }
}

#[test]
fn a_relay_that_was_no_witness_of_a_take_does_not_answer_for_all_the_others() {
    for survivor in 2..5 {
        let mut site = after_one_call(5);
        for call in ["attic", "barn", "cellar", "dock", "yard"] {
            site.begin_call(call.parse().unwrap(), &[if call < "c" { 2 } else { 4 }, 3]);
            site.run(1.0);
            site.finish();
        }
        site.begin_call("zoo".parse().unwrap(), &[0, 1]);
        site.run(3.0);
        site.finish();
        (0..5).filter(|&relay| relay != survivor).for_each(|relay| site.kill(relay));
        assert!(!misses_a_saved_take_in_silence(&mut site), "relay {survivor} is left");
    }
}

#[test]
fn a_take_that_a_relay_learns_of_during_a_listing_is_listed() {
    let mut site = after_one_call(2);
    site.run(2.0);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(2.0);
    site.finish();
    site.kill_camera();
    // Relay 1 has no answer for the operator, and has yet to notice that relay 0 is back.
    site.relays[1].tamper = Some(say_nothing);
    site.wipe(0);
    site.start(0);
    assert!(!misses_a_saved_take_in_silence(&mut site));
}

#[test]
fn a_relay_that_catches_up_in_the_middle_of_a_long_listing_does_not_claim_to_have_listed_all() {
    let mut site = after_one_call(2);
    site.begin_call("barn".parse().unwrap(), &[0, 1]);
    site.run(2.0);
    site.finish();
    site.kill_camera();
    site.wipe(0);
    // These are listed after the take, and for longer than relay 1 needs to tell of it.
    for id in (100..50_000).map(TakeId) {
        let manifest = Manifest::new(site.key.call.clone(), Take { id, ..take() });
        site.relays[0].disk.serve(DiskRequest::WriteManifest(manifest.into()));
    }
    site.relays[0].disk.serve(DiskRequest::Sync);
    site.relays[1].tamper = Some(say_nothing);
    site.start(0);
    let listing = listing(&mut site);
    assert!(listing.takes.contains_key(&site.key) || listing.may_hide_takes());
}

#[test]
fn two_relays_that_restart_unseen_and_die_again_have_saved_no_take_unknown_to_the_third() {
    let mut site = after_one_call(3);
    (0..2).for_each(|relay| site.kill(relay));
    site.run(10.0);
    site.apart = vec![2];
    (0..2).for_each(|relay| site.start(relay));
    record_and_die(&mut site, 2.0);
    site.apart.clear();
    assert!(!misses_a_saved_take_in_silence(&mut site));
}

/// Like [`after_one_call`], with a third relay that holds frames too, and so talks to the others.
pub fn after_one_call_on_all_three() -> Site {
    let mut site = Site::new(3);
    site.run(5.0);
    site.finish();
    site.hosts_answer = true;
    site.outputs.clear();
    site
}

/// Whether a take that begins as the only third relay dies has a saved frame two seconds later.
fn saves_promptly_without_the_third(hosts_answer: bool) -> bool {
    let mut site = after_one_call_on_all_three();
    site.hosts_answer = hosts_answer;
    site.kill(2);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(2.0);
    site.saved().contains(0)
}

#[test]
fn a_new_take_does_not_wait_for_a_third_relay_on_another_host_which_answers_for_no_two() {
    let mut site = after_one_call_on_all_three();
    site.spread();
    site.apart = vec![2];
    record_and_die(&mut site, 0.5);
    site.apart.clear();
    assert!(site.saved().contains(0) && !misses_a_saved_take_in_silence(&mut site));
}

#[test]
fn a_new_take_does_not_wait_for_a_third_relay_that_is_known_to_have_stopped() {
    assert!(saves_promptly_without_the_third(true));
}

#[test]
fn a_new_take_waits_under_two_seconds_for_the_only_third_relay_if_that_has_just_fallen_silent() {
    assert!(saves_promptly_without_the_third(false), "saving pauses for over 2 s");
}

#[test]
fn a_third_relay_that_had_stopped_is_waited_for_again_once_it_is_back() {
    for tenths in (0..30).step_by(2) {
        let mut site = after_one_call_on_all_three();
        site.kill(2);
        site.run(1.0);
        site.start(2);
        site.run(f64::from(tenths) / 10.0);
        site.apart = vec![2];
        record_and_die(&mut site, 1.5);
        site.apart.clear();
        assert!(!misses_a_saved_take_in_silence(&mut site), "{tenths}");
    }
}

#[test]
fn heartbeats_that_were_long_on_their_way_do_not_pass_for_last_words() {
    for tenths in (2..40).step_by(3) {
        let mut site = after_one_call_on_all_three();
        let stamp = Some(site.now);
        site.cuts = vec![[0, 2], [1, 2]];
        record_and_die(&mut site, f64::from(tenths) / 10.0);
        site.cuts.clear();
        // Only now does a heartbeat of each arrive, and never the manifest that was behind it.
        for told_all in [0, 1].map(|relay| Some(RelayId(relay))) {
            let hello = RecorderHello::new(String::new(), Right::Peer, None);
            let late = RecorderMessage::Alive {
                refusal: None,
                told_all,
                visitor: None,
                stamp,
                testimony: None,
            };
            site.pester(2, 1, &[RecorderMessage::Hello(hello), late]);
        }
        site.run(1.0);
        assert!(!misses_a_saved_take_in_silence(&mut site), "{tenths}");
        assert!(tenths < 20 || !site.saved().is_empty(), "saving pauses for over 2 s");
    }
}

#[test]
fn a_neighbour_that_is_no_witness_does_not_answer_for_homes_whose_witnesses_are_cut_off() {
    for (hearing, tenths) in (2..6).flat_map(|it| (2..40).step_by(2).map(move |at| (it, at))) {
        let mut site = after_one_call(6);
        // Every relay has been dialled by both homes.
        for other in 2..6 {
            for home in 0..2 {
                site.begin_call(format!("c{home}{other}").parse().unwrap(), &[home, other]);
                site.run(0.4);
                site.finish();
            }
        }
        site.outputs.clear();
        let deaf = (2..6).filter(|&relay| relay != hearing);
        site.cuts = deaf.flat_map(|relay| [[0, relay], [1, relay]]).collect();
        record_and_die(&mut site, f64::from(tenths) / 10.0);
        site.cuts.clear();
        assert!(!misses_a_saved_take_in_silence(&mut site), "relay {hearing}, {tenths}");
        assert!(tenths < 20 || !site.saved().is_empty(), "relay {hearing}: no save in {tenths}");
    }
}

#[test]
fn a_witness_that_has_not_synced_a_take_does_not_let_it_be_saved_unknown_to_the_rest() {
    for (witness, tenths) in (2..4).flat_map(|it| (2..30).step_by(3).map(move |at| (it, at))) {
        let (mut site, unaware) = (after_one_call(4), 5 - witness);
        site.outputs.clear();
        site.relays[witness].disk_stuck = true;
        site.cuts = vec![[0, unaware], [1, unaware]];
        record_and_die(&mut site, f64::from(tenths) / 10.0);
        site.cuts.clear();
        // The power fails before its disk has got to the manifest.
        site.start(witness);
        site.relays[witness].disk_stuck = false;
        assert!(!misses_a_saved_take_in_silence(&mut site), "relay {witness}, {tenths}");
        assert!(tenths < 20 || !site.saved().is_empty(), "saving pauses for over 2 s");
    }
}
