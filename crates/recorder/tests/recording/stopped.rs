//! Listings without the relays that saved a take, by relays that never heard of it from them.

use panorelay_proto::machine::Event;
use panorelay_proto::recording::Manifest;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::Message;
use panorelay_recorder::DiskRequest;

use crate::checks::lists_all_that_is_saved;
use crate::repair::recorded;
use crate::site::{Site, take};

/// A cluster that has recorded one call.
fn after_one_call(relays: usize) -> Site {
    let (mut site, _) = recorded(relays);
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

#[test]
fn two_relays_that_die_after_a_short_cut_have_saved_no_take_unknown_to_the_rest() {
    for relays in [3, 5] {
        for tenths in (2..80).step_by(3) {
            let mut site = after_one_call(relays);
            site.apart = (2..relays).collect();
            record_and_die(&mut site, f64::from(tenths) / 10.0);
            site.apart.clear();
            assert!(lists_all_that_is_saved(&mut site), "{relays} relays, {tenths}");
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
fn a_relay_that_stood_still_lists_a_take_whose_homes_have_died_meanwhile() {
    for seconds in [1.0, 3.0, 7.0, 30.0] {
        let mut site = after_one_call(3);
        site.pause(2, |site| {
            site.run(1.0);
            record_and_die(site, seconds);
        });
        assert!(lists_all_that_is_saved(&mut site), "after {seconds} s");
    }
}

#[test]
fn a_relay_that_stood_still_answers_again_for_those_that_have_spoken_since() {
    let mut site = after_one_call(3);
    site.pause(2, |site| site.run(10.0));
    site.run(5.0);
    (0..2).for_each(|relay| site.kill(relay));
    assert!(!site.listing().may_hide_takes());
}

#[test]
fn a_relay_that_stood_still_lists_what_stopped_relays_have_recorded_meanwhile() {
    for has_recorded in [false, true] {
        let mut site = after_one_call_on_all_three();
        site.run(3.0);
        (0..2).for_each(|relay| site.kill(relay));
        site.run(3.0);
        assert!(!site.listing().may_hide_takes());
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
        assert!(lists_all_that_is_saved(&mut site));
        site.key = first;
        assert!(site.verify().is_whole(), "the ended take is read by its number");
    }
}

#[test]
fn whichever_relay_is_left_lists_a_take() {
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
        assert!(lists_all_that_is_saved(&mut site), "relay {survivor} is left");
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
    assert!(lists_all_that_is_saved(&mut site));
}

#[test]
fn a_new_disk_with_many_other_takes_hides_no_take_of_the_old_one() {
    let mut site = after_one_call(2);
    site.begin_call("barn".parse().unwrap(), &[0, 1]);
    site.run(2.0);
    site.finish();
    site.kill_camera();
    site.wipe(0);
    for id in (100..50_000).map(TakeId) {
        let manifest = Manifest::new(site.key.call.clone(), Take { id, ..take() });
        site.relays[0].disk.serve(DiskRequest::WriteManifest(manifest.into()));
    }
    site.relays[0].disk.serve(DiskRequest::Sync);
    site.relays[1].tamper = Some(say_nothing);
    site.start(0);
    assert!(lists_all_that_is_saved(&mut site));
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
    assert!(lists_all_that_is_saved(&mut site));
}

/// Like [`after_one_call`], with a third relay that holds frames too, and so talks to the others.
pub fn after_one_call_on_all_three() -> Site {
    let mut site = Site::new(3);
    site.run(5.0);
    site.finish();
    site.outputs.clear();
    site
}

#[test]
fn a_new_take_does_not_wait_for_a_third_relay_beyond_a_cut() {
    let mut site = after_one_call_on_all_three();
    site.apart = vec![2];
    record_and_die(&mut site, 0.5);
    site.apart.clear();
    assert!(site.saved().contains(0) && lists_all_that_is_saved(&mut site));
}

#[test]
fn a_new_take_does_not_wait_for_a_third_relay_that_has_just_died() {
    let mut site = after_one_call_on_all_three();
    site.kill(2);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(0.5);
    assert!(site.saved().contains(0));
}

#[test]
fn a_third_relay_that_had_stopped_lists_what_is_saved_beyond_a_cut_once_it_is_back() {
    for tenths in (0..30).step_by(2) {
        let mut site = after_one_call_on_all_three();
        site.kill(2);
        site.run(1.0);
        site.start(2);
        site.run(f64::from(tenths) / 10.0);
        site.apart = vec![2];
        record_and_die(&mut site, 1.5);
        site.apart.clear();
        assert!(lists_all_that_is_saved(&mut site), "{tenths}");
    }
}

#[test]
fn messages_that_were_long_on_their_way_hide_no_take() {
    for tenths in (2..40).step_by(3) {
        let mut site = after_one_call_on_all_three();
        site.held_up = Some(Vec::new());
        site.cuts = vec![[0, 2], [1, 2]];
        record_and_die(&mut site, f64::from(tenths) / 10.0);
        site.cuts.clear();
        site.run(1.0);
        assert!(lists_all_that_is_saved(&mut site), "{tenths}");
        assert!(tenths < 20 || !site.saved().is_empty(), "saving pauses for over 2 s");
    }
}

#[test]
fn a_take_is_listed_whichever_one_relay_its_homes_could_reach() {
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
        assert!(lists_all_that_is_saved(&mut site), "relay {hearing}, {tenths}");
        assert!(tenths < 20 || !site.saved().is_empty(), "relay {hearing}: no save in {tenths}");
    }
}

#[test]
fn a_take_is_listed_though_the_only_third_relay_that_heard_of_it_never_synced_it() {
    for (third, tenths) in (2..4).flat_map(|it| (2..30).step_by(3).map(move |at| (it, at))) {
        let (mut site, unaware) = (after_one_call(4), 5 - third);
        site.outputs.clear();
        site.relays[third].disk_stuck = true;
        site.cuts = vec![[0, unaware], [1, unaware]];
        record_and_die(&mut site, f64::from(tenths) / 10.0);
        site.cuts.clear();
        // The power fails before its disk has got to the manifest.
        site.start(third);
        site.relays[third].disk_stuck = false;
        assert!(lists_all_that_is_saved(&mut site), "relay {third}, {tenths}");
        assert!(tenths < 20 || !site.saved().is_empty(), "saving pauses for over 2 s");
    }
}
