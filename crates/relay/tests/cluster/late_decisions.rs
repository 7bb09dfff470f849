//! A relay that was paused reads a guide's decisions long after they were made.

use panorelay_proto::machine::Net;
use panorelay_proto::room::{Order, Role, Ruling, Turn};
use panorelay_proto::wire::{Message, Reason};

use crate::calls::running;
use crate::decisions::{rule, stop_camera};
use crate::knocks::{is_watching, open_page};
use crate::locks::{GUS, stay};
use crate::refusals::relays;
use crate::returns::guide_at;
use crate::room::{act, join, room};
use crate::runs::order;
use crate::tickets::{LINK, knock};
use crate::world::{World, take};

/// Locks the call and mutes `bob`, or does the opposite of both.
fn decide(world: &mut World, guide: usize, bob: usize, is_strict: bool) {
    let (id, ruling) =
        (room(world, bob).you, if is_strict { Ruling::Muted } else { Ruling::Allowed });
    act(world, guide, |viewer, _, net| viewer.lock(is_strict, net));
    rule(world, guide, id, ruling);
}

/// A call with two guides and a speaker, about whom there is a decision.
fn call(is_strict: bool) -> (World, [usize; 3]) {
    let mut world = running(4, 1000.0, 0);
    let nodes @ [gus, _, bob] = [("guide", "gus"), ("guide", "eve"), ("speaker", "bob")]
        .map(|it| join(&mut world, it.0, it.1));
    world.run(2500);
    decide(&mut world, gus, bob, is_strict);
    world.run(5000);
    (world, nodes)
}

#[track_caller]
fn assert_stands(world: &mut World, bob: usize, is_strict: bool) {
    let role = if is_strict { Role::Listener } else { Role::Speaker };
    assert_eq!((room(world, bob).locked, room(world, bob).role), (is_strict, role));
    for relay in 0..4 {
        let stranger = knock(world, relay, LINK);
        world.run(1000);
        assert_eq!(stranger.refusal(world), is_strict.then_some(Reason::Locked));
    }
}

/// A guide's edge is paused as it decides. `gap_ms` later it, or another guide, decides the opposite.
fn after_a_pause(is_strict: bool, is_other_guide: bool, gap_ms: i64, viewers_first: bool) {
    let (mut world, [gus, eve, bob]) = call(is_strict);
    world.pause(relays(&world, gus)[0].unwrap());
    decide(&mut world, gus, bob, !is_strict);
    world.run(gap_ms);
    decide(&mut world, if is_other_guide { eve } else { gus }, bob, is_strict);
    world.run(2500);
    world.resume(viewers_first);
    world.run(8000);
    assert!(!room(&world, gus).pending);
    assert_stands(&mut world, bob, is_strict);
}

#[test]
fn a_paused_relay_does_not_put_a_guides_old_decisions_over_its_newer_ones() {
    for (is_strict, viewers_first) in [(true, true), (true, false), (false, true), (false, false)] {
        for gap_ms in [50, 600, 1500] {
            after_a_pause(is_strict, false, gap_ms, viewers_first);
        }
    }
}

#[test]
fn a_paused_relay_does_not_put_a_guides_old_decisions_over_those_of_another_guide() {
    for (is_strict, viewers_first) in [(true, true), (true, false), (false, true), (false, false)] {
        after_a_pause(is_strict, true, 1500, viewers_first);
    }
}

#[test]
fn a_relay_that_wakes_with_an_old_unlocking_admits_no_stranger_before_it_hears_the_others() {
    for (paused, viewers_first) in [(0, true), (0, false), (1, true), (1, false)] {
        let (mut world, [gus, _, bob]) = call(true);
        let paused = relays(&world, gus)[paused].unwrap();
        world.pause(paused);
        decide(&mut world, gus, bob, false);
        world.run(1500);
        decide(&mut world, gus, bob, true);
        world.run(1000);
        let mut strangers = vec![knock(&mut world, paused.0, LINK)];
        world.is_cut = Box::new(move |_, to| to == paused);
        world.resume(viewers_first);
        strangers.extend((0..5).map(|_| knock(&mut world, paused.0, LINK)));
        world.is_cut = Box::new(|_, _| false);
        world.run(5000);
        for stranger in strangers {
            assert!(!stranger.is_assigned(&world));
            assert_eq!(stranger.refusal(&world), Some(Reason::Locked));
        }
    }
}

#[test]
fn a_decision_outlives_both_relays_and_the_later_one_a_paused_relays_return() {
    let (mut world, [gus, _, bob]) = call(true);
    let [edge, standby] = relays(&world, gus).map(Option::unwrap);
    world.pause(edge);
    world.kill(standby);
    decide(&mut world, gus, bob, false);
    world.run(8000);
    assert_eq!((room(&world, bob).locked, room(&world, bob).role), (false, Role::Speaker));
    decide(&mut world, gus, bob, true);
    world.run(2000);
    world.resume(true);
    let list = world.members.clone().into();
    world.start(standby, &list);
    world.run(8000);
    assert_stands(&mut world, bob, true);
}

#[test]
fn a_lock_that_changes_nothing_voids_the_unlocking_that_is_still_on_its_way() {
    let mut world = running(4, 1000.0, 0);
    let guides = [0, 1].map(|relay| {
        world.run(1500);
        guide_at(&mut world, relay, GUS)
    });
    for (guide, number) in [(0, 1), (0, 3), (1, 2)] {
        stay(&mut world, &guides, 2000);
        let (locked, turn, undoes) = (number != 2, Some(Turn(7, number)), number == 3);
        world.wires.send(guides[guide].conn, Message::Lock { locked, turn, undoes });
    }
    stay(&mut world, &guides, 2000);
    assert_eq!(knock(&mut world, 0, LINK).refusal(&world), Some(Reason::Locked));
}

#[test]
fn a_paused_relay_does_not_end_a_call_again_that_has_been_opened_since() {
    for (standby, viewers_first) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut world = running(4, 1000.0, 0);
        let (guide, ann) = (join(&mut world, "guide", "gus"), open_page(&mut world, "ann", None));
        world.run(2500);
        let paused = relays(&world, guide)[standby].unwrap();
        let other = (paused.0 + 1) % 4;
        world.pause(paused);
        act(&mut world, guide, |viewer, _, net| viewer.end_call(net));
        world.run(2000);
        assert!(order(&mut world, other, None).ended);
        stop_camera(&mut world);
        order(&mut world, other, Some(Order::Open));
        world.add_camera(other as usize, take(2));
        world.run(2000);
        world.resume(viewers_first);
        world.run(15_000);
        assert!(is_watching(&world, ann), "the call was ended again");
    }
}
