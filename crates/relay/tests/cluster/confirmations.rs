//! When an order is confirmed, and what comes before and after it whatever the clocks say.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use panorelay_proto::member::RelayId;
use panorelay_proto::room::Order;
use panorelay_proto::wire::Reason;

use crate::calls::{ingest, ranked, running};
use crate::decisions::{restart, stop_camera};
use crate::locks::stay;
use crate::runs::order;
use crate::tickets::{LINK, knock, publish};
use crate::world::{TOKEN, World, take};

#[test]
fn a_camera_with_a_fast_clock_does_not_outlast_a_close() {
    assert_fast_camera_is_refused(false);
}

#[test]
fn without_keys_a_camera_with_a_fast_clock_does_not_outlast_a_close() {
    assert_fast_camera_is_refused(true);
}

fn assert_fast_camera_is_refused(is_open: bool) {
    let (mut world, take) = (World::new(2, 1000.0), 3_600_000);
    world.keys.is_open.store(is_open, Ordering::Relaxed);
    let ticket = publish(&mut world, TOKEN, None, take).ticket(&world);
    world.keys.calendar_s.store(60, Ordering::Relaxed);
    restart(&mut world, &[0, 1]);
    [Order::End, Order::Open].into_iter().for_each(|it| _ = order(&mut world, 0, Some(it)));
    let refusal = publish(&mut world, TOKEN, ticket, take).refusal(&world);
    assert_eq!(refusal, Some(Reason::Ended), "the closed visit goes on");
}

#[test]
fn a_camera_does_not_outlast_a_close_at_a_relay_whose_clock_is_behind() {
    let mut world = World::new(2, 1000.0);
    world.keys.calendar_s.store(5000, Ordering::Relaxed);
    world.keys.behind_s.lock().unwrap().insert(RelayId(1), 90);
    let camera = publish(&mut world, TOKEN, None, 5_000_000);
    world.run(500);
    restart(&mut world, &[0, 1]);
    [Order::End, Order::Open].into_iter().for_each(|it| _ = order(&mut world, 1, Some(it)));
    let ticket = camera.ticket(&world);
    let refusals = [5_000_000, 5_020_000]
        .map(|take| publish(&mut world, TOKEN, ticket.clone(), take).refusal(&world));
    assert_eq!(refusals, [Some(Reason::Ended), None]);
}

#[test]
fn a_take_goes_on_that_began_after_an_opening_of_which_its_relay_had_not_heard() {
    let mut world = World::new(2, 1000.0);
    world.keys.calendar_s.store(60, Ordering::Relaxed);
    world.is_cut = Box::new(|_, _| true);
    world.catalog.cut_off = vec![RelayId(0)];
    let states = [Order::End, Order::Open].map(|it| order(&mut world, 1, Some(it)));
    assert_eq!(states.map(|it| (it.ended, it.pending)), [(true, false), (false, false)]);
    world.keys.calendar_s.store(70, Ordering::Relaxed);
    let camera = publish(&mut world, TOKEN, None, 70_000);
    let ticket = camera.ticket(&world);
    world.is_cut = Box::new(|_, _| false);
    world.catalog.cut_off.clear();
    world.run(6000);
    let again = publish(&mut world, TOKEN, ticket, 70_000);
    assert_eq!([camera, again].map(|it| it.refusal(&world)), [None; 2]);
}

#[test]
fn a_take_that_began_while_the_catalog_was_out_of_reach_does_not_outlast_a_close() {
    let (mut world, take) = (World::new(2, 1000.0).without_catalog(), 3_600_000);
    let camera = publish(&mut world, TOKEN, None, take);
    world.run(1000);
    let ticket = camera.ticket(&world);
    assert!(ticket.is_some());
    world.keys.calendar_s.store(60, Ordering::Relaxed);
    world.catalog.cut_off.clear();
    restart(&mut world, &[0, 1]);
    [Order::End, Order::Open].into_iter().for_each(|it| _ = order(&mut world, 0, Some(it)));
    assert_eq!(publish(&mut world, TOKEN, ticket, take).refusal(&world), Some(Reason::Ended));
}

