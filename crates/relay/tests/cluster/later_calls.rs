//! A relay that has slept through the end of a locked call, and a later call of the same name.

use std::sync::atomic::Ordering;

use panorelay_proto::access::{Ticket, ViewerId};
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::Reason;

use crate::calls::running;
use crate::decisions::{assert_guarded, guard, guarded, leave, restart, stop_camera};
use crate::locks::{GUS, remove, show, stay};
use crate::returns::guide_at;
use crate::tickets::{LINK, Puppet, admitted, door, knock, publish, shards};
use crate::world::{Node, TOKEN, World, take};

/// Stops a relay's shards, which lose their packets, until they are put back.
fn pause(world: &mut World, relay: RelayId) -> Vec<(usize, Node)> {
    let is_its = |it: &(_, &mut Node)| matches!(*it.1, Node::Shard(id, _) if id == relay);
    let shards = world.nodes.iter_mut().enumerate().filter(is_its);
    shards.map(|(index, node)| (index, std::mem::replace(node, Node::Dead))).collect()
}

#[test]
fn a_relay_that_was_paused_for_long_brings_no_lock_into_a_later_call_of_that_name() {
    for relay in (0..3).map(RelayId) {
        let (mut world, guide) = guarded(3);
        let shards = pause(&mut world, relay);
        leave(&mut world, guide);
        stop_camera(&mut world);
        world.run(700_000);
        world.keys.date_s.store(710, Ordering::Relaxed);
        let other = (relay.0 + 1) % 3;
        world.add_camera(other as usize, take(2));
        world.run(3000);
        let ticket = knock(&mut world, other, LINK).ticket(&world);
        let viewer = show(&mut world, other, ticket);
        stay(&mut world, &[viewer], 3000);
        assert!(viewer.was_fed(&world));
        shards.into_iter().for_each(|(index, node)| world.nodes[index] = node);
        stay(&mut world, &[viewer], 10_000);
        assert_eq!(viewer.refusal(&world), None, "the old lock put the viewer out");
        assert!(knock(&mut world, relay.0, LINK).is_assigned(&world));
    }
}

#[test]
fn a_relay_whose_clocks_stood_still_brings_no_lock_into_a_later_call_of_that_name() {
    for hours in [0, 60] {
        let (world, viewer) = start_a_relay_with_an_old_lock(running(2, 1000.0, 0), hours);
        assert_eq!(viewer.refusal(&world), None, "the old lock put the viewer out");
    }
}

#[test]
fn with_the_catalog_down_a_relay_whose_clocks_stood_still_brings_no_old_lock() {
    let (world, viewer) =
        start_a_relay_with_an_old_lock(running(3, 1000.0, 0).without_catalog(), 0);
    assert_eq!(viewer.refusal(&world), None, "the old lock put the viewer out");
}

/// Locks this call, and has a relay that saved the lock start during a later one, as if no time had passed.
/// Returns a viewer of the later call too.
fn start_a_relay_with_an_old_lock(world: World, idle_hours: u32) -> (World, Puppet) {
    let (mut world, guide) = guard(world);
    world.disks = Some(Default::default());
    leave(&mut world, guide);
    world.kill(RelayId(0));
    stop_camera(&mut world);
    world.run(700_000);
    crate::catalog::pass_hours(&mut world, idle_hours);
    world.keys.date_s.store(710 + 3600 * u64::from(idle_hours), Ordering::Relaxed);
    world.add_camera(1, take(2));
    world.run(3000);
    let ticket = knock(&mut world, 1, LINK).ticket(&world);
    let viewer = show(&mut world, 1, ticket);
    stay(&mut world, &[viewer], 3000);
    assert!(viewer.was_fed(&world));
    let (now, list) = (world.now(), world.members.clone().into());
    let disk = world.disks.as_mut().and_then(|it| it.get_mut(&RelayId(0))).unwrap();
    disk.values_mut().for_each(|(_, saved_at)| *saved_at = now);
    world.start(RelayId(0), &list);
    stay(&mut world, &[viewer], 10_000);
    (world, viewer)
}

