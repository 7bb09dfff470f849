//! What a call's witnesses keep over a restart, and what an order makes of one that has kept nothing.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_proto::room::Order;
use panorelay_proto::wire::Reason;

use crate::calls::ingest;
use crate::decisions::{restart, stop_camera};
use crate::runs::{begin_finishing, order};
use crate::tickets::{LINK, knock};
use crate::world::{World, take};

fn witnesses_with_hosts(world: &World) -> usize {
    world.saved_hosts.values().filter(|it| !it.is_empty()).count()
}

fn has_stored_hosts(world: &World) -> bool {
    world.catalog.store.entries().any(|it| it.key == "rooms/hosts/hall")
}

#[test]
fn witnesses_give_the_catalog_the_hosts_that_they_knew_before_they_restarted() {
    // Relays are cut off, or die so soon that they have not missed the home.
    for (relays, cut_ms) in [(3, 60_000), (7, 60_000), (7, 0), (12, 0)] {
        let zoned = World::with(relays, 1000.0, |it| it.zone = (it.id.0 % 3).to_string());
        let mut world = zoned.without_catalog().with_disks();
        world.add_camera(0, take(1));
        world.run(4000);
        assert!(knock(&mut world, 0, LINK).is_assigned(&world), "the witnesses did not clear it");
        let alone = ingest(&world);
        world.island = (0..relays).map(RelayId).filter(|&it| it != alone).collect();
        world.run(cut_ms);
        let others = Vec::from_iter(world.island.iter().map(|it| it.0));
        restart(&mut world, &others);
        world.catalog.cut_off = vec![alone];
        world.run(8000);
        assert!(order(&mut world, others[0], Some(Order::Lock)).pending, "{relays} {cut_ms}");
        assert!(has_stored_hosts(&world));
        assert_eq!(witnesses_with_hosts(&world), 1);
        world.island.clear();
        world.run(3000);
        assert!(!order(&mut world, others[0], None).pending);
        assert_eq!(knock(&mut world, alone.0, LINK).refusal(&world), Some(Reason::Locked));
    }
}

#[test]
fn no_disk_keeps_hosts_while_the_catalog_answers() {
    let mut world = World::new(5, 1000.0).with_disks();
    world.add_camera(0, take(1));
    for _ in 0..3000 {
        world.run(1);
        assert_eq!(witnesses_with_hosts(&world), 0);
    }
    assert!(has_stored_hosts(&world));

    let mut world = World::new(5, 1000.0).without_catalog().with_disks();
    world.add_camera(0, take(1));
    world.run(3000);
    assert!(witnesses_with_hosts(&world) >= 3);
    begin_finishing(&mut world);
    world.run(3000);
    world.catalog.cut_off.clear();
    world.run(8000);
    assert_eq!(witnesses_with_hosts(&world), 0);
    (0..2).for_each(|relay| world.kill(RelayId(relay)));
    assert!(!order(&mut world, 4, Some(Order::Lock)).pending, "it waits for a take that is over");
}

#[test]
fn a_take_that_began_and_finished_without_the_catalog_holds_up_no_order() {
    for (outage_ms, dead) in [3000, 200_000].into_iter().flat_map(|it| (0..6).map(move |n| (it, n)))
    {
        let mut world = World::new(6, 1000.0).without_catalog().with_disks();
        world.add_camera(0, take(1));
        world.run(4000);
        assert!(witnesses_with_hosts(&world) >= 3);
        begin_finishing(&mut world);
        world.run(8000);
        stop_camera(&mut world);
        world.run(outage_ms);
        world.catalog.cut_off.clear();
        world.run(8000);
        assert!(!has_stored_hosts(&world), "{outage_ms}");
        // No relay then remembers the finish.
        world.disks = Some(BTreeMap::new());
        restart(&mut world, &[0, 1, 2, 3, 4, 5]);
        world.kill(RelayId(dead));
        assert!(
            !order(&mut world, (dead + 1) % 6, Some(Order::Lock)).pending,
            "{outage_ms} {dead}"
        );
    }
}

#[test]
fn a_finish_reaches_the_catalog_as_soon_as_that_returns() {
    let mut world = World::new(6, 1000.0).with_disks();
    world.add_camera(0, take(1));
    world.run(4000);
    let mut world = world.without_catalog();
    begin_finishing(&mut world);
    world.run(8000);
    stop_camera(&mut world);
    world.run(30_000);
    assert!(has_stored_hosts(&world));
    world.catalog.cut_off.clear();
    world.run(8000);
    assert!(!has_stored_hosts(&world));
}

#[test]
fn witnesses_with_new_disks_count_as_silent_only_while_a_relay_is_down() {
    let down = BTreeMap::from([(RelayId(9), Default::default())]);
    for (new_disks, down, is_pending) in
        [(3, down.clone(), true), (1, down, false), (3, BTreeMap::new(), false)]
    {
        let mut world = World::new(3, 1000.0).with_disks();
        for relay in 0..3 {
            world.each_shard(RelayId(relay), |_, shard, _| {
                shard.set_roster(down.clone(), BTreeSet::new(), true);
                shard.set_new_disk(relay < new_disks);
            });
        }
        assert_eq!(order(&mut world, 2, Some(Order::Lock)).pending, is_pending);
        for relay in 0..2 {
            world.each_shard(RelayId(relay), |_, shard, _| shard.set_new_disk(false));
        }
        assert!(!order(&mut world, 2, None).pending);
    }
}

#[test]
fn a_camera_confirms_no_order_for_a_later_take_beyond_a_partition() {
    let mut world = World::new(6, 1000.0);
    world.island = (3..6).map(RelayId).collect();
    world.islander = Some(world.add_camera(3, take(1)));
    world.run(8000);
    world.add_camera(0, take(2));
    world.run(8000);
    world.catalog.cut_off = (0..3).map(RelayId).collect();
    world.run(4000);
    let is_pending = order(&mut world, 3, Some(Order::Lock)).pending;
    assert!(knock(&mut world, 0, LINK).is_assigned(&world), "the later take is not served");
    assert!(is_pending, "the lock is confirmed, and does not hold");
}