#[test]
fn a_relay_that_is_cut_off_alone_begins_no_call_that_the_others_have_locked() {
    for (is_awaited, is_alone) in [(false, true), (true, true), (true, false)] {
        let mut world = World::new(3, 1000.0);
        let early = Vec::from_iter(is_awaited.then(|| knock(&mut world, 0, LINK)));
        stay(&mut world, &early, 2000);
        world.island = vec![RelayId(1), RelayId(2)];
        world.catalog.cut_off = Vec::from_iter(is_alone.then_some(RelayId(0)));
        stay(&mut world, &early, 5000);
        assert!(!is_alone || !order(&mut world, 1, Some(Order::Lock)).pending);
        world.add_camera(0, take(1));
        stay(&mut world, &early, 8000);
        let stranger = knock(&mut world, 0, LINK);
        stay(&mut world, &early, 2000);
        assert_eq!(
            stranger.is_assigned(&world),
            !is_alone,
            "with a viewer who waited: {is_awaited}"
        );
    }
}

/// To the others it looks like the death of one relay, after the call is over.
#[test]
#[should_panic(expected = "the lock is confirmed, and does not hold")]
fn known_issue_an_order_is_confirmed_once_the_others_have_forgotten_a_call_that_one_relay_has_alone()
 {
    let (mut world, alone) = (World::new(3, 1000.0), RelayId(0));
    world.island = vec![RelayId(1), RelayId(2)];
    world.add_camera(0, take(1));
    world.run(8000);
    world.catalog.cut_off = vec![alone];
    let is_pending = order(&mut world, 1, Some(Order::Lock)).pending;
    let holds = !knock(&mut world, alone.0, LINK).is_assigned(&world);
    assert!(is_pending || holds, "the lock is confirmed, and does not hold");
}

#[test]
fn an_order_is_pending_while_any_two_relays_are_silent_unless_a_home_hears_the_camera() {
    for (has_camera, is_noticed) in [(false, false), (false, true), (true, true)] {
        let mut world = if has_camera { running(8, 1000.0, 0) } else { World::new(8, 1000.0) };
        let silent = ranked(&world.members).split_off(6);
        silent.iter().for_each(|&relay| world.kill(relay));
        lose_in_etcd(&mut world, if is_noticed { &silent } else { &[] });
        let asked = ranked(&world.members)[3].0;
        for given in [Order::Lock, Order::End] {
            assert_eq!(order(&mut world, asked, Some(given)).pending, !has_camera, "{given}");
        }
        let list = world.members.clone().into();
        world.start(silent[0], &list);
        assert!(!order(&mut world, asked, None).pending);
    }
}

#[test]
fn an_opening_that_comes_late_does_not_undo_a_later_end() {
    let mut world = World::new(2, 1000.0);
    world.keys.calendar_s.store(60, Ordering::Relaxed);
    world.disks = Some(Default::default());
    let ends = [Order::Close { by_guide: true, opened_ms: 0 }, Order::End].map(|end| {
        order(&mut world, 0, Some(end));
        let (saved, _) = world.disks.as_ref().unwrap()[&RelayId(0)].values().next().unwrap();
        saved.ended_ms().unwrap()
    });
    let are_ended =
        ends.map(|ended_ms| order(&mut world, 1, Some(Order::Reopen { ended_ms })).ended);
    assert_eq!(are_ended, [true, false]);
}

/// To the others, the ingest and the camera may as well be cut off together, and still be admitting.
#[test]
#[should_panic(expected = "the lock is pending")]
fn known_issue_a_lock_is_confirmed_once_the_camera_and_its_ingest_are_dead() {
    let mut world = running(3, 1000.0, 0);
    let dead = ingest(&world);
    (0..3).for_each(|relay| _ = world.add_viewer(relay));
    world.run(2000);
    stop_camera(&mut world);
    world.kill(dead);
    world.run(60_000);
    let states = [1, 2].map(|it| order(&mut world, (dead.0 + it) % 3, Some(Order::Lock)));
    assert_eq!(knock(&mut world, (dead.0 + 1) % 3, LINK).refusal(&world), Some(Reason::Locked));
    assert!(states.iter().all(|it| !it.pending), "the lock is pending");
}