#[test]
fn a_running_relay_whose_clocks_stood_still_brings_no_lock_into_a_later_call() {
    assert_open_after_a_relay_wakes(
        || running(3, 1000.0, 0),
        |world, viewer| assert_eq!(viewer.refusal(world), None, "the old lock put the viewer out"),
    );
}

#[test]
fn with_the_catalog_down_a_running_relay_whose_clocks_stood_still_brings_no_old_lock() {
    assert_open_after_a_relay_wakes(
        || running(3, 1000.0, 0).without_catalog(),
        |world, viewer| assert_eq!(viewer.refusal(world), None, "the old lock put the viewer out"),
    );
}

/// Has each relay of a locked call stand still until a later call has a viewer. That call must be open
/// once the relay has woken and `then` is done.
fn assert_open_after_a_relay_wakes(new_call: fn() -> World, then: fn(&mut World, Puppet)) {
    for relay in (0..3).map(RelayId) {
        let (mut world, guide) = guard(new_call());
        let (asleep, stopped_at) = (pause(&mut world, relay), world.now());
        world.nodes[guide] = Node::Dead;
        stop_camera(&mut world);
        let (others, list) = ([1, 2].map(|it| (relay.0 + it) % 3), world.members.clone().into());
        others.into_iter().for_each(|it| world.kill(RelayId(it)));
        world.keys.date_s.store(7100, Ordering::Relaxed);
        others.into_iter().for_each(|it| world.start(RelayId(it), &list));
        world.run(700_000);
        world.add_camera(others[0] as usize, take(2));
        world.run(3000);
        let ticket = knock(&mut world, others[0], LINK).ticket(&world);
        let viewer = show(&mut world, others[0], ticket);
        stay(&mut world, &[viewer], 3000);
        assert!(viewer.was_fed(&world));
        world.lost_time = Some((relay, world.now() - stopped_at));
        asleep.into_iter().for_each(|(index, node)| world.nodes[index] = node);
        stay(&mut world, &[viewer], 10_000);
        then(&mut world, viewer);
        for shard in shards(&world) {
            let knock = Puppet::join(&mut world, shard, LINK, None);
            stay(&mut world, &[viewer], 1000);
            assert!(knock.is_assigned(&world), "the old lock kept a newcomer out");
        }
    }
}

#[test]
fn with_the_catalog_down_a_call_that_begins_as_a_suspended_machine_wakes_is_locked_only_if_the_sleep_was_short()
 {
    for (asleep_ms, idle_ms) in [60_000, 700_000].into_iter().flat_map(|it| [(it, 0), (it, 60_000)])
    {
        let (mut world, guide) = guard(running(2, 1000.0, 0).without_catalog());
        world.nodes[guide] = Node::Dead;
        stop_camera(&mut world);
        world.run(idle_ms);
        for relay in (0..2).map(RelayId) {
            world.each_shard(relay, |_, shard, _| shard.note_suspension(TimeDelta::ms(asleep_ms)));
        }
        world.add_camera(0, take(2));
        world.run(2000);
        if asleep_ms < 600_000 {
            assert_guarded(&mut world);
        } else {
            assert!(knock(&mut world, 0, LINK).is_assigned(&world), "after {idle_ms} ms");
        }
    }
}

#[test]
fn a_relay_that_restarts_beyond_a_cut_with_a_wrong_wall_clock_costs_the_call_no_decision() {
    for relay in (0..2).map(RelayId) {
        let (mut world, guide) = guarded(2);
        leave(&mut world, guide);
        world.is_cut = Box::new(|from, to| from != to);
        world.kill(relay);
        // The camera's ticket has expired by that wall clock, so it brings no decisions.
        world.keys.date_s.store(7100, Ordering::Relaxed);
        world.run(1000);
        let list = world.members.clone().into();
        world.start(relay, &list);
        world.run(10_000);
        world.is_cut = Box::new(|_, _| false);
        world.run(5000);
        assert_guarded(&mut world);
    }
}

