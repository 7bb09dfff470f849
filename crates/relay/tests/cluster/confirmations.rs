//! When an order is confirmed, and what comes before and after it whatever the clocks say.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use panorelay_proto::member::RelayId;
use panorelay_proto::room::Order;
use panorelay_proto::wire::Reason;

use crate::calls::{ingest, ranked, running};
use crate::decisions::{restart, stop_camera};
use crate::knocks::is_watching;
use crate::locks::stay;
use crate::runs::{begin_finishing, order};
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
    world.keys.date_s.store(60, Ordering::Relaxed);
    restart(&mut world, &[0, 1]);
    [Order::End, Order::Open].into_iter().for_each(|it| _ = order(&mut world, 0, Some(it)));
    let refusal = publish(&mut world, TOKEN, ticket, take).refusal(&world);
    assert_eq!(refusal, Some(Reason::Ended), "the closed visit goes on");
}

#[test]
fn a_camera_does_not_outlast_a_close_at_a_relay_whose_clock_is_behind() {
    let mut world = World::new(2, 1000.0);
    world.keys.date_s.store(5000, Ordering::Relaxed);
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
    world.keys.date_s.store(60, Ordering::Relaxed);
    world.is_cut = Box::new(|_, _| true);
    world.catalog.cut_off = vec![RelayId(0)];
    let states = [Order::End, Order::Open].map(|it| order(&mut world, 1, Some(it)));
    assert_eq!(states.map(|it| (it.ended, it.pending)), [(true, false), (false, false)]);
    world.keys.date_s.store(70, Ordering::Relaxed);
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
    world.keys.date_s.store(60, Ordering::Relaxed);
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

#[test]
fn an_order_waits_for_a_relay_that_has_the_call_alone_although_the_others_know_nothing_of_it() {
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
fn an_order_waits_for_the_hosts_of_a_take_that_began_while_the_catalog_was_down() {
    let mut world = World::new(7, 1000.0).without_catalog();
    world.add_camera(0, take(1));
    world.run(4000);
    assert!(knock(&mut world, 0, LINK).is_assigned(&world), "the witnesses did not clear it");
    let alone = ingest(&world);
    world.island = (0..7).map(RelayId).filter(|&it| it != alone).collect();
    world.run(60_000);
    world.catalog.cut_off = vec![alone];
    world.run(5000);
    let others = Vec::from_iter(world.island.iter().map(|it| it.0));
    restart(&mut world, &others);
    assert!(order(&mut world, others[0], Some(Order::End)).pending);
    world.island.clear();
    world.run(3000);
    assert!(!order(&mut world, others[0], None).pending);
    assert_eq!(knock(&mut world, alone.0, LINK).refusal(&world), Some(Reason::Ended));
}

/// These witnesses have no disks, and so cannot tell this from a call that has no take.
#[test]
fn an_order_overlooks_no_take_whose_witnesses_restart_before_the_catalog_returns() {
    let mut world = World::new(7, 1000.0).without_catalog();
    world.add_camera(0, take(1));
    world.run(4000);
    let alone = ingest(&world);
    world.island = (0..7).map(RelayId).filter(|&it| it != alone).collect();
    world.run(60_000);
    let others = Vec::from_iter(world.island.iter().map(|it| it.0));
    restart(&mut world, &others);
    world.catalog.cut_off = vec![alone];
    world.run(5000);
    let down = BTreeMap::from([(alone, Default::default())]);
    for &relay in &others {
        world.each_shard(RelayId(relay), |_, it, _| it.set_roster(down.clone(), [].into(), true));
    }
    let is_pending = order(&mut world, others[0], Some(Order::Lock)).pending;
    let holds = !knock(&mut world, alone.0, LINK).is_assigned(&world);
    assert!(is_pending || holds, "the lock is confirmed, and does not hold");
}

#[test]
fn a_few_relays_that_are_cut_off_show_no_new_take_to_viewers_of_a_call_that_the_others_have_ended()
{
    for few in 1..=3 {
        let mut world = World::new(if few < 3 { 5 } else { 7 }, 1000.0);
        let viewer = world.add_viewer(0);
        world.run(2000);
        world.island = (few..world.members.len() as u32).map(RelayId).collect();
        world.catalog.cut_off = (0..few).map(RelayId).collect();
        world.run(5000);
        let is_pending = order(&mut world, few, Some(Order::End)).pending;
        assert!(few == 3 || !is_pending);
        world.add_camera(0, take(1));
        world.run(8000);
        assert!(world.hall().iter().any(|(_, call)| call.camera), "no relay has the camera");
        assert!(is_pending || !is_watching(&world, viewer), "the end does not hold at {few}");
    }
}

#[test]
fn an_order_is_confirmed_while_any_two_relays_are_down_that_have_no_part_in_the_call() {
    for (has_camera, is_noticed) in [(false, false), (false, true), (true, true)] {
        for first in if has_camera { 3..7 } else { 0..7 } {
            let mut world = if has_camera { running(8, 1000.0, 0) } else { World::new(8, 1000.0) };
            let ranks = ranked(&world.members);
            let silent = &ranks[first..first + 2];
            silent.iter().for_each(|&relay| world.kill(relay));
            lose_in_etcd(&mut world, if is_noticed { silent } else { &[] });
            for given in [Order::Lock, Order::End] {
                let state = order(&mut world, ranks[(first + 3) % 8].0, Some(given));
                assert!(!state.pending, "{given} without {silent:?}");
            }
        }
    }
}

#[test]
fn an_order_is_confirmed_while_a_zone_is_down_and_pending_while_two_of_three_are() {
    for zones in [1, 2] {
        let mut world = World::with(12, 1000.0, |it| it.zone = (it.id.0 / 4).to_string());
        let down = Vec::from_iter((0..4 * zones).map(RelayId));
        down.iter().for_each(|&relay| world.kill(relay));
        lose_in_etcd(&mut world, &down);
        assert_eq!(order(&mut world, 11, Some(Order::Lock)).pending, zones == 2);
    }
}

#[test]
fn an_order_waits_for_no_host_of_a_take_that_is_finished_or_abandoned() {
    for stop in [begin_finishing, stop_camera] {
        let mut world = running(5, 1000.0, 0);
        let ranks = ranked(&world.members);
        stop(&mut world);
        world.run(3000);
        stop_camera(&mut world);
        world.run(60_000);
        assert!(world.catalog.store.entries().all(|it| !it.key.starts_with("rooms/hosts/")));
        ranks[..2].iter().for_each(|&relay| world.kill(relay));
        assert!(!order(&mut world, ranks[4].0, Some(Order::Lock)).pending);
    }
}

#[test]
fn an_opening_that_comes_late_does_not_undo_a_later_end() {
    let mut world = World::new(2, 1000.0);
    world.keys.date_s.store(60, Ordering::Relaxed);
    world.disks = Some(Default::default());
    let ends = [Order::Close { by_guide: true, opened_ms: 0 }, Order::End].map(|end| {
        order(&mut world, 0, Some(end));
        let (saved, _) = world.disks.as_ref().unwrap()[&RelayId(0)].values().next().unwrap();
        saved.decisions.ended_ms().unwrap()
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
fn an_order_waits_for_most_witnesses_although_the_list_has_forgotten_them_until_one_is_given_up() {
    let mut world = World::new(2, 1000.0);
    for (down, gone, is_pending) in [(&[7, 8, 9][..], &[][..], true), (&[7, 8], &[9], false)] {
        let down = BTreeMap::from_iter(down.iter().map(|&it| (RelayId(it), Default::default())));
        let gone = BTreeSet::from_iter(gone.iter().copied().map(RelayId));
        world.each_shard(RelayId(0), |_, shard, _| {
            shard.set_roster(down.clone(), gone.clone(), true)
        });
        assert_eq!(order(&mut world, 0, Some(Order::Lock)).pending, is_pending);
    }
}

#[test]
fn an_order_does_not_wait_for_a_region_that_has_drained() {
    for (drained, is_pending) in [(2, false), (1, true), (0, true)] {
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