#[test]
fn an_order_is_pending_while_etcd_has_lost_a_region_that_may_have_the_call() {
    for is_cut in [true, false] {
        let is_far = |relay: RelayId| relay.0 < 3;
        let mut world = World::with(6, 1000.0, |it| it.region = is_far(it.id).to_string());
        world.add_camera(0, take(1));
        world.run(2000);
        world.is_cut = Box::new(move |from, to| is_cut && is_far(from) != is_far(to));
        lose_in_etcd(&mut world, &[0, 1, 2].map(RelayId));
        assert_eq!(
            [3, 4, 5].map(|relay| order(&mut world, relay, Some(Order::Lock)).pending),
            [is_cut; 3]
        );
        world.is_cut = Box::new(|_, _| false);
        world.run(3000);
        assert_eq!(knock(&mut world, 0, LINK).refusal(&world), Some(Reason::Locked));
    }
}

#[test]
fn an_order_is_not_confirmed_while_both_homes_are_cut_off_within_a_region() {
    let mut world = running(4, 1000.0, 0);
    let others = crate::locks::not_homes(&world);
    let homes = Vec::from_iter((0..4).map(RelayId).filter(|it| !others.contains(it)));
    crate::locks::cut_off(&mut world, others);
    lose_in_etcd(&mut world, &homes);
    let is_pending = order(&mut world, others[0].0, Some(Order::Lock)).pending;
    let holds = !knock(&mut world, homes[0].0, LINK).is_assigned(&world);
    assert!(is_pending || holds, "the lock is confirmed, and does not hold");
}

#[test]
fn an_end_is_pending_while_a_silent_home_may_have_the_camera_and_not_if_the_other_has_it() {
    for cut_off in [0, 1, 2] {
        let mut world = running(4, 1000.0, 4);
        let (others, ingest) = (crate::locks::not_homes(&world), ingest(&world));
        let second = (0..4).map(RelayId).find(|it| *it != ingest && !others.contains(it)).unwrap();
        // To the others, homes that are dead with their camera look as if they were cut off with it.
        world.kill(ingest);
        if cut_off > 0 {
            stop_camera(&mut world);
        }
        if cut_off > 1 {
            world.kill(second);
        }
        world.run(3000);
        assert_eq!(order(&mut world, others[0].0, Some(Order::End)).pending, cut_off > 0);
        let stranger = knock(&mut world, others[1].0, LINK);
        world.run(1500);
        assert_eq!(stranger.refusal(&world), Some(Reason::Ended));
    }
}

#[test]
fn an_order_waits_for_two_relays_that_the_list_has_forgotten_until_one_is_given_up() {
    let mut world = World::new(2, 1000.0);
    for (down, gone, is_pending) in [(&[7, 8][..], &[][..], true), (&[7], &[8], false)] {
        let [down, gone] =
            [down, gone].map(|it| BTreeSet::from_iter(it.iter().copied().map(RelayId)));
        world.each_shard(RelayId(0), |_, shard, _| shard.set_roster(down.clone(), gone.clone()));
        assert_eq!(order(&mut world, 0, Some(Order::Lock)).pending, is_pending);
    }
}

#[test]
fn an_order_waits_for_no_relay_that_has_drained_and_not_for_one_other() {
    for (drained, is_pending) in [(2, false), (1, false), (0, true)] {
        let mut world = World::with(5, 1000.0, |it| it.region = (it.id.0 < 2).to_string());
        let mut list = world.members.clone();
        for member in &mut list[..2] {
            world.kill(member.id);
            (member.draining, member.capacity) = (true, Default::default());
            member.has_drained = member.id.0 < drained;
        }
        for member in &list[2..] {
            world
                .each_shard(member.id, |now, shard, _| shard.set_members(now, list.clone().into()));
        }
        world.run(20_000);
        assert_eq!(order(&mut world, 2, Some(Order::Lock)).pending, is_pending);
    }
}

/// Cuts relays off from the catalog, and has the others list them as gone for a while.
fn lose_in_etcd(world: &mut World, lost: &[RelayId]) {
    world.catalog.cut_off = lost.into();
    let mut list = world.members.clone();
    for member in list.iter_mut().filter(|it| lost.contains(&it.id)) {
        (member.draining, member.capacity) = (true, Default::default());
    }
    for member in list.iter().filter(|it| !it.is_gone()) {
        world.each_shard(member.id, |now, shard, _| shard.set_members(now, list.clone().into()));
    }
    world.run(20_000);
}