#[test]
fn a_relay_that_restarts_beyond_a_cut_with_a_wrong_wall_clock_is_not_taken_for_a_later_call() {
    for relay in (0..2).map(RelayId) {
        let (mut world, guide) = guarded(2);
        leave(&mut world, guide);
        let guide = guide_at(&mut world, 1 - relay.0, GUS);
        stay(&mut world, &[guide], 1000);
        world.is_cut = Box::new(|from, to| from != to);
        world.kill(relay);
        world.keys.date_s.store(7100, Ordering::Relaxed);
        world.run(1000);
        let list = world.members.clone().into();
        world.start(relay, &list);
        stay(&mut world, &[guide], 10_000);
        world.is_cut = Box::new(|_, _| false);
        stay(&mut world, &[guide], 5000);
        assert!(world.is_open(guide.conn));
        assert_guarded(&mut world);
    }
}

const MAL: &str = "good listener for mal";

#[test]
fn a_ticket_names_the_takes_that_its_bearer_has_been_shown() {
    let mut world = running(3, 1000.0, 0);
    let guide = guide_at(&mut world, 0, GUS);
    stay(&mut world, &[guide], 2000);
    stop_camera(&mut world);
    world.add_camera(1, take(2));
    stay(&mut world, &[guide], 3000);
    let pass = guide.ticket(&world).unwrap().open(&*world.keys, &"hall".parse().unwrap(), GUS);
    assert_eq!(pass.unwrap().terms.shown, [take(1).id, take(2).id]);
}

/// A call from which [`MAL`] has been removed, and whose guide and camera have gone.
fn without_mal(relays: u32) -> (World, Option<Ticket>) {
    let mut world = running(relays, 1000.0, 0);
    world.disks = Some(Default::default());
    let (guide, ticket) = (guide_at(&mut world, 0, GUS), admitted(&mut world, MAL));
    stay(&mut world, &[guide], 2000);
    remove(&mut world, guide, ViewerId::named("mal").into());
    stay(&mut world, &[guide], 2000);
    world.wires.close(guide.conn);
    stop_camera(&mut world);
    (world, ticket)
}

/// Which of the first few relays do not keep [`MAL`] out, with a ticket that the wall clock has not ended.
fn open_to_mal(world: &mut World, relays: u32, ticket: &Option<Ticket>) -> Vec<u32> {
    world.keys.date_s.store(10, Ordering::Relaxed);
    let is_open = |&relay: &u32| {
        let address = door(world, relay);
        let mal = Puppet::join(world, address, MAL, ticket.clone());
        mal.watch(world, 1000);
        mal.refusal(world) != Some(Reason::Removed) || mal.was_fed(world)
    };
    (0..relays).filter(is_open).collect()
}

#[test]
fn a_removal_holds_at_every_relay_in_a_next_take_though_the_wall_clock_was_put_forward() {
    for relay in 0..4 {
        let (mut world, ticket) = without_mal(4);
        restart(&mut world, &[0, 1, 2, 3]);
        world.keys.date_s.store(3600, Ordering::Relaxed);
        world.add_camera(relay, take(2));
        world.run(3000);
        assert_eq!(open_to_mal(&mut world, 4, &ticket), [0; 0], "the camera came to {relay}");
    }
}

