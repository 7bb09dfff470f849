//! A call that goes on beyond a cut at relays that knew nothing of it, and so has two clocks until that ends.

use std::sync::atomic::Ordering;

use panorelay_proto::machine::Net;
use panorelay_proto::room::Presence;
use panorelay_proto::wire::{Message, Reason};

use crate::calls::{ranked, running};
use crate::decisions::{restart, stop_camera};
use crate::knocks::assert_let_in;
use crate::locks::{EVE, GUS, cut_off, lock, show, stay};
use crate::returns::guide_at;
use crate::tickets::{LINK, Puppet, admitted, door, knock};
use crate::world::{World, take};

/// Sets the wall clock to the world's time and so much more.
fn set_date(world: &World, ahead_ms: i64) {
    let ms = 1_000_000 + world.now().0 / 1000 + ahead_ms;
    world.keys.date_s.store(ms as u64 / 1000, Ordering::Relaxed);
    world.keys.date_part_ms.store(ms as u64 % 1000, Ordering::Relaxed);
}

/// Of three viewers, one is from before the cut, and two came in beyond it `gap_ms` before the lock and after it.
/// The wall clock there is `ahead_ms` ahead, and the camera comes there `wait_ms` into the cut. When that
/// ends, the two whom the guide could not see are out, and get in by knocking.
#[track_caller]
fn assert_lock_holds(ahead_ms: i64, wait_ms: i64, gap_ms: i64) {
    let (mut world, all @ [guide, _, old, early, late]) =
        with_two_clocks(ahead_ms, wait_ms, gap_ms);
    heal(&mut world, &all);
    let locked = Some(Reason::Locked);
    assert_eq!([old, early, late].map(|it| it.refusal(&world)), [None, locked, locked]);
    let ticket = early.ticket(&world);
    assert_let_in(&mut world, guide, ticket);
}

fn heal(world: &mut World, puppets: &[Puppet]) {
    world.is_cut = Box::new(|_, _| false);
    stay(world, puppets, 5000);
    let home = ranked(&world.members)[0].0;
    assert_eq!(knock(world, home, LINK).refusal(world), Some(Reason::Locked));
}

/// The call just before that cut ends, its two guides and the three viewers.
fn with_two_clocks(ahead_ms: i64, wait_ms: i64, gap_ms: i64) -> (World, [Puppet; 5]) {
    let mut world = World::new(4, 1000.0);
    let (ranked, list) = (ranked(&world.members), world.members.clone().into());
    let (home, far) = (ranked[0].0, [ranked[2], ranked[3]]);
    ranked[..2].iter().for_each(|&relay| world.kill(relay));
    set_date(&world, 0);
    world.add_camera(far[0].0 as usize, take(1));
    for _ in 0..3000 {
        set_date(&world, 0);
        world.run(1);
    }
    let [guide, peer] = [(far[0].0, GUS), (far[1].0, EVE)].map(|(relay, token)| {
        let (address, ticket) =
            (door(&world, relay), knock(&mut world, relay, token).ticket(&world));
        let guide = Puppet::join(&mut world, address, token, ticket);
        let presence = Presence { guide: true, ..Presence::default() };
        world.wires.send(guide.conn, Message::Presence(presence));
        guide
    });
    let old = knock(&mut world, far[0].0, LINK).ticket(&world);
    let old = show(&mut world, far[0].0, old);
    stay(&mut world, &[guide, peer, old], 20_000);
    cut_off(&mut world, far);
    ranked[..2].iter().for_each(|&relay| world.start(relay, &list));
    stop_camera(&mut world);
    stay(&mut world, &[guide, peer], wait_ms);
    world.add_camera(home as usize, take(2));
    for _ in 0..3000 {
        set_date(&world, ahead_ms);
        world.run(1);
    }
    let old = old.ticket(&world);
    let old = show(&mut world, home, old);
    stay(&mut world, &[guide, peer, old], 3000);
    let enter = |world: &mut World| -> Puppet {
        let ticket = knock(world, home, LINK).ticket(world);
        assert!(ticket.is_some(), "the homes had not heard of the lock");
        show(world, home, ticket)
    };
    let early = enter(&mut world);
    stay(&mut world, &[guide, peer, old, early], gap_ms - 200);
    lock(&mut world, guide);
    stay(&mut world, &[guide, peer, old, early], gap_ms);
    let late = enter(&mut world);
    stay(&mut world, &[guide, peer, old, early, late], 5000);
    assert!(early.was_fed(&world) && late.was_fed(&world));
    (world, [guide, peer, old, early, late])
}

#[test]
fn a_lock_holds_against_a_call_that_began_anew_beyond_a_cut() {
    (0..1000).step_by(200).for_each(|wait_ms| assert_lock_holds(0, wait_ms, 400));
}

#[test]
fn a_lock_puts_out_nobody_whose_entry_was_dated_by_a_clock_that_was_ahead_and_is_lost() {
    let mut world = running(2, 1000.0, 0);
    world.run(60_000);
    let ticket = admitted(&mut world, LINK);
    let viewer = show(&mut world, 0, ticket);
    stay(&mut world, &[viewer], 3000);
    let ticket = viewer.ticket(&world);
    stop_camera(&mut world);
    // The wall clock has stood still, so the next clock is over a minute behind.
    restart(&mut world, &[0, 1]);
    world.add_camera(0, take(2));
    world.run(2000);
    let (guide, viewer) = (guide_at(&mut world, 0, GUS), show(&mut world, 0, ticket));
    stay(&mut world, &[guide, viewer], 3000);
    lock(&mut world, guide);
    stay(&mut world, &[guide, viewer], 90_000);
    let moved = viewer.ticket(&world);
    let moved = show(&mut world, 1, moved);
    stay(&mut world, &[guide, moved], 1000);
    assert_eq!([viewer, moved].map(|it| it.refusal(&world)), [None; 2]);
    assert!(moved.was_fed(&world));
    assert_eq!(knock(&mut world, 0, LINK).refusal(&world), Some(Reason::Locked));
}

#[test]
fn a_wall_clock_that_is_behind_beyond_a_cut_lets_no_newcomer_stay_past_the_lock() {
    assert_lock_holds(-10_000, 0, 2000);
}

#[test]
fn whoever_came_just_before_the_lock_beyond_a_cut_is_let_in_though_the_wall_clock_there_is_ahead() {
    assert_lock_holds(10_000, 0, 2000);
}

#[test]
fn a_wall_clock_that_is_ahead_beyond_a_cut_lets_no_newcomer_return_past_the_lock() {
    let (mut world, [guide, peer, _, _, late]) = with_two_clocks(60_000, 0, 2000);
    let ticket = late.ticket(&world);
    world.wires.close(late.conn);
    heal(&mut world, &[guide, peer]);
    let back = show(&mut world, 0, ticket);
    stay(&mut world, &[guide, peer, back], 70_000);
    assert!(back.refusal(&world).is_some(), "it came in after the lock, and stays");
}
