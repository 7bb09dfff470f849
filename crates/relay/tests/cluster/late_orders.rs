//! An order that comes late, or that a relay remembers, undoes none that was given after it.

use panorelay_client::camera::Output;
use panorelay_proto::access::ViewerId;
use panorelay_proto::decisions::{Decision, Decisions};
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{Order, Ruling};
use panorelay_proto::wire::Refusal;
use panorelay_relay::room_key;

use crate::calls::running;
use crate::runs::order;
use crate::tickets::publish_at;
use crate::world::{Node, TOKEN, World, take};

fn stored(world: &World) -> Decisions {
    let entry = world.catalog.store.entries().find(|it| it.key == room_key("hall"));
    entry.map(|it| serde_json::from_slice(&it.value).unwrap()).unwrap_or_default()
}

/// The order that the API would give now.
fn in_turn(world: &World, decision: Decision) -> Option<Order> {
    Some(Order::After { decision, rival_ms: stored(world).rival_ms(decision) })
}

#[test]
fn a_relay_that_was_paused_with_an_order_in_hand_undoes_no_later_one() {
    let rule = |ruling| Decision::Rule(ViewerId::named("bob").into(), ruling);
    let pairs = [[Decision::Unlock, Decision::Lock], [Ruling::Admitted, Ruling::Removed].map(rule)];
    for [first, second] in pairs.into_iter().flat_map(|[one, other]| [[one, other], [other, one]]) {
        for has_camera in [false, true] {
            let mut world = if has_camera { running(4, 1000.0, 0) } else { World::new(4, 1000.0) };
            let give = |world: &mut World, relay, decision| {
                let given = in_turn(world, decision);
                let state = order(world, relay, given);
                assert!(!state.pending && !state.overtaken && stored(world).has_owners(decision));
            };
            give(&mut world, 0, second);
            let late = in_turn(&world, first);
            world.pause(RelayId(0));
            world.run(2000);
            [first, second].into_iter().for_each(|it| give(&mut world, 1, it));
            world.run(1000);
            // It acts on the order before it has read anything that has waited.
            let mut answers = Vec::new();
            let call = "hall".parse().unwrap();
            let router = panorelay_proto::placement::router_shard(&call, &world.members[0]);
            let mut shards = 0..;
            world.each_shard(RelayId(0), |now, shard, net| {
                if shards.next() == Some(router) {
                    answers.extend(shard.order(now, (&call, late), net));
                }
            });
            world.resume(false);
            let state = answers.pop().unwrap_or_else(|| order(&mut world, 0, late));
            world.run(3000);
            assert!(stored(&world).has_owners(second), "{first:?} has undone {second:?}");
            assert!(state.overtaken && !state.saturated);
        }
    }
}

#[test]
fn an_order_that_has_been_carried_out_meanwhile_is_done() {
    let mut world = World::new(3, 1000.0);
    let given = in_turn(&world, Decision::Lock);
    for relay in 0..3 {
        let state = order(&mut world, relay, given);
        assert!(state.locked && !state.pending && !state.overtaken);
    }
}

#[test]
fn relays_that_remember_an_end_refuse_no_camera_once_their_copies_have_the_opening() {
    // Relay 2 has forgotten the end, and hears of it from the others before the catalog answers.
    for entry in [0, 2] {
        let mut world = World::new(4, 1000.0);
        assert!(!order(&mut world, 0, Some(Order::End)).pending);
        world.run(10_000);
        world.island = vec![RelayId(3)];
        world.catalog.cut_off = (0..3).map(RelayId).collect();
        assert!(!order(&mut world, 3, Some(Order::Open)).ended);
        world.run(10_000);
        *world.keys.kept.lock().unwrap() = stored(&world).lasting();
        crate::decisions::restart(&mut world, &[2]);
        let camera = publish_at(&mut world, entry, TOKEN, None, 3_600_000);
        world.run(2000);
        assert_eq!(camera.refusal(&world), None, "at relay {entry}");
    }
}

#[test]
fn relays_that_remember_an_end_and_have_no_copy_read_the_catalog_before_they_refuse_a_camera() {
    for (entry, is_opened) in (0..3).flat_map(|entry| [(entry, true), (entry, false)]) {
        let mut world = World::new(4, 1000.0);
        assert!(!order(&mut world, 0, Some(Order::End)).pending);
        world.run(10_000);
        world.island = vec![RelayId(3)];
        assert_eq!(order(&mut world, 3, is_opened.then_some(Order::Open)).ended, !is_opened);
        world.run(10_000);
        let camera = world.add_camera(entry, take(3_600_000));
        world.run(2000);
        let has_take = world.catalog.store.entries().any(|it| it.key == "rooms/hosts/hall");
        assert_eq!(has_take, is_opened, "at relay {entry}");
        let Node::Camera(.., outputs) = &world.nodes[camera] else { panic!("not a camera") };
        let is_refused = outputs.iter().any(|it| matches!(it, Output::Refused(_)));
        assert_eq!(is_refused, !is_opened, "at relay {entry}: {outputs:?}");
    }
}

/// How a new camera is refused by the first relay.
fn refusal(world: &mut World) -> Option<Refusal> {
    let camera = world.add_camera(0, take(1));
    world.run(3000);
    let Node::Camera(.., outputs) = &world.nodes[camera] else { panic!("not a camera") };
    outputs.iter().find_map(|output| match output {
        Output::Refused(refusal) => Some(refusal.clone()),
        _ => None,
    })
}

/// A camera erases a stream that began after that date.
#[test]
fn a_relay_dates_an_end_for_a_camera_only_if_the_catalog_has_just_upheld_it() {
    for hears_catalog in [true, false] {
        let mut world = World::new(1, 1000.0);
        assert!(!order(&mut world, 0, Some(Order::End)).pending);
        world.run(1000);
        world.catalog.cut_off.extend((!hears_catalog).then_some(RelayId(0)));
        assert_eq!(refusal(&mut world).unwrap().ended_ago_ms.is_some(), hears_catalog);
    }
}

#[test]
fn without_the_catalog_a_relay_dates_an_end_that_its_copy_has_unless_it_hears_no_other() {
    for is_alone in [false, true] {
        let mut world = World::new(3, 1000.0);
        assert!(!order(&mut world, 0, Some(Order::End)).pending);
        world.run(10_000);
        *world.keys.kept.lock().unwrap() = stored(&world).lasting();
        let mut world = world.without_catalog();
        world.is_cut = Box::new(move |_, _| is_alone);
        assert_eq!(refusal(&mut world).unwrap().ended_ago_ms.is_some(), !is_alone);
    }
}

#[test]
#[should_panic(expected = "the camera is told to erase its start")]
fn known_issue_relays_that_are_cut_off_together_date_an_end_that_has_been_undone() {
    let mut world = World::new(4, 1000.0);
    assert!(!order(&mut world, 0, Some(Order::End)).pending);
    world.run(10_000);
    *world.keys.kept.lock().unwrap() = stored(&world).lasting();
    world.island = vec![RelayId(3)];
    world.catalog.cut_off = (0..3).map(RelayId).collect();
    assert!(!order(&mut world, 3, Some(Order::Open)).ended);
    world.run(10_000);
    let ended_ago_ms = refusal(&mut world).and_then(|it| it.ended_ago_ms);
    assert_eq!(ended_ago_ms, None, "the camera is told to erase its start");
}