#[test]
fn a_removal_holds_at_every_relay_when_viewers_have_long_waited_for_the_camera_beside_a_dead_one() {
    for relay in 0..2 {
        let (mut world, ticket) = without_mal(3);
        let tickets = [admitted(&mut world, LINK), admitted(&mut world, LINK)];
        world.kill(RelayId(2));
        restart(&mut world, &[0, 1]);
        let viewers = [0, 1].map(|it| show(&mut world, it, tickets[it as usize].clone()));
        stay(&mut world, &viewers, 720_000);
        world.keys.date_s.store(750, Ordering::Relaxed);
        world.add_camera(relay, take(2));
        stay(&mut world, &viewers, 5000);
        assert_eq!(open_to_mal(&mut world, 2, &ticket), [0; 0], "the camera came to {relay}");
    }
}

#[test]
fn a_removal_holds_in_a_next_take_that_began_beyond_a_cut_with_a_wall_clock_far_ahead() {
    let (mut world, ticket) = without_mal(3);
    let away = pause(&mut world, RelayId(0));
    world.disks = None;
    world.keys.date_s.store(3600, Ordering::Relaxed);
    restart(&mut world, &[1, 2]);
    world.add_camera(1, take(2));
    world.run(3000);
    away.into_iter().for_each(|(index, node)| world.nodes[index] = node);
    world.run(10_000);
    assert_eq!(open_to_mal(&mut world, 3, &ticket), [0; 0], "the removal is forgotten");
}

#[test]
fn a_cameras_ticket_outlasts_its_date_but_the_decisions_in_it_do_not() {
    for (late_s, refusal) in [(Ticket::LIFE_S - 1, Some(Reason::Locked)), (Ticket::LIFE_S, None)] {
        let (mut world, guide) = guard(running(2, 1000.0, 0).without_catalog());
        leave(&mut world, guide);
        stop_camera(&mut world);
        let camera = publish(&mut world, TOKEN, None, 2);
        world.run(1000);
        let ticket = camera.ticket(&world);
        restart(&mut world, &[0, 1]);
        world.keys.date_s.store(late_s, Ordering::Relaxed);
        world.keys.expired_tokens.lock().unwrap().push(TOKEN.into());
        assert_eq!(publish(&mut world, TOKEN, ticket, 2).refusal(&world), None);
        let stranger = knock(&mut world, 0, LINK);
        world.run(1000);
        assert_eq!(stranger.refusal(&world), refusal);
    }
}

/// Has everyone leave a call that a guide has locked, and the catalog fail. The date then jumps, and a camera comes.
fn assert_lock_outlasts_jump(relays: u32, forgetful: impl Fn(&World) -> Vec<u32>) {
    let (mut world, _) = guarded(relays);
    let forgetful = forgetful(&world);
    for node in 0..world.nodes.len() {
        if !matches!(world.nodes[node], Node::Shard(..)) {
            (world.nodes[node], world.wires.sender) = (Node::Dead, node);
            world.wires.conns_of(node).into_iter().for_each(|conn| world.wires.close(conn));
        }
    }
    world.run(200_000);
    assert!(world.hall().is_empty(), "a relay still has the call");
    let mut world = world.without_catalog();
    if !forgetful.is_empty() {
        crate::decisions::restart(&mut world, &forgetful);
    }
    world.keys.date_s.store(910, Ordering::Relaxed);
    world.add_camera(0, take(2));
    world.run(2000);
    for relay in 0..relays {
        let stranger = knock(&mut world, relay, LINK);
        world.run(5000);
        assert!(!stranger.is_assigned(&world));
    }
    world.run(400_000);
    assert!(knock(&mut world, 0, LINK).is_assigned(&world));
}

#[test]
fn with_the_catalog_down_a_jump_of_the_date_lets_no_stranger_past_a_lock_before_its_time() {
    assert_lock_outlasts_jump(2, |_| Vec::new());
}

#[test]
fn homes_that_never_had_a_call_are_told_that_a_jump_of_the_date_may_hide_its_lock() {
    assert_lock_outlasts_jump(3, |world| {
        let homes = world.hall().into_iter().filter(|(_, call)| call.camera);
        homes.map(|(relay, _)| relay.0).collect()
    });
}
